//! Sets of up to millions of timelines.

use std::{
    collections::BTreeMap,
    ops::{BitAnd, BitOrAssign, Range, SubAssign},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::TimelineId;

/// A compressed bitmap. It iterates in ascending order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TimelineSet(RoaringBitmap);

impl TimelineSet {
    pub fn from_range(ids: Range<u32>) -> Self {
        let mut bitmap = RoaringBitmap::new();
        bitmap.insert_range(ids);
        Self(bitmap)
    }

    /// Returns the timelines that are in at least `min_count` of `sets`. `min_count` must be positive.
    pub fn find_common<'a>(sets: impl IntoIterator<Item = &'a Self>, min_count: usize) -> Self {
        let mut sets_by_count = vec![Self::default(); min_count];
        for set in sets {
            for index in (1..min_count).rev() {
                let repeated = &sets_by_count[index - 1] & set;
                sets_by_count[index] |= &repeated;
            }
            sets_by_count[0] |= set;
        }
        sets_by_count.swap_remove(min_count - 1)
    }

    pub fn insert(&mut self, timeline: TimelineId) -> bool {
        self.0.insert(timeline.0)
    }

    pub fn remove(&mut self, timeline: TimelineId) -> bool {
        self.0.remove(timeline.0)
    }

    pub fn contains(&self, timeline: TimelineId) -> bool {
        self.0.contains(timeline.0)
    }

    pub fn len(&self) -> usize {
        self.0.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first(&self) -> Option<TimelineId> {
        self.0.min().map(TimelineId)
    }

    pub fn pop_first(&mut self) -> Option<TimelineId> {
        self.first().inspect(|&first| _ = self.remove(first))
    }

    pub fn iter(&self) -> impl Iterator<Item = TimelineId> {
        self.0.iter().map(TimelineId)
    }

    pub fn iter_from(&self, first: TimelineId) -> impl Iterator<Item = TimelineId> {
        self.0.range(first.0..).map(TimelineId)
    }
}

impl FromIterator<TimelineId> for TimelineSet {
    fn from_iter<I: IntoIterator<Item = TimelineId>>(timelines: I) -> Self {
        Self(timelines.into_iter().map(|timeline| timeline.0).collect())
    }
}

impl Extend<TimelineId> for TimelineSet {
    fn extend<I: IntoIterator<Item = TimelineId>>(&mut self, timelines: I) {
        self.0.extend(timelines.into_iter().map(|timeline| timeline.0));
    }
}

impl BitOrAssign<&Self> for TimelineSet {
    fn bitor_assign(&mut self, other: &Self) {
        self.0 |= &other.0;
    }
}

impl SubAssign<&Self> for TimelineSet {
    fn sub_assign(&mut self, other: &Self) {
        self.0 -= &other.0;
    }
}

impl BitAnd for &TimelineSet {
    type Output = TimelineSet;

    fn bitand(self, other: Self) -> TimelineSet {
        TimelineSet(&self.0 & &other.0)
    }
}

/// The portable format of Roaring bitmaps, in Base64.
impl Serialize for TimelineSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut bitmap, mut encoded) = (self.0.clone(), Vec::new());
        bitmap.optimize();
        bitmap.serialize_into(&mut encoded).map_err(ser::Error::custom)?;
        serializer.serialize_str(&STANDARD.encode(encoded))
    }
}

impl<'de> Deserialize<'de> for TimelineSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        RoaringBitmap::deserialize_from(&encoded[..]).map(Self).map_err(de::Error::custom)
    }
}

/// What a vat has in its rows when it becomes idle.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoredWork {
    /// The time since the Unix epoch at which a timer is due or results expire.
    pub due_time: Option<std::time::Duration>,
    /// It has undelivered messages, or due timers that cannot fire now.
    pub needs_retry: bool,
    pub undelivered_count: u64,
    pub has_dead_letters: bool,
}

/// The vats whose replica on one node is idle: its log ends with a committed entry after which the vat has no prepared
/// attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdleVats(pub Vec<(Electorate, TimelineSet)>);

/// The vats whose replica on one node is idle after `turn_count` turns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdleEnds {
    pub turn_count: u64,
    pub vats: TimelineSet,
    /// The XOR of the epochs of their last turns, which are random.
    pub epoch_checksum: u64,
}

/// Identifies one membership of a timeline. Only replicas that have the same can form a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Electorate {
    pub membership_version: u32,
    pub voter_count: u8,
}

impl IdleVats {
    /// Returns the vats that are idle on a majority. Each of `reports` must be from another node.
    ///
    /// That majority has every entry that was committed before the reports, so such a vat was idle at some time since.
    pub fn find_confirmed<'a>(reports: impl IntoIterator<Item = &'a Self>) -> TimelineSet {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (electorate, vats) in reports.into_iter().flat_map(|report| &report.0) {
            groups.entry(electorate).or_default().push(vats);
        }
        let mut confirmed = TimelineSet::default();
        for (electorate, sets) in groups {
            confirmed |= &TimelineSet::find_common(sets, usize::from(electorate.voter_count) / 2 + 1);
        }
        confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_sets_equal_the_samples_that_clients_of_release_0_5_0_decode() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/timeline-sets.json");
        let samples: Vec<(String, Vec<[u32; 3]>)> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        for (encoded, ranges) in samples {
            let list_ids =
                |&[first, count, step]: &[u32; 3]| (0..count).map(move |index| TimelineId(first + index * step));
            let set: TimelineSet = ranges.iter().flat_map(list_ids).collect();
            assert_eq!(serde_json::to_value(set).unwrap(), encoded, "ranges={ranges:?}");
        }
    }

    #[test]
    fn only_a_majority_of_one_membership_confirms_an_idle_vat() {
        let create_report = |membership_version, ids| {
            let electorate = Electorate { membership_version, voter_count: 3 };
            let encoded = serde_json::to_string(&IdleVats(vec![(electorate, TimelineSet::from_range(ids))])).unwrap();
            serde_json::from_str::<IdleVats>(&encoded).unwrap()
        };
        let reports = [create_report(0, 1..5), create_report(0, 3..7), create_report(2, 1..9)];
        assert_eq!(Vec::from_iter(IdleVats::find_confirmed(&reports).iter()), [3, 4].map(TimelineId));
    }
}
