//! The attempt and its timelines.

use internment::Intern;
use vatline_commit::{AttemptId, Descriptor, Outgoing, Participants};
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::{bugs::Bug, set::InternSet};

pub const ATTEMPT: AttemptId = AttemptId { start: Timestamp(10), executor: NodeId(0), incarnation: 0 };
pub const WITNESS: TimelineId = TimelineId::DIRECTORY;
pub const ROOT: TimelineId = TimelineId(1);

/// Every message that has been sent.
pub type Network = InternSet<Outgoing>;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Topology {
    pub descriptor: Descriptor,
    pub bug: Option<Bug>,
}

impl Topology {
    pub fn new(participant_count: u32, bug: Option<Bug>) -> Intern<Self> {
        let participants = Participants::new((1..=participant_count).map(TimelineId));
        Intern::new(Self { descriptor: Descriptor { id: ATTEMPT, participants, root: ROOT }, bug })
    }

    pub fn iter_participants(&self) -> impl Iterator<Item = TimelineId> + use<> {
        (1..=self.descriptor.participants.get_count() as u32).map(TimelineId)
    }

    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> + use<> {
        std::iter::once(WITNESS).chain(self.iter_participants())
    }
}

pub fn get_vote_timestamp(participant: TimelineId) -> Timestamp {
    Timestamp(ATTEMPT.start.0 + u64::from(participant.0))
}
