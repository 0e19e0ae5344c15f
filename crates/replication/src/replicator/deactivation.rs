//! Chooses the timelines that become idle, and unloads their replicas. See `replica/idleness.rs`.
//!
//! Active replicas are a cache: the more of them a node has, the sooner it deactivates a timeline that is not in use.

use std::time::Duration;

use vatline_model::{MemoryPressure, StoredWork, TimelineId, Timelines};

use super::{Replicator, activation::ACTIVATION_LEAD};
use crate::{Config, replica::Replica, replica::idle_index::IdleState};

const MAX_EXAMINED_LEADERS_PER_TICK: usize = 8192;
const MAX_UNLOADS_PER_FLUSH: usize = 256;
/// The ratio of the longest delay of a deactivation to the shortest.
const DELAY_RANGE: u32 = 16;
/// The memory is short when less than this part of the budget is left until it is exhausted.
const MEMORY_MARGIN_DIVISOR: usize = 8;
/// A leadership is temporary for at most this time and the delay of a deactivation.
const MIN_CATCH_UP_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Deactivations {
    /// An index in `Queues::eviction_order`.
    leader_index: usize,
    candidates: Vec<TimelineId>,
    /// Where the current pass over `IdleIndex::loaded` continues.
    unload_cursor: Option<TimelineId>,
}

impl Deactivations {
    pub fn has_work(&self) -> bool {
        !self.candidates.is_empty() || self.unload_cursor.is_some()
    }
}

impl Replicator {
    /// Returns a led vat that [`Self::deactivate_timeline`] should get, unless an upper layer has work in it.
    pub fn poll_unused_timeline(&mut self) -> Option<TimelineId> {
        loop {
            let timeline = self.deactivations.candidates.pop()?;
            if self.replicas.get(&timeline).is_some_and(|replica| self.is_unused(replica)) {
                self.with_replica(timeline, |replica, context| replica.used_until = context.now);
                return Some(timeline);
            }
        }
    }

    /// Ends the leadership of `timeline`, and elects no leader until one is needed. It is an input: it can raise events.
    ///
    /// A leader makes retries sooner and lists dead letters faster, so such `work` keeps it unless active replicas are scarce.
    pub fn deactivate_timeline(&mut self, timeline: TimelineId, work: Option<StoredWork>) {
        let (work, config) = (work.unwrap_or_default(), &self.context.config);
        let earliest_time = self.get_wall_time(self.liveness.clock.now) + ACTIVATION_LEAD;
        let accepts_flags = self.count_free_slots() <= config.max_active_replica_count / 2;
        if work.due_time.is_some_and(|time| time <= earliest_time)
            || ((work.needs_retry || work.has_dead_letters) && !accepts_flags)
        {
            return;
        }
        let retry_time = earliest_time + config.deactivation_delay;
        let Some(end) = self.find_leader_end(timeline) else { return };
        self.with_replica(timeline, |replica, context| {
            if replica.is_quiescent_leader() {
                replica.is_loaded_for_rollback = false;
                replica.deactivate(context, IdleState::new(work, retry_time, end.last_turn.epoch));
                if work.undelivered_count > 0 {
                    context.idle.undelivered_counts.insert(timeline, work.undelivered_count);
                }
            }
        });
    }

    /// Returns the number of undelivered messages in the idle vats whose last leader was this process.
    pub fn count_idle_messages(&self) -> u64 {
        self.context.idle.undelivered_counts.values().sum()
    }

    pub(super) fn count_active_replicas(&self) -> usize {
        self.replicas.len() + self.unloaded_replicas.len() - self.context.idle.replica_count
    }

    /// Returns how many more replicas can be active. There is no room while activations wait for some, or the memory is short.
    pub(super) fn count_free_slots(&self) -> usize {
        let free_count = self.context.config.max_active_replica_count.saturating_sub(self.count_active_replicas());
        if self.context.now < self.activations.backlogged_until || self.is_memory_short() { 0 } else { free_count }
    }

    fn is_memory_short(&self) -> bool {
        let memory = &self.context.config.memory;
        memory.predict_pressure(memory.get_limit_bytes() / MEMORY_MARGIN_DIVISOR) == MemoryPressure::Exhausted
    }

