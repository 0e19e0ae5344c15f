//! The set of everything that has been sent, and the executors, which have no other state.

use internment::Intern;
use rustc_hash::FxHashSet;
use vatline_commit::{AttemptId, CommitMessage, Conclusion, Descriptor, Learner, Report, Role};
use vatline_model::{TimelineId, Timestamp};

use crate::{
    leader::Input,
    set::InternSet,
    topology::{Topology, list_voters},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Packet {
    Message(TimelineId, CommitMessage),
    Report(AttemptId, Report),
    /// A member on its way to any leader of its linker, with the highest timestamp of its votes.
    Enqueue(AttemptId, Timestamp),
    /// What an executor may have told its client.
    Conclusion(AttemptId, Conclusion),
}

impl Packet {
    pub fn get_attempt(&self) -> AttemptId {
        use CommitMessage::*;
        match self {
            Self::Report(attempt, _) | Self::Enqueue(attempt, _) | Self::Conclusion(attempt, _) => *attempt,
            Self::Message(_, message) => match message {
                Phase1a { descriptor, .. } | Phase2a { descriptor, .. } => descriptor.id,
                Vote { attempt, .. }
                | Phase1b { attempt, .. }
                | Phase2b { attempt, .. }
                | Rejected { attempt, .. }
                | Linked { member: attempt, .. }
                | Decide { attempt, .. }
                | Recover { attempt }
                | Finished { attempt, .. }
                | Inquire { attempt, .. }
                | Forget { attempt } => *attempt,
            },
        }
    }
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

    pub fn iter_conclusions(&self) -> impl Iterator<Item = (AttemptId, Conclusion)> {
        self.iter().filter_map(|packet| match *packet {
            Packet::Conclusion(attempt, conclusion) => Some((attempt, conclusion)),
            _ => None,
        })
    }

    pub fn contains(&self, packet: Intern<Packet>) -> bool {
        self.0.contains(packet)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Packet) -> bool) {
        self.0.retain(is_kept);
    }

    /// Returns the valid request to prepare `descriptor`. A batch has one only when all its members are enqueued.
    pub fn find_prepare(&self, descriptor: &Descriptor) -> Option<Input> {
        let mut min_timestamp = Timestamp::default();
        for link in descriptor.links() {
            min_timestamp = min_timestamp.max(self.iter().find_map(|packet| match *packet {
                Packet::Enqueue(member, timestamp) if member == link.member => Some(timestamp),
                _ => None,
            })?);
        }
        Some(Input::Prepare { attempt: descriptor.id, is_valid: true, min_timestamp })
    }

    /// Returns the requests that executors can make of `timeline`: each prepare, valid or not, and each refusal of a link.
    pub fn list_requests(&self, topology: &Topology, timeline: TimelineId) -> Vec<Input> {
        let mut requests = Vec::new();
        for descriptor in &topology.attempts {
            if descriptor.role == (Role::Member { linker: timeline }) {
                requests.push(Input::RefuseLink(descriptor.id));
            } else if list_voters(descriptor).contains(&timeline)
                && let Some(prepare) = self.find_prepare(descriptor)
            {
                let min_timestamp = Timestamp::default();
                requests.extend([prepare, Input::Prepare { attempt: descriptor.id, is_valid: false, min_timestamp }]);
            }
        }
        requests
    }

    /// Adds `packet`, and returns what the executors send for the first time because of it.
    pub fn send(&mut self, packet: Intern<Packet>, topology: &Topology) -> Vec<Intern<Packet>> {
        let (true, &Packet::Report(attempt, _)) = (self.0.insert(packet), packet.as_ref()) else { return Vec::new() };
        let responses = self.run_learner(topology, attempt).into_iter().map(Intern::new);
        responses.filter(|&response| self.0.insert(response)).collect()
    }

    /// Gives a [`Learner`] the reports in every order, and announces every conclusion that it can reach. A real
    /// executor announces one of them, so this only adds behaviors.
    fn run_learner(&self, topology: &Topology, attempt: AttemptId) -> Vec<Packet> {
        let get_report = |packet: Intern<Packet>| match *packet {
            Packet::Report(other, report) if other == attempt => Some(report),
            _ => None,
        };
        let mut reports: Vec<Report> = self.iter().filter_map(get_report).collect();
        // The set is ordered by address, which differs between runs of one seed.
        reports.sort_by_cached_key(|report| format!("{report:?}"));
        let mut pending = vec![Learner::new(topology.get_descriptor(attempt).clone())];
        let mut visited = FxHashSet::default();
        let mut packets = Vec::new();
        while let Some(learner) = pending.pop() {
            packets.extend(learner.get_link_timestamp().map(|timestamp| Packet::Enqueue(attempt, timestamp)));
            for &report in &reports {
                let mut learner = learner.clone();
                if let Some(conclusion) = learner.handle_report(report) {
                    announce_conclusion(topology, &learner, conclusion, &mut packets);
                } else if visited.insert(learner.clone()) {
                    pending.push(learner);
                }
            }
        }
        packets
    }
}

/// The executor of a committed batch also tells the executors of its members.
fn announce_conclusion(topology: &Topology, learner: &Learner, conclusion: Conclusion, packets: &mut Vec<Packet>) {
    let mut announce = |learner: &Learner, amendments| {
        packets.push(Packet::Conclusion(learner.descriptor().id, conclusion));
        let messages = learner.announce(conclusion, amendments).into_iter();
        packets.extend(messages.map(|(participant, message)| Packet::Message(participant, message)));
    };
    announce(learner, &[]);
    if let Conclusion::Committed(_) = conclusion {
        for link in learner.descriptor().links() {
            announce(&Learner::new(topology.get_descriptor(link.member).clone()), &link.participants);
        }
    }
}
