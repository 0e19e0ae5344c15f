//! Counts each transaction on hot rows against the [`CongestionWindow`] of its sequencer, from its first message to its answer.

use std::time::Duration;

use vatline_model::TimelineId;

use super::{Executor, Phase, Transaction};
use crate::{
    admission::{CongestionWindow, Overload},
    context::Context,
    router::Health,
};

/// The sum of the initial windows of all nodes. Small machines commit about this much within the target latency.
const INITIAL_TOTAL_SIZE: f64 = 2400.0;
/// On a large cluster a root sees few transactions of a stream, and should still remember its window for the next.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A transaction's part of a window.
#[derive(Clone, Copy, Debug)]
pub(super) struct WindowShare {
    pub sequencer: TimelineId,
    pub width: u32,
}

impl Executor {
    /// Returns `transaction` if it may continue. Otherwise it waits for the window, or has been refused.
    pub(super) fn enter_window(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        share @ WindowShare { sequencer, width }: WindowShare,
        uses_sequencer: bool,
    ) -> Option<Box<Transaction>> {
        let now = context.host.now.monotonic;
        if transaction.admission.stream_share.is_some_and(|held| held.sequencer != sequencer) {
            self.leave_window(context, &mut transaction, false);
        }
        if !self.windows.contains_key(&sequencer) {
            self.windows.retain(|_, window| !window.is_idle(now, IDLE_TIMEOUT));
        }
        let initial_size = INITIAL_TOTAL_SIZE / context.host.placement.get_node_count().max(1) as f64;
        let create_window = || CongestionWindow::new(&context.services.settings, initial_size, 1.0);
        let window = self.windows.entry(sequencer).or_insert_with(create_window);
        // One that has reservations would delay others while it waits.
        let can_wait = transaction.reservations.is_empty();
        let is_first_attempt = transaction.as_call().is_none_or(|call| call.stream_history.is_empty());
        let held = transaction.admission.stream_share.take();
        let is_within_window = window.has_room();
        if !uses_sequencer {
            window.allow_stall();
        }
        let admission = match held {
            Some(held) => Ok(!(can_wait && window.defer_retry(now, transaction.id, held.width))),
            None if can_wait && is_first_attempt && !window.has_room() => {
                window.queue_transaction(now, transaction.id, width, !transaction.get_flow().is_message).map(|()| false)
            }
            None => {
                window.start_transaction(now, width);
                Ok(true)
            }
        };
        // One that overfills this window stays in those that have admitted it, or they would admit more.
        if is_within_window || admission != Ok(true) {
            self.leave_attempt_windows(context, &mut transaction, is_within_window);
        }
        match admission {
            Ok(true) => {
                transaction.admission.stream_share = held.or(Some(share));
                return Some(transaction);
            }
            Ok(false) => {
                self.suspend(context, transaction, Phase::AwaitingWindow { has_foreign_sequencer: !uses_sequencer })
            }
            Err(overload) => self.refuse_for_stream(context, transaction, sequencer, overload),
        }
        None
    }

    /// Resumes the transactions that wait for the window of a suspected sequencer without using its timeline, because their hot
    /// rows will name another. If it is unavailable, the others follow, and fail.
    pub(super) fn review_stream_windows(&mut self, context: &Context) {
        for (&sequencer, window) in self.windows.iter_mut().filter(|(_, window)| !window.has_room()) {
            let tasks = match context.services.router.get_health(sequencer) {
                Health::Healthy => continue,
                Health::Suspected => window.remove_transactions(|task| {
                    matches!(self.waiting[&task].phase, Phase::AwaitingWindow { has_foreign_sequencer: true })
                }),
                Health::Unavailable => window.remove_transactions(|_| true),
            };
            for task in tasks {
                self.waiting.get_mut(&task).expect("a queued transaction waits until it is resumed").phase =
                    Phase::Ready;
                self.resumed.push_back(task);
            }
        }
    }

    /// Ends the transaction's use of its window, and resumes those for which that makes room.
    pub(super) fn leave_window(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
        is_timely_commit: bool,
    ) {
        let Some(WindowShare { sequencer, width }) = transaction.admission.stream_share.take() else { return };
        let window = self.windows.get_mut(&sequencer).expect("a window with transactions is kept");
        window.record_end(width, if is_timely_commit { window.get_timely_growth() } else { 0.0 });
        let overdue: Vec<_> =
            std::iter::from_fn(|| window.pop_overdue_transaction(context.host.now.monotonic)).collect();
        while let Some((task, width)) = window.pop_transaction(context.host.now.monotonic) {
            window.start_transaction(context.host.now.monotonic, width);
            let next = self.waiting.get_mut(&task).expect("a queued transaction waits until it is resumed");
            (next.phase, next.admission.stream_share) = (Phase::Ready, Some(WindowShare { sequencer, width }));
            self.resumed.push_back(task);
        }
        for (task, overload) in overdue {
            let transaction = self.waiting.remove(&task).expect("a queued transaction waits until it is resumed");
            self.refuse_for_stream(context, transaction, sequencer, overload);
        }
    }

    fn refuse_for_stream(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        sequencer: TimelineId,
        overload: Overload,
    ) {
        let failure = context.describe_delay(&format!("a hot object in timeline {sequencer}"), overload);
        self.refuse(context, transaction, failure);
    }

    /// Calls `update` with the window in which the transaction has a share, if any, and with the width of that share.
    pub(super) fn update_window(&mut self, transaction: &Transaction, update: impl FnOnce(&mut CongestionWindow, u32)) {
        if let Some(WindowShare { sequencer, width }) = transaction.admission.stream_share {
            update(self.windows.get_mut(&sequencer).expect("a window with transactions is kept"), width);
        }
    }
}
