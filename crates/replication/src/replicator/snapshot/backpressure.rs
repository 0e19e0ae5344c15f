//! Slows the writers of a timeline whose follower would otherwise never catch up.
//!
//! A follower that stores less than its timeline writes makes the leader drop the entries that its snapshot needs. After that has
//! happened once, the timeline is backlogged whenever the follower lacks a quarter of `max_pinned_bytes`, until it has every
//! checkpointed entry, because only then is it sent further rows. A follower that has stalled stops nobody.

use std::collections::BTreeMap;

use vatline_model::TimelineId;

use crate::{ReplicaId, Replicator};

/// A follower has stalled after this many ticks at one index.
const MAX_STALLED_TICK_COUNT: u32 = 8;
const PINNED_BYTES_DIVISOR: usize = 4;

#[derive(Default)]
struct SlowFollower {
    /// The last entry that it has been sent in a snapshot, or has acknowledged.
    index: u64,
    stalled_tick_count: u32,
    is_awaited: bool,
}

#[derive(Default)]
pub(in crate::replicator) struct Backpressure {
    followers: BTreeMap<(TimelineId, ReplicaId), SlowFollower>,
    /// In ascending order.
    slowed_timelines: Vec<TimelineId>,
}

impl Backpressure {
    pub fn record_restart(&mut self, timeline: TimelineId, follower: ReplicaId) {
        self.followers.entry((timeline, follower)).or_default();
    }

    #[inline]
    pub fn is_slowed(&self, timeline: TimelineId) -> bool {
        !self.slowed_timelines.is_empty() && self.slowed_timelines.binary_search(&timeline).is_ok()
    }
}

impl Replicator {
    pub(super) fn tick_backpressure(&mut self) {
        let Backpressure { followers, slowed_timelines } = &mut self.snapshots.backpressure;
        let max_bytes = self.context.config.max_pinned_bytes / PINNED_BYTES_DIVISOR;
        slowed_timelines.clear();
        followers.retain(|&(timeline, id), follower| {
            let Some(replica) = self.replicas.get(&timeline).filter(|replica| replica.leader.is_some()) else {
                return false;
            };
            let Some(progress) = replica.get_progress(id) else { return false };
            let (log, index) = (replica.log(), progress.matched.max(progress.pending_snapshot));
            let has_advanced = std::mem::replace(&mut follower.index, index) != index;
            follower.stalled_tick_count = if has_advanced { 0 } else { follower.stalled_tick_count.saturating_add(1) };
            let missing_runs = log.sealed_runs().rev().take_while(|run| run.last_index() > index);
            let missing_bytes: usize = missing_runs.map(|run| run.get_memory_bytes()).sum();
            follower.is_awaited = (follower.is_awaited || missing_bytes > max_bytes)
                && (log.first_index() - 1..log.checkpointed_index).contains(&index)
                && follower.stalled_tick_count < MAX_STALLED_TICK_COUNT;
            slowed_timelines.extend(follower.is_awaited.then_some(timeline));
            progress.matched < log.checkpointed_index && !self.context.peers.is_suspected(id.node)
        });
    }
}
