//! Bounds the rows that are on their way to this node, over all its executions.
//!
//! The rounds that run at one time share a small credit. The fetches whose replies exceed it, and those that a wide round
//! has not sent in its first step, take turns here. See `journal/decisions/admission/fetch-flow-control.md`.

use std::collections::VecDeque;

use super::{Executor, Phase};
use crate::{admission::ByteShare, context::Context, wire::TaskId};

/// An eighth of what the transport queues for one peer.
const WINDOW_BYTES: usize = 4 << 20;
/// The credit of a round is this size, divided by the number of running rounds.
const SHARED_CREDIT_KIB: usize = 4 << 10;
/// Rows of ordinary sizes take one round trip under any load.
const MIN_ROUND_CREDIT_KIB: usize = 16;
const MIN_FETCH_CREDIT_KIB: usize = 2;
/// A round stays first in the queue for this many steps, so that few executions hold partial results.
const STEPS_PER_TURN: u32 = 16;

/// A part of the window. It is free again when it is dropped, however its round ends.
#[derive(Debug, Default)]
pub(super) struct FetchShare(ByteShare);

impl FetchShare {
    pub fn create_share(&self, byte_count: usize) -> Self {
        Self(self.0.create_share(byte_count))
    }

    pub fn is_window_full(&self) -> bool {
        self.0.get_total_bytes() >= WINDOW_BYTES
    }

    /// Returns the credit of each of the `fetch_count` fetches of a new round. A node's only fetch has no limit.
    pub fn compute_credit_kib(&self, fetch_count: usize) -> Option<u16> {
        let round_count = self.0.count_shares();
        let round_kib = (SHARED_CREDIT_KIB / round_count).max(MIN_ROUND_CREDIT_KIB);
        (round_count * fetch_count > 1).then(|| round_kib.div_ceil(fetch_count).max(MIN_FETCH_CREDIT_KIB) as u16)
    }
}

#[derive(Default)]
pub(super) struct FetchWindow {
    pub empty_share: FetchShare,
    /// The rounds that have queued fetches, by task and round number. Any item can be stale.
    pub rounds: VecDeque<(TaskId, u32)>,
    /// The steps that the first of `rounds` has had.
    step_count: u32,
}

impl FetchWindow {
    pub fn has_work(&self) -> bool {
        !self.rounds.is_empty() && !self.empty_share.is_window_full()
    }
}

impl Executor {
    pub(super) fn send_queued_fetches(&mut self, context: &mut Context) {
        let (window, mut step_cost) = (&mut self.fetch_window, 0);
        while window.has_work() {
            let (task, round_number) = window.rounds[0];
            let transaction = self.waiting.get_mut(&task).filter(|transaction| transaction.reads.round == round_number);
            if let Some(Phase::Fetching(round)) = transaction.map(|transaction| &mut transaction.phase)
                && !round.send_queued_fetches(context.services, context.host, &mut step_cost)
            {
                window.step_count = (window.step_count + 1) % STEPS_PER_TURN;
                return window.rounds.rotate_left(usize::from(window.step_count == 0));
            }
            window.rounds.pop_front();
            window.step_count = 0;
        }
    }
}
