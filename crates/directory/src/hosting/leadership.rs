//! Hands leaderships back to their preferred nodes, where clients look first.
//!
//! A node that has returned gets none until it has caught up in all its timelines. Under load it then gets them over
//! several seconds, so that its caches fill and its clients follow while it still has little work.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{NodeId, TimelineId, Timelines};
use vatline_replication::Replicator;

use crate::{
    context::{BUSY_TICK, Context},
    planning::mix_bits,
};

/// How long the preferred node must have been unsuspected, and this node the leader. It keeps a node that fails
/// again and again from interrupting its timelines each time.
const STABLE_TIME: Duration = Duration::from_secs(2);
/// The same for a timeline with attempts in flight, which also has to work off the backlog that follows a node's return.
const BUSY_STABLE_TIME: Duration = Duration::from_secs(6);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(16);
/// How long a transfer waits for a moment without attempts. One that it interrupts can be a batch of 1,000 transactions.
const MAX_BUSY_DELAY: Duration = Duration::from_secs(4);
/// The transfers that one version of the map asks for are spread over this time.
const SPREAD_TIME: Duration = Duration::from_secs(1);
/// The same for the leaderships that a loaded node has taken in place of another.
const LOADED_SPREAD_TIME: Duration = Duration::from_secs(8);
const LOADED_STEP_COUNT: u32 = 80;
/// After this time since its return, a node that is still catching up gets the timelines in which it has.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(120);
/// Per [`BUSY_TICK`], which makes 800 per second.
const MAX_TRANSFERS_PER_ROUND: usize = 16;

struct Attempts {
    next_time: Duration,
    interval: Duration,
    /// Under load, the next attempt must first wait for [`get_next_step_time`].
    needs_step: bool,
}

/// Returns the next of the times, one [`LOADED_SPREAD_TIME`] apart, at which `timeline` may return.
fn get_next_step_time(now: Duration, timeline: TimelineId) -> Duration {
    let offset = LOADED_SPREAD_TIME / LOADED_STEP_COUNT * (mix_bits(timeline.0.into()) as u32 % LOADED_STEP_COUNT);
    let period_count = (now + LOADED_SPREAD_TIME - offset).as_millis() / LOADED_SPREAD_TIME.as_millis();
    LOADED_SPREAD_TIME * period_count as u32 + offset
}

/// Returns true if `node` has been up for `stable_time`, and is fit to lead.
fn is_node_ready(context: &Context, replicator: &Replicator, node: NodeId, stable_time: Duration) -> bool {
    let detector = replicator.get_failure_detector();
    let was_suspected_within = |time| detector.was_suspected_since(node, context.now.saturating_sub(time));
    let is_returning = was_suspected_within(stable_time)
        || (was_suspected_within(MAX_CATCH_UP_TIME) && replicator.is_peer_catching_up(node));
    !is_returning && !replicator.is_peer_degraded(node)
}

#[derive(Default)]
pub struct LeadershipReturn {
    /// The timelines that this node leads in place of another.
    timelines: BTreeMap<TimelineId, Attempts>,
    next_round: Duration,
}

impl LeadershipReturn {
    pub fn handle_leadership(&mut self, context: &Context, timeline: TimelineId) {
        self.update_timeline(context, timeline, STABLE_TIME, true);
    }

    pub fn handle_assignment(&mut self, context: &Context, timeline: TimelineId) {
        if context.led_timelines.contains(&timeline) {
            let delay = SPREAD_TIME * (mix_bits(timeline.0.into()) % 1024) as u32 / 1024;
            self.update_timeline(context, timeline, delay, false);
        }
    }

    fn update_timeline(&mut self, context: &Context, timeline: TimelineId, delay: Duration, needs_step: bool) {
        let is_preferred = context.map.get_hosts(timeline).first().is_none_or(|&node| node == context.node_id);
        if is_preferred || !context.led_timelines.contains(&timeline) {
            self.timelines.remove(&timeline);
        } else {
            let attempts = Attempts { next_time: context.now + delay, interval: STABLE_TIME / 2, needs_step };
            self.timelines.entry(timeline).or_insert(attempts);
        }
    }

    pub fn tick(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        is_loaded: bool,
        is_busy: impl Fn(TimelineId) -> bool,
    ) {
        if self.timelines.is_empty() {
            return;
        }
        if !context.poll_timer(&mut self.next_round, BUSY_TICK) {
            return context.wake_at(self.next_round);
        }
        let (mut transfer_count, mut has_postponed) = (0, false);
        for (&timeline, attempts) in self.timelines.iter_mut().filter(|(_, attempts)| attempts.next_time <= context.now)
        {
            let assignment = context.map.get_assignment(timeline).expect("the timeline has a preferred leader");
            let preferred = assignment.replicas()[0];
            let is_ready = is_node_ready(context, replicator, preferred, STABLE_TIME);
            if is_loaded && (std::mem::take(&mut attempts.needs_step) || !is_ready) {
                attempts.next_time = get_next_step_time(context.now, timeline);
                continue;
            }
            if context.now < attempts.next_time + MAX_BUSY_DELAY && is_busy(timeline) {
                has_postponed = true;
                continue;
            }
            if assignment.goal().contains(&preferred)
                && is_ready
                && (!is_busy(timeline) || is_node_ready(context, replicator, preferred, BUSY_STABLE_TIME))
                && !replicator.is_leadership_temporary(timeline)
                && replicator.transfer_leadership(timeline, preferred)
            {
                // A transfer that fails has paused the timeline, so failures must become rare.
                attempts.next_time = context.now + attempts.interval;
                attempts.interval = (2 * attempts.interval).min(MAX_RETRY_INTERVAL);
                transfer_count += 1;
                if transfer_count == MAX_TRANSFERS_PER_ROUND {
                    break;
                }
            }
        }
        if transfer_count > 0 || has_postponed {
            context.wake_at(self.next_round);
        }
        let next_times = self.timelines.values().map(|attempts| attempts.next_time);
        if let Some(next_time) = next_times.filter(|&time| time > context.now).min() {
            context.wake_at(next_time.max(self.next_round));
        }
    }
}