    /// Returns true if this node leads `timeline` only to update a voter, and will soon deactivate it. The preferred leader
    /// may be unable to reach that voter, whose campaigns would then end the idleness again and again.
    pub fn is_leadership_temporary(&self, timeline: TimelineId) -> bool {
        let woken = self.context.idle.woken_for_catch_up.get(&timeline).zip(self.replicas.get(&timeline));
        self.count_active_replicas() > self.context.config.min_active_replica_count
            && woken.is_some_and(|(&(_, turn_count), replica)| {
                replica.log().applied.turn_count == turn_count && replica.used_until <= self.context.now
            })
    }

    fn is_unused(&self, replica: &Replica) -> bool {
        let Config {
            min_active_replica_count: min_count, max_active_replica_count: max_count, deactivation_delay, ..
        } = self.context.config;
        let (context, free_count) = (&self.context, self.count_free_slots());
        let free_share = (DELAY_RANGE as usize * free_count / max_count.saturating_sub(min_count).max(1)) as u32;
        // Further reinstated timelines wait for its slot, and need every node until they get one.
        let is_slot_awaited = replica.is_loaded_for_rollback && free_count == 0;
        let min_share = u32::from(!is_slot_awaited);
        context.now >= replica.used_until + deactivation_delay * free_share.clamp(min_share, DELAY_RANGE) / DELAY_RANGE
            && self.can_deactivate(replica)
    }

    /// Returns true if what [`Self::poll_unused_timeline`] has found at `polled_at` still holds.
    pub fn is_unused_since(&self, timeline: TimelineId, polled_at: Duration) -> bool {
        self.replicas
            .get(&timeline)
            .is_some_and(|replica| replica.used_until <= polled_at && self.can_deactivate(replica))
    }

    fn can_deactivate(&self, replica: &Replica) -> bool {
        let context = &self.context;
        let is_full = self.count_free_slots() == 0;
        replica.timeline != TimelineId::DIRECTORY
            && replica.is_quiescent_leader()
            // Unloading drops the entries, so such a follower will need a snapshot.
            && (is_full || replica.members_lacking(context, replica.log().last_index()).next().is_none())
            && !self.pins.values().any(|pin| pin.needs_leader(replica.timeline))
    }

    pub(super) fn tick_deactivations(&mut self) {
        self.release_activation_reserves();
        let (now, max_age) = (self.context.now, MIN_CATCH_UP_TIME + self.context.config.deactivation_delay);
        self.context.idle.woken_for_catch_up.retain(|_, (time, _)| now < *time + max_age);
        let (config, idle, leaders) = (&self.context.config, &self.context.idle, &self.context.queues.eviction_order);
        self.deactivations.unload_cursor = self.deactivations.unload_cursor.or(idle.loaded.first());
        if self.count_active_replicas() <= config.min_active_replica_count || !self.deactivations.candidates.is_empty()
        {
            return;
        }
        for _ in 0..leaders.len().min(MAX_EXAMINED_LEADERS_PER_TICK) {
            self.deactivations.leader_index = (self.deactivations.leader_index + 1) % leaders.len();
            let timeline = leaders[self.deactivations.leader_index];
            if self.is_unused(&self.replicas[&timeline]) {
                self.deactivations.candidates.push(timeline);
            }
        }
    }

    pub(super) fn unload_replicas(&mut self) {
        let Some(first) = self.deactivations.unload_cursor else { return };
        let mut timelines = Vec::from_iter(self.context.idle.loaded.iter_from(first).take(MAX_UNLOADS_PER_FLUSH + 1));
        self.deactivations.unload_cursor = timelines.get(MAX_UNLOADS_PER_FLUSH).copied();
        timelines.truncate(MAX_UNLOADS_PER_FLUSH);
        for timeline in timelines {
            let replica = &self.replicas[&timeline];
            // The replies of a reloaded replica wait for no record.
            if replica.last_sequence <= self.context.outbox.durable_sequence
                && let Some(unloaded) = replica.to_unloaded(&self.context.idle)
            {
                self.pins.values_mut().for_each(|pin| pin.add_if_new(replica));
                self.replicas.remove(&timeline);
                self.context.idle.loaded.remove(timeline);
                self.unloaded_replicas.insert(timeline, unloaded);
            }
        }
        self.checkpoints.is_requested |= self.deactivations.unload_cursor.is_none()
            && !self.checkpoints.is_busy()
            && self.context.idle.loaded.len() > self.context.config.max_active_replica_count / 4;
    }
}
