//! Renews the reservations of a long execution, and of a call whose waits outlast them. Each lease is short, so they end
//! soon after its node fails.

use std::time::Duration;

use vatline_model::Lane;

use super::{Executor, Transaction};
use crate::{
    context::Context,
    executor::{Phase, round::Round},
    router::Health,
    timers::Timer,
    wire::{Request, TaskId},
};

const MAX_RESERVATION_EXTENSION: Duration = Duration::from_secs(10);
/// The part of the extension that one request grants. Each further reservation of the transaction adds it again, in case
/// that late renewals have ended the last.
const LEASE_EXTENSION: Duration = Duration::from_millis(1500);

impl Transaction {
    /// Returns true if the leases of `round` have ended during its wait, and younger transactions could overtake the call for ever.
    ///
    /// A younger call than this may be waiting for a failed leader, and must not pass that delay on to the users of its other cells.
    pub fn is_starving(&self, context: &Context, round: &Round) -> bool {
        let (now, timeouts) = (context.host.now.monotonic, context.services.timeouts());
        round.is_reserving()
            && (self.lane == Lane::Inline && self.reads.snapshot_read.is_none() && !self.reservations.has_expired)
            && now > round.started_at + timeouts.reservation
            && now > self.started_at + timeouts.streamed_attempt
            && round.iter_pending_timelines().all(|id| context.services.router.get_health(id) == Health::Healthy)
    }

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
    /// Repeats the round of a call that [`Transaction::is_starving`]. From then on it has the leases of a long execution.
    pub(in crate::executor) fn renew_expired_round(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
    ) {
        transaction.reservations.has_expired = true;
        let lock_sets = transaction.reservations.lock_sets.clone();
        self.reserve(context, transaction, &lock_sets);
    }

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
