//! The attempt, and the stateless executor that announces each of its conclusions.

use internment::Intern;
use vatline_commit::{AttemptId, Conclusion, Descriptor, Outgoing, Participants, Process};
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::{bugs::Bug, set::InternSet};

pub const ATTEMPT: AttemptId = AttemptId { start: Timestamp(10), executor: NodeId(0), incarnation: 0 };
pub const ROOT: TimelineId = TimelineId(1);

/// Every message that has been sent.
pub type Network = InternSet<Outgoing>;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Topology {
    pub descriptor: Descriptor,
    pub bug: Option<Bug>,
}

impl Topology {
    /// With two participants, the third acceptor is a witness.
    pub fn new(participant_count: u32, holder_count: u32, bug: Option<Bug>) -> Intern<Self> {
        let descriptor = Descriptor {
            id: ATTEMPT,
            participants: Participants::new((1..=participant_count).map(TimelineId)),
            acceptors: [1, 2, 3].map(TimelineId),
            holders: (1..=holder_count).map(|node| Process { node: NodeId(node), incarnation: 0 }).collect(),
        };
        Intern::new(Self { descriptor, bug })
    }

    pub fn iter_participants(&self) -> impl Iterator<Item = TimelineId> + use<> {
        (1..=self.descriptor.participants.get_count() as u32).map(TimelineId)
    }

    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> + use<> {
        (1..=self.descriptor.participants.get_count().max(3) as u32).map(TimelineId)
    }

    pub fn iter_processes(&self) -> impl Iterator<Item = Process> {
        std::iter::once(ATTEMPT.get_process()).chain(self.descriptor.holders.iter().copied())
    }

    /// Returns `packet`, and what the executor sends when it gets it.
    pub fn add_announcement(&self, packet: Outgoing) -> Vec<Outgoing> {
        let Outgoing::Executor(_, conclusion) = packet else { return vec![packet] };
        let (message, mut recipients) = self.descriptor.create_announcement(conclusion);
        if self.bug == Some(Bug::CommitBypassesRoot) && matches!(conclusion, Conclusion::Committed(_)) {
            recipients = self.iter_participants().collect();
        }
        recipients.into_iter().map(|timeline| Outgoing::Timeline(timeline, message.clone())).chain([packet]).collect()
    }
}

pub fn get_vote_timestamp(participant: TimelineId) -> Timestamp {
    Timestamp(ATTEMPT.start.0 + u64::from(participant.0))
}
