//! A follower's position in the record, as applications store it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use vatline_model::{TimelineId, TimelineSet, admin::record::TurnId};

/// Which turns a follower has got. The default is the start of every timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredCursor")]
pub struct RecordCursor {
    /// A restored cluster has another id, and gives the indexes after its backup to other turns.
    pub cluster_id: Option<String>,
    /// The index up to which it has got all turns of each timeline that is not in `unlisted`.
    pub positions: BTreeMap<TimelineId, u64>,
    /// The last turn that each timeline's leader has verified. It repeats the index, so an application can change `positions`.
    pub epochs: BTreeMap<TimelineId, TurnId>,
    /// The indexes of the turns that it has got beyond `positions`. With them a cursor can follow any set of whole
    /// transactions that includes their dependencies, such as those of a snapshot.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub ahead: BTreeMap<TimelineId, BTreeSet<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted: Option<UnlistedVats>,
}

/// The vats of which a follower has got exactly the turns with a clock before `before_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnlistedVats {
    pub before_ms: u64,
    pub vats: TimelineSet,
    /// Covers their positions and epochs. `None` if an application has set one of those positions.
    pub checksum: Option<Checksum>,
}

/// Its text is hexadecimal, because a JavaScript number does not hold 64 bits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Checksum(pub u64);

impl Eq for UnlistedVats {}

impl Default for UnlistedVats {
    fn default() -> Self {
        Self { before_ms: 0, vats: TimelineSet::default(), checksum: Some(Checksum(0)) }
    }
}

impl UnlistedVats {
    /// Adds `vat`, or removes it if it is there.
    #[doc(hidden)]
    pub fn toggle_vat(&mut self, vat: TimelineId, position_hash: u64) {
        self.checksum = self.checksum.map(|Checksum(sum)| Checksum(sum ^ position_hash));
        if !self.vats.remove(vat) {
            self.vats.insert(vat);
        }
    }
}

impl From<u64> for Checksum {
    fn from(sum: u64) -> Self {
        Self(sum)
    }
}

impl From<Checksum> for String {
    fn from(Checksum(sum): Checksum) -> Self {
        format!("{sum:016x}")
    }
}

impl TryFrom<String> for Checksum {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        u64::from_str_radix(&text, 16)
            .map(Self)
            .map_err(|_| format!("checksum={text:.64} must be a hexadecimal number"))
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct StoredCursor {
    cluster_id: Option<String>,
    positions: BTreeMap<TimelineId, u64>,
    epochs: BTreeMap<TimelineId, TurnId>,
    ahead: BTreeMap<TimelineId, BTreeSet<u64>>,
    unlisted: Option<UnlistedVats>,
    /// Only release 0.3.0 wrote these two.
    witnesses: Option<IgnoredAny>,
    digests: Option<IgnoredAny>,
}

impl From<StoredCursor> for RecordCursor {
    fn from(stored: StoredCursor) -> Self {
        let StoredCursor { cluster_id, positions, mut epochs, ahead, unlisted, witnesses, digests } = stored;
        // Every turn that release 0.3.0 has read has the epoch 0.
        if witnesses.or(digests).is_some() {
            for (&timeline, &index) in &positions {
                epochs.entry(timeline).or_insert(TurnId { index, epoch: 0 });
            }
        }
        Self { cluster_id, positions, epochs, ahead, unlisted }
    }
}
