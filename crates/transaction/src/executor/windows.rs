//! Counts each transaction on hot rows against the [`StreamWindow`] of its sequencer, from its first message to its answer.

use vatline_model::TimelineId;

use super::{Executor, Phase, Transaction};
use crate::{context::Context, stream::StreamWindow};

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
    ) -> Option<Box<Transaction>> {
        let now = context.host.now.monotonic;
        if transaction.window.is_some_and(|held| held.sequencer != sequencer) {
            self.leave_window(context, &mut transaction, false);
        }
        if !self.windows.contains_key(&sequencer) {
            self.windows.retain(|_, window| !window.is_obsolete(now));
        }
        let create_window = || StreamWindow::new(&context.services.settings, context.host.placement.get_node_count());
        let window = self.windows.entry(sequencer).or_insert_with(create_window);
        // One that has reservations would delay others while it waits.
        let can_wait = transaction.reserved.is_empty();
        let held = transaction.window.take();
        let admission = match held {
            Some(held) => Ok(!(can_wait && window.defer_retry(now, transaction.id, held.width))),
            None if can_wait && transaction.refusal_score == 0 => window.admit_transaction(now, transaction.id, width),
            None => {
                window.force_transaction(width);
                Ok(true)
            }
        };
        match admission {
            Ok(true) => {
                transaction.window = held.or(Some(share));
                return Some(transaction);
            }
            Ok(false) => self.suspend(context, transaction, Phase::AwaitingWindow),
            Err(overload) => {
                let failure = context.describe_delay(&format!("a hot object in timeline {sequencer}"), overload);
                self.refuse(context, transaction, failure);
            }
        }
        None
    }

    /// Ends the transaction's use of its window, and resumes those for which that makes room.
    pub(super) fn leave_window(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
        is_timely_commit: bool,
    ) {
        let Some(WindowShare { sequencer, width }) = transaction.window.take() else { return };
        let window = self.windows.get_mut(&sequencer).expect("a window with transactions is kept");
        window.record_end(width, is_timely_commit);
        while let Some((task, width)) = window.pop_transaction(context.host.now.monotonic) {
            let next = self.waiting.get_mut(&task).expect("a queued transaction waits until it is resumed");
            (next.phase, next.window) = (Phase::Ready, Some(WindowShare { sequencer, width }));
            self.resumed.push_back(task);
        }
    }

    pub(super) fn shrink_window(&mut self, transaction: &Transaction) {
        if let Some(WindowShare { sequencer, width }) = transaction.window {
            self.windows.get_mut(&sequencer).expect("a window with transactions is kept").record_late_attempt(width);
        }
    }
}
