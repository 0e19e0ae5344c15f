//! Gives idle timelines a leader again: at once for a request, and at a bounded rate for timers, repairs and the work that
//! visits every vat.

use std::{mem, time::Duration};

use vatline_model::{TimelineId, Timelines};

use super::Replicator;
use crate::{
    Membership,
    context::Context,
    replica::{Replica, compute_rank},
};

/// A timeline is activated this long before its work is due, which covers a tick and an election.
pub(super) const ACTIVATION_LEAD: Duration = Duration::from_millis(600);
/// How long [`Replicator::keep_active`] lasts. Its callers repeat it about once a second.
const KEEP_ACTIVE_TIME: Duration = Duration::from_millis(2500);
const STEP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_ACTIVATIONS_PER_STEP: usize = 64;
/// A repair spends most of its time waiting for the recipient's next checkpoint job, not in its election.
const RUNNING_ACTIVATIONS_PER_CAMPAIGN: usize = 4;
/// After this time an activation no longer counts, so that stuck ones cannot block the rest.
const SLOW_ACTIVATION_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Activations {
    /// The queued activations whose timeline may still lack a leader or a replica, with their start times.
    running: Vec<(TimelineId, Duration)>,
    pub next_step_time: Option<Duration>,
}

/// A member that has lost its disk can leave a survivor that elects itself.
fn may_elect_leader(context: &Context, membership: &Membership) -> bool {
    context.has_quorum(membership) || (membership.members.len() == 2 && has_lost_member(context, membership))
}

fn has_lost_member(context: &Context, membership: &Membership) -> bool {
    membership.members.iter().any(|member| context.peers.is_lost(member))
}

/// Only the leader can tell that a repair has ended.
fn is_recovering(context: &Context, replica: &Replica) -> bool {
    !replica.is_idle()
        && (!replica.get_status().is_leader
            || !replica.get_status().is_settled
            || has_lost_member(context, replica.membership())
            || replica
                .members_lacking(context, replica.log().checkpointed_index)
                .any(|member| context.is_available(member)))
}

impl Replicator {
    /// Gets `timeline` a leader soon, and keeps it for a few seconds. Call it on each of its nodes, for a bounded number of
    /// timelines at a time.
    pub fn keep_active(&mut self, timeline: TimelineId) {
        self.load_replica(timeline);
        self.with_replica(timeline, |replica, context| replica.used_until = context.now + KEEP_ACTIVE_TIME);
        if self.is_idle(timeline) {
            self.context.idle.awaited.insert(timeline);
            self.schedule_activations();
        }
    }

    /// Moves an unloaded replica to `replicas`. Unless it is activated, it is unloaded again after the next tick.
    pub(super) fn load_replica(&mut self, timeline: TimelineId) {
        if let Some(unloaded) = self.unloaded_replicas.remove(&timeline) {
            let replica = unloaded.load(&mut self.context, timeline);
            self.pins.values_mut().for_each(|pin| pin.handle_load(&replica));
            self.replicas.insert(timeline, replica);
        }
    }

    /// Returns false if the timeline can have no leader now. Its replica would then stay in memory for the whole outage.
    pub(super) fn try_activate(&mut self, timeline: TimelineId) -> bool {
        let is_possible = self.context.is_ready
            && self
                .get_replica_status(timeline)
                .is_some_and(|status| may_elect_leader(&self.context, status.membership));
        if is_possible {
            self.load_replica(timeline);
            self.with_replica(timeline, Replica::activate);
        }
        is_possible
    }

    fn is_first_candidate(&self, timeline: TimelineId) -> bool {
        let replica = self.find_applied_state(timeline).zip(self.find_replica_id(timeline));
        replica.is_some_and(|(applied, id)| compute_rank(&self.context, timeline, &applied.membership, id) == 0)
    }

    pub(super) fn schedule_activations(&mut self) {
        self.activations.next_step_time.get_or_insert(self.context.now);
    }

    /// Follows a change in the health of a node.
    pub(super) fn retry_activations(&mut self) {
        let idle = &mut self.context.idle;
        idle.queued |= &mem::take(&mut idle.without_quorum);
    }

    pub(super) fn flush_activations(&mut self) {
        let now = self.context.now;
        if self.activations.next_step_time.take_if(|time| *time <= now).is_none() || !self.context.is_ready {
            return;
        }
        self.activations.running.retain(|(timeline, start_time)| {
            now < *start_time + SLOW_ACTIVATION_TIME
                && self.replicas.get(timeline).is_some_and(|replica| is_recovering(&self.context, replica))
        });
        let horizon_ms = (self.get_wall_time(self.liveness.clock.now) + ACTIVATION_LEAD).as_millis() as u64;
        for _ in 0..MAX_ACTIVATIONS_PER_STEP {
            let idle = &mut self.context.idle;
            let timeline = if let Some(&(_, timeline)) = idle.scheduled.first().filter(|(time, _)| time.0 <= horizon_ms)
            {
                idle.scheduled.pop_first();
                timeline
            } else if let Some(timeline) = idle.awaited.pop_first() {
                timeline
            } else if self.activations.running.len().max(self.context.queues.snapshot_requests.len())
                >= RUNNING_ACTIVATIONS_PER_CAMPAIGN * self.context.config.max_campaign_count
            {
                break;
            } else if let Some(timeline) = idle.queued.pop_first() {
                if !self.is_first_candidate(timeline) {
                    self.context.idle.postponed.insert(timeline);
                    continue;
                }
                self.activations.running.push((timeline, now));
                timeline
            } else if let Some(timeline) = idle.postponed.pop_first() {
                self.activations.running.push((timeline, now));
                timeline
            } else {
                return;
            };
            if !self.try_activate(timeline) {
                self.context.idle.without_quorum.insert(timeline);
            }
        }
        self.activations.next_step_time = Some(now + STEP_INTERVAL);
    }
}
