//! Congestion control for streams: how many transactions a root may have in flight to one sequencer.
//!
//! The bottleneck can be the sequencer, a second hot timeline, a relay or the packets of every node, and each shows as
//! latency. Without a window, an excess would wait inside the commit, where it holds locks and causes timeouts. With one, it
//! waits at the root, where the [`AdmissionRule`] can refuse it cheaply.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Settings,
    admission::{AdmissionRule, Overload},
    wire::TaskId,
};

/// What a timely commit adds to the window, and a late attempt takes from it. The median latency thus settles at the
/// target, and a few slow participants change nothing.
const SIZE_STEP: f64 = 0.5;
const MIN_SIZE: f64 = 2.0;
/// All roots together start a burst with this many transactions each, which must not outlast the timeouts.
const INITIAL_SIZE: f64 = 12.0;
/// On more nodes both sizes shrink in proportion, down to 1, because all roots share one sequencer.
const FULL_SIZE_NODE_COUNT: f64 = 60.0;

#[derive(Debug)]
pub(crate) struct StreamWindow {
    size: f64,
    min_size: f64,
    transaction_count: usize,

    decreased_at: Option<Duration>,
    /// The transactions that wait for room, each with the time of its arrival.
    queue: VecDeque<(TaskId, Duration)>,
    rule: AdmissionRule,
    queued_since: Duration,
    served_at: Duration,
}

impl StreamWindow {
    pub fn new(settings: &Settings, node_count: usize) -> Self {
        let scale = (FULL_SIZE_NODE_COUNT / node_count as f64).min(1.0);
        Self {
            size: (INITIAL_SIZE * scale).max(1.0),
            min_size: (MIN_SIZE * scale).max(1.0),
            transaction_count: 0,
            decreased_at: None,
            queue: VecDeque::new(),
            rule: AdmissionRule::new(settings.max_queue_delay, 4).with_burst_allowance(settings.recovery_timeout * 2),
            queued_since: Duration::ZERO,
            served_at: Duration::ZERO,
        }
    }

    /// Returns true if a new transaction may start now. Otherwise it is queued or refused.
    pub fn admit_transaction(&mut self, now: Duration, task: TaskId) -> Result<bool, Overload> {
        match self.queue.front() {
            None if (self.transaction_count as f64) < self.size => return Ok(true),
            None => self.start_queue(now),
            Some(&(_, oldest_arrival)) => {
                let delay = self.rule.estimate_delay(self.queue.len() as f64).max(now - oldest_arrival);
                self.rule.check_delay(delay, self.queue.len(), now - self.queued_since)?;
            }
        }
        self.queue.push_back((task, now));
        Ok(false)
    }

    /// Returns true if a retry must wait at the head of the queue, because the window has shrunk since its transaction
    /// started. Otherwise attempts that expire at a slow sequencer would keep its queue as long as it is.
    pub fn defer_retry(&mut self, now: Duration, task: TaskId) -> bool {
        if ((self.transaction_count - 1) as f64) < self.size {
            return false;
        }
        if self.queue.is_empty() {
            self.start_queue(now);
        }
        self.transaction_count -= 1;
        self.queue.push_front((task, self.queue.front().map_or(now, |&(_, arrival)| arrival)));
        true
    }

    fn start_queue(&mut self, now: Duration) {
        (self.queued_since, self.served_at) = (now, now);
        self.rule.reset_rate();
    }

    pub fn record_start(&mut self) {
        self.transaction_count += 1;
    }

    /// Returns the age from which an attempt is late.
    pub fn get_target_latency(settings: &Settings) -> Duration {
        settings.probe_delay * 7 / 4
    }

    pub fn record_late_attempt(&mut self, now: Duration) {
        self.size = (self.size - SIZE_STEP).max(self.min_size);
        self.decreased_at = Some(now);
    }

    /// The window grows only while it is used. Until an attempt is late, it doubles with each round trip.
    pub fn record_end(&mut self, is_timely_commit: bool) {
        if is_timely_commit && 2.0 * self.transaction_count as f64 >= self.size {
            self.size += if self.decreased_at.is_some() { SIZE_STEP } else { 1.0 };
        }
        self.transaction_count -= 1;
    }

    /// Returns the next queued transaction, if there is room. It counts as started.
    pub fn pop_transaction(&mut self, now: Duration) -> Option<TaskId> {
        let (task, _) = self.queue.pop_front_if(|_| (self.transaction_count as f64) < self.size)?;
        self.rule.record_service(now - std::mem::replace(&mut self.served_at, now), 1.0);
        self.record_start();
        Some(task)
    }

    /// Returns true if it has been unused or uncongested for long enough to be dropped.
    pub fn is_obsolete(&self, now: Duration, settings: &Settings) -> bool {
        self.transaction_count == 0 && self.decreased_at.is_none_or(|time| now > time + settings.unavailability_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_leave_a_window_that_has_shrunk() {
        for (node_count, initial_count, min_count) in [(9, 12, 2), (60, 12, 2), (180, 4, 1), (600, 2, 1)] {
            let (mut window, now) = (StreamWindow::new(&Settings::default(), node_count), Duration::ZERO);
            while matches!(window.admit_transaction(now, TaskId(1)), Ok(true)) {
                window.record_start();
            }
            assert_eq!(window.transaction_count, initial_count, "node_count={node_count}");
            (0..24).for_each(|_| window.record_late_attempt(now));
            while window.defer_retry(now, TaskId(2)) {}
            assert_eq!(window.transaction_count, min_count, "node_count={node_count}");
            assert_eq!(window.pop_transaction(now), None);
            window.record_end(false);
            assert_eq!(window.pop_transaction(now), Some(TaskId(2)));
        }
    }
}
