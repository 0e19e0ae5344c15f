//! Renews the reservations of a long execution. They still expire if its node fails.

use std::time::Duration;

use super::{Executor, Phase, Transaction};
use crate::{
    context::Context,
    timers::Timer,
    wire::{Request, TaskId},
};

const MAX_RESERVATION_EXTENSION: Duration = Duration::from_secs(10);

impl Transaction {
    /// Returns the time by which a long execution's reservations outlast others, and schedules their renewal.
    pub(super) fn extend_reservations(&mut self, context: &mut Context) -> Duration {
        // Its age bounds how long the last execution took.
        let extension = context.host.now.monotonic.saturating_sub(self.started_at).min(MAX_RESERVATION_EXTENSION);
        if !std::mem::replace(&mut self.has_renewal_timer, true) {
            let delay = (context.services.timeouts().reservation + extension) / 3;
            context.services.schedule(context.host.now, delay, Timer::RenewReservations(self.id));
        }
        extension
    }
}

impl Executor {
    pub(crate) fn renew_reservations(&mut self, context: &mut Context, id: TaskId) {
        let Some(transaction) = self.waiting.get_mut(&id) else { return };
        transaction.has_renewal_timer = false;
        let leader = context.leaders.get(&transaction.get_root());
        if transaction.reserved.is_empty()
            || transaction.check_deadline(context.host).is_err()
            || leader.is_none_or(|leader| leader.epoch != transaction.epoch)
        {
            return;
        }
        let duration_ms = transaction.extend_reservations(context).as_millis() as u32;
        // One that still waits for a reservation must not pass on the delay of its blocker.
        if transaction.job.is_some() || matches!(transaction.phase, Phase::Committing { .. }) {
            for &timeline in &transaction.reserved {
                let request = Request::Renew { priority: transaction.priority, duration_ms };
                context.services.router.send_request(context.host, timeline, request, false);
            }
        }
    }
}
