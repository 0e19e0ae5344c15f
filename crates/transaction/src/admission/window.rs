//! Congestion control: how many transactions a root may have in flight to one sequencer, to one timeline, or in all.
//!
//! The bottleneck can be a sequencer, a shared timeline, a relay or the packets of every node, and each shows as
//! latency. Without a window, an excess would wait inside the commit, where it holds locks and causes timeouts. With one, it
//! waits at the root, where the [`AdmissionRule`] can refuse it cheaply.
//!
//! A transaction counts with its **width**, the number of its timelines, because its cost is about proportional to that.

use std::{collections::VecDeque, time::Duration};

use super::{AdmissionRule, Overload};
use crate::{Settings, wire::TaskId};

/// The share of its width that an attempt takes from the window for each target latency that it lasts. If a timely commit
/// adds the same, the median latency settles at the target, and a few slow participants change nothing.
const SIZE_STEP: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
struct QueuedTransaction {
    task: TaskId,
    width: u32,
    arrived_at: Duration,
    is_refusable: bool,
}

#[derive(Debug)]
pub(crate) struct CongestionWindow {
    /// A transaction starts while `used_size` is below this.
    size: f64,
    min_size: f64,
    used_size: u32,
    has_been_late: bool,
    queue: VecDeque<QueuedTransaction>,
    /// Work that cannot be refused. The two queues take turns, so that no amount of it stops the calls.
    required_queue: VecDeque<QueuedTransaction>,
    is_required_next: bool,
    rule: AdmissionRule,
    /// When `queue` was last empty.
    queued_since: Duration,
    /// The start of the waiting time that `rule` counts.
    measured_since: Duration,
    /// The last commit, or the last start in an empty window.
    progressed_at: Duration,
    size_at_progress: f64,
    /// See [`Self::allow_stall`].
    is_stall_allowed: bool,
    /// If false, only the waiting time ends a burst's allowance. A window that still grows soon exceeds its measured rate.
    pub has_burst_estimates: bool,
    min_stall_time: Duration,
    max_excluded_time: Duration,
    served_at: Duration,
    used_at: Duration,
}

impl CongestionWindow {
    /// `min_size` must be positive.
    pub fn new(settings: &Settings, size: f64, min_size: f64) -> Self {
        Self {
            size: size.max(min_size),
            min_size,
            used_size: 0,
            has_been_late: false,
            queue: VecDeque::new(),
            required_queue: VecDeque::new(),
            is_required_next: false,
            rule: AdmissionRule::new(settings.max_queue_delay, 4).with_burst_allowance(settings.recovery_timeout * 2),
            queued_since: Duration::ZERO,
            measured_since: Duration::ZERO,
            progressed_at: Duration::ZERO,
            size_at_progress: 0.0,
            is_stall_allowed: false,
            has_burst_estimates: true,
            min_stall_time: settings.suspicion_timeout,
            max_excluded_time: settings.unavailability_timeout,
            served_at: Duration::ZERO,
            used_at: Duration::ZERO,
        }
    }

    pub fn get_utilization(&self) -> f64 {
        f64::from(self.used_size) / self.size
    }

    /// Returns true if a new transaction may start without waiting.
    pub fn has_room(&self) -> bool {
        f64::from(self.used_size) < self.size && self.queue.is_empty() && self.required_queue.is_empty()
    }

    /// Starts a transaction whether or not there is room.
    pub fn start_transaction(&mut self, now: Duration, width: u32) {
        if self.used_size == 0 && self.queue.is_empty() {
            (self.progressed_at, self.size_at_progress) = (now, self.size);
        }
        (self.used_size, self.used_at) = (self.used_size + width, now);
    }

    /// Queues a transaction for which there is no room, unless it `is_refusable` and would wait too long.
    pub fn queue_transaction(
        &mut self,
        now: Duration,
        task: TaskId,
        width: u32,
        is_refusable: bool,
    ) -> Result<(), Overload> {
        let transaction = QueuedTransaction { task, width, arrived_at: now, is_refusable };
        if !is_refusable {
            self.required_queue.push_back(transaction);
            return Ok(());
        }
        self.exclude_stall(now);
        if self.queue.is_empty() {
            self.start_queue(now);
        }
        self.check_queue_delay(now, now - self.measured_since)?;
        self.queue.push_back(transaction);
        Ok(())
    }

