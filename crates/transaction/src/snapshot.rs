//! How a query chooses its timestamp. `leader/snapshot_reads.rs` is the other side.
//!
//! A query must see every transaction that was acknowledged, or seen by a reader, before it began, although clocks differ.
//! Each leader of such a transaction had by then seen its entry commit, or had given its vote to a follower. So when the query first
//! reaches a timeline, the leader names a **horizon**: the clock of the last such entry. A transaction that was logged up to it is
//! **uncertain**, and must be in the snapshot if it commits.
//!
//! The leader therefore reads at a later timestamp if it must, and reports the interval in which its rows are valid. The
//! query takes the highest start, and reads again only the timelines whose intervals end below it. It keeps the horizons, so
//! the set of uncertain transactions is finite.
//!
//! A streamed transaction is also uncertain only if its batch is below the horizon of its sequencer. If the query asks that
//! timeline too, the other leaders need not wait for the branches that will commit above the timestamp.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, NodeId, QuorumFollower, TimelineId, Timestamp};

use crate::read_order::LastChanges;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotRequest {
    pub timestamp: Timestamp,
    /// The clock of a node when the query first reached it. It bounds the horizons of all of that node's timelines.
    pub first_contact: Option<(NodeId, Timestamp)>,
    pub horizon: Option<(Epoch, Timestamp)>,
    /// Some other timelines whose horizons the query learns.
    pub asked_timelines: Vec<TimelineId>,
    pub is_long: bool,
    /// A reading of the likely leader's clock from before the query's first request.
    pub known_clock: Timestamp,
    /// The rows may precede the confirmation of their leader.
    pub defers_confirmation: bool,
    /// The leader notes that the request arrived without a horizon, so the query has no other rows of the timeline.
    #[serde(skip)]
    pub is_first_read: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Validity {
    pub first_contact: (NodeId, Timestamp),
    pub horizon: (Epoch, Timestamp),
    pub start: Timestamp,
    /// Inclusive.
    pub end: Timestamp,
    /// The rows may lack an uncertain transaction unless the timestamp has reached the horizons of these timelines.
    pub sequencers: BTreeSet<TimelineId>,
    pub last_changes: LastChanges,
    /// If present, nothing here holds until the leader reports the confirmation of this fence.
    pub pending_fence: Option<Timestamp>,
    /// For [`crate::read_order::ValidationRequest::follower`].
    pub follower: Option<QuorumFollower>,
}

#[derive(Debug, Default)]
pub(crate) struct Snapshot {
    timestamp: Timestamp,
    first_contacts: BTreeMap<NodeId, Timestamp>,
    horizons: BTreeMap<TimelineId, (Epoch, Timestamp)>,
    /// For each timeline of which the query holds rows, the last timestamp at which they are all valid.
    ends: BTreeMap<TimelineId, Timestamp>,
    min_end: Option<Timestamp>,
    /// The sequencers whose horizons those rows depend on.
    sequencers: BTreeSet<TimelineId>,
}

impl Snapshot {
    pub fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Moves to `timestamp` if no rows are held.
    pub fn advance_if_unused(&mut self, timestamp: Timestamp) {
        if self.ends.is_empty() {
            self.timestamp = timestamp;
        }
    }

    pub fn iter_asked_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.horizons.keys().copied()
    }

    pub fn has_horizon(&self, timeline: TimelineId) -> bool {
        self.horizons.contains_key(&timeline)
    }

    /// `node` is the likely leader of `timeline`.
    pub fn create_request(
        &self,
        timeline: TimelineId,
        node: Option<NodeId>,
        asked_timelines: &[TimelineId],
        is_long: bool,
        known_clock: Timestamp,
    ) -> SnapshotRequest {
        SnapshotRequest {
            timestamp: self.timestamp,
            first_contact: node.and_then(|node| Some((node, *self.first_contacts.get(&node)?))),
            horizon: self.horizons.get(&timeline).copied(),
            asked_timelines: asked_timelines.iter().copied().filter(|&other| other != timeline).collect(),
            is_long,
            known_clock,
            defers_confirmation: false,
            is_first_read: false,
        }
    }

    pub fn record_read(&mut self, timeline: TimelineId, validity: Validity) {
        let Validity { first_contact: (node, time), horizon, start, end, sequencers, .. } = validity;
        self.first_contacts.entry(node).and_modify(|earliest| *earliest = time.min(*earliest)).or_insert(time);
        self.horizons.insert(timeline, horizon);
        self.ends.entry(timeline).and_modify(|earliest| *earliest = end.min(*earliest)).or_insert(end);
        self.min_end = Some(self.min_end.map_or(end, |earliest| earliest.min(end)));
        self.sequencers.extend(sequencers);
        let horizons = self.sequencers.iter().filter_map(|sequencer| self.horizons.get(sequencer));
        self.timestamp = horizons.map(|(_, horizon)| *horizon).fold(self.timestamp.max(start), Timestamp::max);
    }

    /// Returns true if the rows that are held form a snapshot.
    pub fn is_consistent(&self) -> bool {
        self.min_end.is_none_or(|end| self.timestamp <= end) && self.has_all_horizons()
    }

    /// Forgets the reads that keep the rest from being consistent, and returns their timelines.
    pub fn remove_stale_reads(&mut self) -> BTreeSet<TimelineId> {
        let is_complete = self.has_all_horizons();
        let stale = self.ends.extract_if(.., |_, end| !is_complete || *end < self.timestamp);
        let timelines = stale.map(|(timeline, _)| timeline).collect();
        self.min_end = self.ends.values().min().copied();
        self.sequencers.clear();
        timelines
    }

    pub fn clear_reads(&mut self) {
        (self.ends, self.min_end, self.sequencers) = Default::default();
    }

    fn has_all_horizons(&self) -> bool {
        self.sequencers.iter().all(|&sequencer| self.has_horizon(sequencer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_read(snapshot: &mut Snapshot, timeline: u32, [horizon, start, end]: [u64; 3], sequencers: &[u32]) {
        let validity = Validity {
            first_contact: (NodeId(timeline), Timestamp(end)),
            horizon: (Epoch(1), Timestamp(horizon)),
            start: Timestamp(start),
            end: Timestamp(end),
            pending_fence: None,
            follower: None,
            sequencers: sequencers.iter().copied().map(TimelineId).collect(),
            last_changes: LastChanges {
                process: vatline_commit::Process { node: NodeId(timeline), incarnation: 0 },
                logged_at: Timestamp(0),
                branches: BTreeMap::new(),
            },
        };
        snapshot.record_read(TimelineId(timeline), validity);
    }

    #[test]
    fn later_timestamp_invalidates_only_the_reads_that_end_below_it() {
        let mut snapshot = Snapshot::default();
        record_read(&mut snapshot, 1, [5, 10, 20], &[]);
        record_read(&mut snapshot, 2, [25, 20, 30], &[]);
        assert!(snapshot.is_consistent());
        record_read(&mut snapshot, 3, [25, 21, 30], &[]);
        assert!(!snapshot.is_consistent());
        assert_eq!(snapshot.remove_stale_reads(), [TimelineId(1)].into());
        assert!(snapshot.is_consistent() && snapshot.timestamp == Timestamp(21));
    }

    #[test]
    fn read_that_skipped_a_branch_needs_the_horizon_of_its_sequencer() {
        for (horizon, expected_stale_count) in [(None, 1), (Some(20), 0), (Some(21), 1)] {
            let mut snapshot = Snapshot::default();
            record_read(&mut snapshot, 1, [5, 10, 20], &[2]);
            horizon.inspect(|&horizon| record_read(&mut snapshot, 2, [horizon, 10, 30], &[]));
            assert_eq!(snapshot.is_consistent(), expected_stale_count == 0);
            assert_eq!(snapshot.remove_stale_reads().len(), expected_stale_count);
        }
    }
}
