//! Hands leaderships back to their preferred nodes, where clients look first.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{TimelineId, Timelines};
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
/// Per [`BUSY_TICK`], which makes 800 per second.
const MAX_TRANSFERS_PER_ROUND: usize = 16;

struct Attempts {
    next_time: Duration,
    interval: Duration,
}

#[derive(Default)]
pub struct LeadershipReturn {
    /// The timelines that this node leads in place of another.
    timelines: BTreeMap<TimelineId, Attempts>,
    next_round: Duration,
}

impl LeadershipReturn {
    pub fn handle_leadership(&mut self, context: &Context, timeline: TimelineId) {
        self.update_timeline(context, timeline, STABLE_TIME);
    }

    pub fn handle_assignment(&mut self, context: &Context, timeline: TimelineId) {
        if context.led_timelines.contains(&timeline) {
            let delay = SPREAD_TIME * (mix_bits(timeline.0.into()) % 1024) as u32 / 1024;
            self.update_timeline(context, timeline, delay);
        }
    }

    fn update_timeline(&mut self, context: &Context, timeline: TimelineId, delay: Duration) {
        let is_preferred = context.map.get_hosts(timeline).first().is_none_or(|&node| node == context.node_id);
        if is_preferred || !context.led_timelines.contains(&timeline) {
            self.timelines.remove(&timeline);
        } else {
            let attempts = Attempts { next_time: context.now + delay, interval: STABLE_TIME / 2 };
            self.timelines.entry(timeline).or_insert(attempts);
        }
    }

    pub fn tick(&mut self, context: &mut Context, replicator: &mut Replicator, is_busy: impl Fn(TimelineId) -> bool) {
        if self.timelines.is_empty() {
            return;
        }
        if !context.poll_timer(&mut self.next_round, BUSY_TICK) {
            return context.wake_at(self.next_round);
        }
        let (mut transfer_count, mut has_postponed) = (0, false);
        for (&timeline, attempts) in self.timelines.iter_mut().filter(|(_, attempts)| attempts.next_time <= context.now)
        {
            if context.now < attempts.next_time + MAX_BUSY_DELAY && is_busy(timeline) {
                has_postponed = true;
                continue;
            }
            let assignment = context.map.get_assignment(timeline).expect("the timeline has a preferred leader");
            let preferred = assignment.replicas()[0];
            let stable_time = if is_busy(timeline) { BUSY_STABLE_TIME } else { STABLE_TIME };
            if assignment.goal().contains(&preferred)
                && !replicator
                    .get_failure_detector()
                    .was_suspected_since(preferred, context.now.saturating_sub(stable_time))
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