    /// Fails if a new transaction would wait too long. See [`AdmissionRule::get_limit`] for `backlog_age`.
    pub fn check_queue_delay(&self, now: Duration, backlog_age: Duration) -> Result<(), Overload> {
        let Some(oldest) = self.queue.front() else { return Ok(()) };
        let mut delay = self.get_waiting_time(now, oldest);
        if self.has_burst_estimates || self.rule.get_limit(backlog_age) == self.rule.get_limit(Duration::MAX) {
            delay = delay.max(self.rule.estimate_delay(self.queue.len() as f64));
        }
        self.rule.check_delay(delay, self.queue.len(), backlog_age)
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
        self.queue.push_front(QueuedTransaction { task, width, arrived_at, is_refusable: false });
        true
    }

    fn start_queue(&mut self, now: Duration) {
        self.queued_since = now;
        self.restart_measurement(now);
    }

    fn restart_measurement(&mut self, now: Duration) {
        (self.measured_since, self.served_at) = (now, now);
        self.rule.reset_rate();
    }

    /// Records that the transactions in flight wait for a timeline that the queued ones may not use.
    ///
    /// A time without any commit can then be a failure that is not detected yet, which says nothing about the load. So the current
    /// queue is measured from the end of such a stall, but at the latest from `max_excluded_time` after its start.
    pub fn allow_stall(&mut self) {
        self.is_stall_allowed = true;
    }

    fn exclude_stall(&mut self, now: Duration) {
        let stall_end = now.min(self.queued_since + self.max_excluded_time);
        if self.is_stall_allowed && stall_end > self.measured_since.max(self.progressed_at + self.min_stall_time) {
            self.restart_measurement(stall_end);
        }
    }

    fn get_waiting_time(&self, now: Duration, transaction: &QueuedTransaction) -> Duration {
        now - transaction.arrived_at.max(self.measured_since)
    }

    pub fn record_commit(&mut self, now: Duration) {
        self.exclude_stall(now);
        self.is_stall_allowed &= !self.queue.is_empty();
        (self.progressed_at, self.size_at_progress) = (now, self.size);
    }

    /// Records that a transaction leaves because of a failed timeline. That explains a stall, so its shrinking is undone.
    pub fn record_failure(&mut self, now: Duration) {
        if now > self.progressed_at + self.min_stall_time {
            self.size = self.size.max(self.size_at_progress);
        }
    }

    /// Removes the queued transactions that are `is_selected`, and returns them.
    pub fn remove_transactions(&mut self, is_selected: impl Fn(TaskId) -> bool) -> Vec<TaskId> {
        let mut tasks = Vec::new();
        for queue in [&mut self.required_queue, &mut self.queue] {
            tasks.extend(queue.iter().map(|queued| queued.task).filter(|&task| is_selected(task)));
            if !tasks.is_empty() {
                queue.retain(|queued| !is_selected(queued.task));
            }
        }
        tasks
    }

    pub fn record_late_attempt(&mut self, width: u32) {
        self.size = (self.size - SIZE_STEP * f64::from(width)).max(self.min_size);
        self.has_been_late = true;
    }

    /// Returns the `growth` that balances [`Self::record_late_attempt`]. Until then, the window doubles with each round trip.
    pub fn get_timely_growth(&self) -> f64 {
        if self.has_been_late { SIZE_STEP } else { 1.0 }
    }

    pub fn has_been_late(&self) -> bool {
        self.has_been_late
    }

    /// The window grows by `growth` times `width`, but only while it is used.
    pub fn record_end(&mut self, width: u32, growth: f64) {
        if 2.0 * f64::from(self.used_size) >= self.size {
            self.size += f64::from(width) * growth;
        }
        self.used_size -= width;
    }

    /// Returns the new size.
    pub fn limit_size(&mut self, max_size: f64) -> f64 {
        self.size = self.size.min(max_size).max(self.min_size);
        self.size
    }

    /// Removes a call that has waited for longer than any estimate would have admitted. After a stall, serving such calls
    /// would keep all later ones waiting too.
    pub fn pop_overdue_transaction(&mut self, now: Duration) -> Option<(TaskId, Overload)> {
        self.exclude_stall(now);
        let delay = self.get_waiting_time(now, self.queue.front().filter(|oldest| oldest.is_refusable)?);
        let overload = self.rule.check_delay(delay, self.queue.len() - 1, Duration::ZERO).err()?;
        Some((self.queue.pop_front()?.task, overload))
    }

