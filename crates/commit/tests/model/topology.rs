//! The attempt and its timelines.

use internment::Intern;
use vatline_commit::{AttemptId, Decision, Descriptor, Outgoing, Participants};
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
    /// The vote of [`CORRECTOR`] has a correction.
    pub is_corrected: bool,
}

impl Topology {
    pub fn new(participant_count: u32, bug: Option<Bug>) -> Intern<Self> {
        let participants = Participants::new((1..=participant_count).map(TimelineId));
        Intern::new(Self { descriptor: Descriptor { id: ATTEMPT, participants, root: ROOT }, bug, is_corrected: true })
    }

    pub fn without_correction(&self) -> Intern<Self> {
        Intern::new(Self { descriptor: self.descriptor.clone(), bug: self.bug, is_corrected: false })
    }

    /// Returns the only valid commit.
    pub fn get_commit(&self) -> Decision {
        let timestamp = self.iter_participants().map(get_vote_timestamp).max().expect("there are participants");
        if self.is_corrected {
            Decision::AmendedCommit(EXECUTION_TIMESTAMP, CORRECTION.into())
        } else {
            Decision::Commit(timestamp)
        }
    }

    pub fn iter_participants(&self) -> impl Iterator<Item = TimelineId> + use<> {
        (1..=self.descriptor.participants.get_count() as u32).map(TimelineId)
    }

    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> + use<> {
        std::iter::once(WITNESS).chain(self.iter_participants())
    }
}

/// The only participant whose vote has a correction. The amendments are a copy of it.
pub const CORRECTOR: TimelineId = TimelineId(2);
pub const CORRECTION: &[u8] = b"row";
/// The clock of the executor after its execution on the correction. It exceeds every vote.
pub const EXECUTION_TIMESTAMP: Timestamp = Timestamp(ATTEMPT.start.0 + 100);

pub fn get_vote_timestamp(participant: TimelineId) -> Timestamp {
    Timestamp(ATTEMPT.start.0 + u64::from(participant.0))
}
