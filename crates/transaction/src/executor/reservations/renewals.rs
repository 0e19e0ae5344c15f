//! Renews the reservations of a long execution. Each lease is short, so they end soon after its node fails.

use std::time::Duration;

use super::{Executor, Transaction};
use crate::{
    context::Context,
    executor::Phase,
    timers::Timer,
    wire::{Request, TaskId},
};

const MAX_RESERVATION_EXTENSION: Duration = Duration::from_secs(10);
/// The part of the extension that one request grants. Each further reservation of the transaction adds it again, in case
/// that late renewals have ended the last.
const LEASE_EXTENSION: Duration = Duration::from_millis(1500);

impl Transaction {
    /// Returns the time by which the first lease of a long execution's reservations outlasts others.
    pub(super) fn extend_reservations(&mut self, context: &mut Context) -> Duration {
        // Its age bounds how long the last execution took.
        let now = context.host.now.monotonic;
        self.reservations.extension_end = now + now.saturating_sub(self.started_at).min(MAX_RESERVATION_EXTENSION);
        self.schedule_renewal(context)
    }

    /// Returns the extension of the lease until then.
    fn schedule_renewal(&mut self, context: &mut Context) -> Duration {
        let extension = self.reservations.extension_end.saturating_sub(context.host.now.monotonic);
        if !std::mem::replace(&mut self.reservations.has_renewal_timer, true) {
            let delay = (context.services.timeouts().reservation + extension.min(LEASE_EXTENSION)) / 3;
            context.services.schedule(context.host.now, delay, Timer::RenewReservations(self.id));
        }
        extension.min(LEASE_EXTENSION * self.reservations.round_count)
    }
}

impl Executor {
    pub(crate) fn renew_reservations(&mut self, context: &mut Context, id: TaskId) {
        let Some(transaction) = self.waiting.get_mut(&id) else { return };
        transaction.reservations.has_renewal_timer = false;
        let leader = context.leaders.get(&transaction.get_root());
        if transaction.reservations.is_empty()
            || transaction.check_deadline(context.host).is_err()
            || leader.is_none_or(|leader| leader.epoch != transaction.epoch)
        {
            return;
        }
        // One that still waits for a reservation must not pass on the delay of its blocker.
        let is_running = transaction.job.is_running() || matches!(transaction.phase, Phase::Committing { .. });
        let extension =
            if is_running { transaction.extend_reservations(context) } else { transaction.schedule_renewal(context) };
        let duration_ms = extension.as_millis() as u32;
        if duration_ms > 0 {
            for &timeline in &transaction.reservations.timelines {
                let request = Request::Renew { priority: transaction.priority, duration_ms };
                context.services.router.send_request(context.host, timeline, request, false);
            }
        }
    }
}
