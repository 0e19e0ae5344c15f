//! A follower's position in the record, as applications store it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, de::IgnoredAny};
use vatline_model::{TimelineId, admin::record::TurnId};

/// How far a follower has read. The default is the start of every timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredCursor")]
pub struct RecordCursor {
    /// A restored cluster has another id, and gives the indexes after its backup to other turns.
    pub cluster_id: Option<String>,
    /// The index of the last turn that was read in each timeline.
    pub positions: BTreeMap<TimelineId, u64>,
    /// The last turn that each timeline's leader has verified. It repeats the index, so an application can change `positions`.
    pub epochs: BTreeMap<TimelineId, TurnId>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct StoredCursor {
    cluster_id: Option<String>,
    positions: BTreeMap<TimelineId, u64>,
    epochs: BTreeMap<TimelineId, TurnId>,
    /// Only release 0.3.0 wrote these two.
    witnesses: Option<IgnoredAny>,
    digests: Option<IgnoredAny>,
}

impl From<StoredCursor> for RecordCursor {
    fn from(StoredCursor { cluster_id, positions, mut epochs, witnesses, digests }: StoredCursor) -> Self {
        // Every turn that release 0.3.0 has read has the epoch 0.
        if witnesses.or(digests).is_some() {
            for (&timeline, &index) in &positions {
                epochs.entry(timeline).or_insert(TurnId { index, epoch: 0 });
            }
        }
        Self { cluster_id, positions, epochs }
    }
}

impl RecordCursor {
    pub(super) fn get_position(&self, timeline: TimelineId) -> u64 {
        self.positions.get(&timeline).copied().unwrap_or(0)
    }

    pub(super) fn get_verified_turn(&self, timeline: TimelineId) -> TurnId {
        self.epochs.get(&timeline).copied().unwrap_or_default()
    }

    pub(super) fn set_position(&mut self, timeline: TimelineId, turn: TurnId) {
        self.positions.insert(timeline, turn.index);
        self.epochs.insert(timeline, turn);
    }
}
