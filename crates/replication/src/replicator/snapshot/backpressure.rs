//! Slows the writers of a timeline whose follower would otherwise never catch up.
//!
//! A follower that stores less than its timeline writes makes the leader drop the entries that its snapshot needs. After that has
//! happened once, the timeline is backlogged while half of `max_pinned_bytes` is in use. That lasts only while the follower
//! advances, so a stalled one stops nobody.

use std::collections::BTreeMap;

use vatline_model::TimelineId;

use crate::{ReplicaId, Replicator};

/// A follower has stalled after this many ticks at one index.
const MAX_STALLED_TICK_COUNT: u32 = 8;

#[derive(Default)]
pub(in crate::replicator) struct Backpressure {
    /// Each with the last index that it has been sent or has acknowledged, and the ticks since that changed.
    followers: BTreeMap<(TimelineId, ReplicaId), (u64, u32)>,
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
        let is_memory_short = self.checkpoints.get_transfer_bytes() > self.context.config.max_pinned_bytes / 2;
        slowed_timelines.clear();
        followers.retain(|&(timeline, follower), (index, stalled_tick_count)| {
            let Some(replica) = self.replicas.get(&timeline).filter(|replica| replica.leader.is_some()) else {
                return false;
            };
            let Some(progress) = replica.get_progress(follower) else { return false };
            let previous_index = std::mem::replace(index, progress.matched.max(progress.pending_snapshot));
            *stalled_tick_count = if *index == previous_index { stalled_tick_count.saturating_add(1) } else { 0 };
            let is_lagging = *index < replica.log().checkpointed_index;
            slowed_timelines.extend(
                (is_memory_short && is_lagging && *stalled_tick_count < MAX_STALLED_TICK_COUNT).then_some(timeline),
            );
            progress.matched < replica.log().checkpointed_index && !self.context.peers.is_suspected(follower.node)
        });
    }
}
