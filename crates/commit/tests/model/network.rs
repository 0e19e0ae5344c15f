//! The set of everything that has been sent. Delivery removes nothing and is never forced, which covers loss,
//! duplication, reordering and any delay.

use internment::Intern;
use rustc_hash::FxHashSet;
use vatline_commit::{CommitMessage, Conclusion, Descriptor, Learner, Report};
use vatline_model::TimelineId;

use crate::set::InternSet;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Packet {
    Message(TimelineId, CommitMessage),
    Report(Report),
    /// What the executor may have told its client.
    Conclusion(Conclusion),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Network(InternSet<Packet>);

impl Network {
    pub fn iter(&self) -> impl Iterator<Item = Intern<Packet>> {
        self.0.iter()
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = (TimelineId, &CommitMessage)> {
        self.iter().filter_map(|packet| match packet.as_ref() {
            Packet::Message(timeline, message) => Some((*timeline, message)),
            _ => None,
        })
    }

    pub fn iter_conclusions(&self) -> impl Iterator<Item = Conclusion> {
        self.iter().filter_map(|packet| if let Packet::Conclusion(value) = *packet { Some(value) } else { None })
    }

    pub fn contains(&self, packet: Intern<Packet>) -> bool {
        self.0.contains(packet)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Packet) -> bool) {
        self.0.retain(is_kept);
    }

    pub fn send(&mut self, packet: Intern<Packet>, descriptor: &Descriptor) {
        if self.0.insert(packet) && matches!(*packet, Packet::Report(_)) {
            self.run_learner(descriptor);
        }
    }

    /// Gives a [`Learner`] the reports in every order, and announces every conclusion that it can reach. A real
    /// executor announces one of them, so this only adds behaviors.
    fn run_learner(&mut self, descriptor: &Descriptor) {
        let get_report = |packet: Intern<Packet>| if let Packet::Report(value) = *packet { Some(value) } else { None };
        let reports: Vec<Report> = self.iter().filter_map(get_report).collect();
        let mut pending = vec![Learner::new(descriptor.clone())];
        let mut visited = FxHashSet::default();
        while let Some(learner) = pending.pop() {
            for &report in &reports {
                let mut learner = learner.clone();
                if let Some(conclusion) = learner.handle_report(report) {
                    self.send(Intern::new(Packet::Conclusion(conclusion)), descriptor);
                    for (participant, message) in learner.announce(conclusion, &[]) {
                        self.send(Intern::new(Packet::Message(participant, message)), descriptor);
                    }
                } else if visited.insert(learner.clone()) {
                    pending.push(learner);
                }
            }
        }
    }
}
