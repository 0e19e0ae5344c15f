//! The ballots that order the two kinds of recovery of a stream. Both types are part of the disk format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vatline_model::Timestamp;

use super::{Batch, messages::find_commit};
use crate::AttemptId;

/// The timelines that a ballot needs, besides the one that starts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quorum {
    Witness,
    /// All those of a batch. Only the sequencer starts such a ballot, and only to commit.
    Participants,
}

/// The default is the lowest, so it needs no promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// When the sequencer's leader started, or 0 for the one that opened the stream.
    pub(super) leader_start: Timestamp,
    pub(super) round: u32,
}

impl Ballot {
    pub fn get_quorum(self) -> Quorum {
        if self.round.is_multiple_of(2) { Quorum::Witness } else { Quorum::Participants }
    }

    /// Returns the lowest ballot of `quorum` that is not below this one.
    pub(super) fn raise_to_quorum(self, quorum: Quorum) -> Self {
        Self { round: self.round + u32::from(self.get_quorum() != quorum), ..self }
    }
}

/// Phase 1a if `batches` is empty, and phase 2a otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    /// Consecutive. All earlier batches are chosen, and all participants of these have promised `ballot`.
    pub batches: Vec<Arc<Batch>>,
}

impl Proposal {
    pub(super) fn contains_attempt(&self, attempt: AttemptId) -> bool {
        find_commit(self.batches.iter(), attempt).is_some()
    }
}