    /// Returns the next queued transaction with its width, if there is room. The caller starts it.
    pub fn pop_transaction(&mut self, now: Duration) -> Option<(TaskId, u32)> {
        (f64::from(self.used_size) < self.size).then_some(())?;
        let is_required = !self.required_queue.is_empty() && (self.is_required_next || self.queue.is_empty());
        let next = if is_required { self.required_queue.pop_front() } else { self.queue.pop_front() }?;
        self.is_required_next = !is_required;
        if !is_required {
            self.rule.record_service(now - std::mem::replace(&mut self.served_at, now), 1.0);
        }
        Some((next.task, next.width))
    }

    /// Returns true if no transaction is in flight, and none has started within `idle_time`.
    pub fn is_idle(&self, now: Duration, idle_time: Duration) -> bool {
        self.used_size == 0 && now > self.used_at + idle_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_leave_a_window_that_has_shrunk() {
        for (size, width, expected_count) in [(240.0, 4, 60), (40.0, 4, 10), (40.0, 20, 2), (4.0, 3, 2)] {
            let (mut window, now) = (CongestionWindow::new(&Settings::default(), size, 1.0), Duration::ZERO);
            while window.has_room() {
                window.start_transaction(now, width);
            }
            window.queue_transaction(now, TaskId(1), width, true).unwrap();
            assert_eq!(window.used_size, expected_count * width, "size={size}");
            (0..2 * expected_count).for_each(|_| window.record_late_attempt(width));
            while window.defer_retry(now, TaskId(2), width) {}
            assert_eq!(window.used_size, width, "size={size}");
            assert_eq!(window.pop_transaction(now), None);
            window.record_end(width, 0.0);
            assert_eq!(window.pop_transaction(now), Some((TaskId(2), width)));
        }
    }

    #[test]
    fn stall_leaves_only_four_overdue_calls() {
        let mut window = CongestionWindow::new(&Settings::default(), 1.0, 1.0);
        (0..100).for_each(|task| window.queue_transaction(Duration::ZERO, TaskId(task), 1, true).unwrap());
        let count_overdue =
            |second| std::iter::from_fn(|| window.pop_overdue_transaction(Duration::from_secs(second))).count();
        assert_eq!([1, 2].map(count_overdue), [0, 96]);
    }

    #[test]
    fn allowed_stall_delays_refusals_for_a_bounded_time() {
        for (has_commits, expected_time_ms) in [(true, 1300), (false, 2900)] {
            let mut window = CongestionWindow::new(&Settings::default(), 1.0, 1.0);
            (0..100).for_each(|task| window.queue_transaction(Duration::ZERO, TaskId(task), 1, true).unwrap());
            window.allow_stall();
            for time_ms in (100..4000).step_by(100) {
                let now = Duration::from_millis(time_ms);
                has_commits.then(|| window.record_commit(now));
                let overdue_count = std::iter::from_fn(|| window.pop_overdue_transaction(now)).count();
                assert_eq!(overdue_count, if time_ms == expected_time_ms { 96 } else { 0 }, "time_ms={time_ms}");
            }
        }
    }

    #[test]
    fn required_work_is_never_refused_and_takes_turns_with_calls() {
        let (mut window, later) = (CongestionWindow::new(&Settings::default(), 1.0, 1.0), Duration::from_secs(5));
        (10..20).for_each(|task| window.queue_transaction(Duration::ZERO, TaskId(task), 1, false).unwrap());
        (0..4).for_each(|task| window.queue_transaction(Duration::ZERO, TaskId(task), 1, true).unwrap());
        assert!(window.queue_transaction(later, TaskId(4), 1, true).is_err());
        assert!(window.queue_transaction(later, TaskId(20), 1, false).is_ok());
        let tasks: Vec<_> = std::iter::from_fn(|| window.pop_transaction(later)).map(|(task, _)| task.0).collect();
        assert_eq!(tasks, [0, 10, 1, 11, 2, 12, 3, 13, 14, 15, 16, 17, 18, 19, 20]);
    }
}
