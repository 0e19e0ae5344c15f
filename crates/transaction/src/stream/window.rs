//! Congestion control for streams: how much a root may have in flight to one sequencer.
//!
//! The bottleneck can be the sequencer, a second hot timeline, a relay or the packets of every node, and each shows as
//! latency. Without a window, an excess would wait inside the commit, where it holds locks and causes timeouts. With one, it
//! waits at the root, where the [`AdmissionRule`] can refuse it cheaply.
//!
//! A transaction counts with its **width**, the number of its timelines, because its cost is about proportional to that.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Settings,
    admission::{AdmissionRule, Overload},
    wire::TaskId,
};

/// The share of its width that a timely commit adds to the window, and that an attempt takes from it for each target
/// latency that it lasts. The median latency thus settles at the target, and a few slow participants change nothing.
const SIZE_STEP: f64 = 0.5;
/// The sum of the initial windows of all nodes. Small machines commit about this much within the target latency.
const INITIAL_TOTAL_SIZE: f64 = 2400.0;
/// On a large cluster a root sees few transactions of a stream, and should still remember its window for the next.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
struct QueuedTransaction {
    task: TaskId,
    width: u32,
    arrived_at: Duration,
}

#[derive(Debug)]
pub(crate) struct StreamWindow {
    /// A transaction starts while `used_size` is below this, which is at least 1.
    size: f64,
    used_size: u32,
    has_been_late: bool,
    queue: VecDeque<QueuedTransaction>,
    rule: AdmissionRule,
    queued_since: Duration,
    served_at: Duration,
}

impl StreamWindow {
    pub fn new(settings: &Settings, node_count: usize) -> Self {
        Self {
            size: (INITIAL_TOTAL_SIZE / node_count.max(1) as f64).max(1.0),
            used_size: 0,
            has_been_late: false,
            queue: VecDeque::new(),
            rule: AdmissionRule::new(settings.max_queue_delay, 4).with_burst_allowance(settings.recovery_timeout * 2),
            queued_since: Duration::ZERO,
            served_at: Duration::ZERO,
        }
    }

    /// Returns true if a new transaction has started. Otherwise it is queued or refused.
    pub fn admit_transaction(&mut self, now: Duration, task: TaskId, width: u32) -> Result<bool, Overload> {
        match self.queue.front() {
            None if f64::from(self.used_size) < self.size => {
                self.used_size += width;
                self.served_at = now;
                return Ok(true);
            }
            None => self.start_queue(now),
            Some(oldest) => {
                let delay = self.rule.estimate_delay(self.queue.len() as f64).max(now - oldest.arrived_at);
                self.rule.check_delay(delay, self.queue.len(), now - self.queued_since)?;
            }
        }
        self.queue.push_back(QueuedTransaction { task, width, arrived_at: now });
        Ok(false)
    }

    /// Starts a transaction whether or not there is room.
    pub fn force_transaction(&mut self, width: u32) {
        self.used_size += width;
    }

    /// Returns true if a retry must wait at the head of the queue, because the window has shrunk since its transaction
    /// started. Otherwise attempts that expire at a slow sequencer would keep its queue as long as it is.
    pub fn defer_retry(&mut self, now: Duration, task: TaskId, width: u32) -> bool {
        if f64::from(self.used_size - width) < self.size {
            return false;
        }
        if self.queue.is_empty() {
            self.start_queue(now);
        }
        self.used_size -= width;
        let arrived_at = self.queue.front().map_or(now, |oldest| oldest.arrived_at);
        self.queue.push_front(QueuedTransaction { task, width, arrived_at });
        true
    }

    fn start_queue(&mut self, now: Duration) {
        (self.queued_since, self.served_at) = (now, now);
        self.rule.reset_rate();
    }

    pub fn record_late_attempt(&mut self, width: u32) {
        self.size = (self.size - SIZE_STEP * f64::from(width)).max(1.0);
        self.has_been_late = true;
    }

    /// The window grows only while it is used. Until an attempt is late, it doubles with each round trip.
    pub fn record_end(&mut self, width: u32, is_timely_commit: bool) {
        if is_timely_commit && 2.0 * f64::from(self.used_size) >= self.size {
            self.size += f64::from(width) * if self.has_been_late { SIZE_STEP } else { 1.0 };
        }
        self.used_size -= width;
    }

    /// Starts the next queued transaction if there is room, and returns it with its width.
    pub fn pop_transaction(&mut self, now: Duration) -> Option<(TaskId, u32)> {
        let QueuedTransaction { task, width, .. } =
            self.queue.pop_front_if(|_| f64::from(self.used_size) < self.size)?;
        self.rule.record_service(now - std::mem::replace(&mut self.served_at, now), 1.0);
        self.used_size += width;
        Some((task, width))
    }

    pub fn is_obsolete(&self, now: Duration) -> bool {
        self.used_size == 0 && now > self.served_at + IDLE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_leave_a_window_that_has_shrunk() {
        for (node_count, width, expected_count) in [(10, 4, 60), (60, 4, 10), (60, 20, 2), (600, 3, 2)] {
            let (mut window, now) = (StreamWindow::new(&Settings::default(), node_count), Duration::ZERO);
            while window.admit_transaction(now, TaskId(1), width) == Ok(true) {}
            assert_eq!(window.used_size, expected_count * width, "node_count={node_count}");
            (0..2 * expected_count).for_each(|_| window.record_late_attempt(width));
            while window.defer_retry(now, TaskId(2), width) {}
            assert_eq!(window.used_size, width, "node_count={node_count}");
            assert_eq!(window.pop_transaction(now), None);
            window.record_end(width, false);
            assert_eq!(window.pop_transaction(now), Some((TaskId(2), width)));
        }
    }
}
