//! Refuses the calls that a hot row's queue could not serve in time, before anything is fetched for them.
//!
//! Only a root refuses, because only it can know that no copy of the transaction is queued. It allows about as many
//! outstanding calls as the queue has recently finished for it in [`TARGET_DELAY`]. On a large cluster each root has too
//! few calls for that, so the queue also tells roots when it is full.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{Failure, RowAddress, TimelineId};

use super::{Origin, Transaction};
use crate::{Host, Transactions, wire::TaskId};

const TARGET_DELAY: Duration = Duration::from_millis(200);
const MIN_WINDOW: u32 = 128;
const MAX_WINDOW_COUNT: usize = 16;

#[derive(Debug)]
struct Window {
    /// The method that was last forwarded. A call of it that has seen the row is assumed to need the queue.
    method: String,
    outstanding_count: u32,
    finished_count: u32,
    counted_since: Duration,
    /// The highest recent `finished_count`. It decays slowly, so that a failover does not close the window.
    capacity: u32,
    closed_until: Duration,
    /// The last call of `method` that was executed completely needed one round of fetches and no other hot row.
    is_predictable: bool,
}

impl Window {
    fn is_full(&self, now: Duration) -> bool {
        now < self.closed_until || self.outstanding_count >= MIN_WINDOW.max(self.capacity)
    }
}

#[derive(Debug, Default)]
pub(super) struct Windows(BTreeMap<RowAddress, Window>);

impl Windows {
    pub fn open(&mut self, host: &Host, hot: &RowAddress, method: &str) {
        let now = host.now.monotonic;
        if let Some(window) = self.0.get_mut(hot) {
            return method.clone_into(&mut window.method);
        }
        self.0.retain(|_, window| window.outstanding_count > 0 || now < window.counted_since + 5 * TARGET_DELAY);
        if self.0.len() < MAX_WINDOW_COUNT {
            let window = Window {
                method: method.into(),
                outstanding_count: 0,
                finished_count: 0,
                counted_since: now,
                capacity: 0,
                closed_until: Duration::ZERO,
                is_predictable: false,
            };
            self.0.insert(hot.clone(), window);
        }
    }

    pub fn set_predictable(&mut self, hot: &RowAddress, is_predictable: bool) {
        if let Some(window) = self.0.get_mut(hot) {
            window.is_predictable = is_predictable;
        }
    }

    pub fn is_predictable(&self, hot: &RowAddress, method: &str) -> bool {
        self.0.get(hot).is_some_and(|window| window.is_predictable && window.method == method)
    }

    pub fn record_finish(&mut self, host: &Host, hot: &RowAddress) {
        let window = self.0.get_mut(hot).expect("a window with outstanding calls is kept");
        if host.now.monotonic > window.counted_since + TARGET_DELAY {
            window.capacity -= window.capacity / 8;
            (window.finished_count, window.counted_since) = (0, host.now.monotonic);
        }
        window.outstanding_count -= 1;
        window.finished_count += 1;
        window.capacity = window.capacity.max(window.finished_count);
    }
}

impl Transaction {
    pub(super) fn can_be_shed(&self) -> bool {
        self.window.is_none() && !self.is_in_doubt && matches!(self.origin, Origin::Call { .. })
    }
}

impl Transactions {
    pub(crate) fn handle_queue_full(&mut self, host: &Host, task: TaskId, duration_ms: u32) {
        if let Some(hot) = self.executor.waiting.get(&task).and_then(|transaction| transaction.phase.get_queue())
            && let Some(window) = self.executor.windows.0.get_mut(hot)
        {
            window.closed_until = host.now.monotonic + Duration::from_millis(duration_ms.into());
        }
    }

    fn describe_full_queue(&mut self, timeline: TimelineId) -> Failure {
        self.describe_overload(&format!("the queue of a contended object in timeline {timeline} is full"))
            .with_retry_delay(TARGET_DELAY / 4)
    }

    /// Counts a new call against the window of the hot row that it is heading for, or returns the reason to refuse it.
    pub(super) fn enter_window(
        &mut self,
        host: &Host,
        transaction: &mut Transaction,
        uses_row: impl Fn(&RowAddress) -> bool,
    ) -> Result<(), Failure> {
        if !transaction.can_be_shed() {
            return Ok(());
        }
        let mut windows = self.executor.windows.0.iter_mut();
        let Some((hot, window)) =
            windows.find(|(hot, window)| window.method == transaction.invocation.method && uses_row(hot))
        else {
            return Ok(());
        };
        if window.is_full(host.now.monotonic) {
            let timeline = hot.timeline;
            return Err(self.describe_full_queue(timeline));
        }
        window.outstanding_count += 1;
        transaction.window = Some(hot.clone());
        Ok(())
    }
}
