//! A call that has lost conflicts and ended without an outcome passes its age on to the next request with its id.
//!
//! Otherwise each repeat would be the youngest transaction, and a call whose turn takes longer than its timeout would starve.
//! The repeat also continues with what the earlier attempts have found out: that it needs a position in its stream, and the
//! timeouts that a large attempt needs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatline_model::TimelineId;

use super::Transaction;
use crate::{outcomes::OutcomeId, wire::Priority};

/// How long a call waits for its repeat.
const RETENTION: Duration = Duration::from_secs(60);
const MAX_CALL_COUNT: usize = 1 << 14;

type CallId = (TimelineId, OutcomeId);

struct UndecidedCall {
    priority: Priority,
    /// Leaders ignore the reservations of `priority` up to this round, which it has released.
    round: u32,
    has_mispredicted: bool,
    min_timeout_extension: Duration,
    ended_at: Duration,
}

#[derive(Default)]
pub(super) struct UndecidedCalls {
    calls: BTreeMap<CallId, UndecidedCall>,
    /// By `ended_at`. It also has those that have been continued.
    expiry_queue: VecDeque<(Duration, CallId)>,
}

impl UndecidedCalls {
    /// `transaction` has released its reservations.
    pub fn record_call(&mut self, now: Duration, transaction: &Transaction) {
        let Some((id, call)) = transaction.get_call_id().zip(transaction.as_call()) else { return };
        let (priority, has_mispredicted) = (transaction.priority, call.stream_history.has_mispredicted);
        let min_timeout_extension = call.min_timeout_extension;
        let has_streamed = call.stream_history.attempt_count > 0;
        let has_retried = transaction.admission.has_conflicted || has_streamed || !min_timeout_extension.is_zero();
        if (has_retried || call.is_continued) && self.calls.get(&id).is_none_or(|other| priority < other.priority) {
            let round = transaction.reads.round;
            self.calls
                .insert(id, UndecidedCall { priority, round, has_mispredicted, min_timeout_extension, ended_at: now });
            self.expiry_queue.push_back((now, id));
            self.remove_expired_calls(now);
        }
    }

    /// The record is removed, so no two transactions have the same priority.
    pub fn continue_call(&mut self, now: Duration, transaction: &mut Transaction) {
        self.remove_expired_calls(now);
        if self.calls.is_empty() || !transaction.reservations.is_empty() {
            return;
        }
        let Some(previous) = transaction.get_call_id().and_then(|id| self.calls.remove(&id)) else { return };
        transaction.priority = transaction.priority.min(previous.priority);
        transaction.reads.round = transaction.reads.round.max(previous.round);
        let call = transaction.expect_call();
        call.stream_history.has_mispredicted |= previous.has_mispredicted;
        call.min_timeout_extension = call.min_timeout_extension.max(previous.min_timeout_extension);
        call.is_continued = true;
    }

    fn remove_expired_calls(&mut self, now: Duration) {
        while let Some(&(ended_at, id)) = self.expiry_queue.front()
            && (now > ended_at + RETENTION || self.expiry_queue.len() > MAX_CALL_COUNT)
        {
            self.expiry_queue.pop_front();
            if self.calls.get(&id).is_some_and(|call| call.ended_at == ended_at) {
                self.calls.remove(&id);
            }
        }
    }
}
