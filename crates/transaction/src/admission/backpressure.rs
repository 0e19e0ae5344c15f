//! Slows the calls that send messages to a vat whose handlers are behind.
//!
//! It applies only while the handlers make progress. Senders to an unavailable vat keep committing, and their messages
//! wait on disk.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

use super::{AdmissionRule, Overload};

/// A busy channel acknowledges its progress at this interval. A message that is acknowledged sooner is not late.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const MAX_MESSAGE_DELAY: Duration = Duration::from_secs(1);
const MIN_BACKLOG_LENGTH: usize = 8;
/// Above the limit, each delivered message admits this many new ones. A backlog from an outage thus shrinks without
/// stopping the senders.
const CREDIT_PER_DELIVERY: f64 = 0.875;
/// The credit that calls keep whatever handlers send, at a delay of [`MAX_MESSAGE_DELAY`]. It falls in proportion to a longer
/// delay, so the backlog stops growing however many further messages each one of a call causes.
const RESERVED_CREDIT_PER_DELIVERY: f64 = 0.5;
/// The same for a backfill, which also gets what calls leave unused. So it ends under any load of calls. With [`CREDIT_PER_DELIVERY`] it is below 1.
const BACKFILL_CREDIT_PER_DELIVERY: f64 = 0.0625;
/// A backfill needs credit from this part of [`MAX_MESSAGE_DELAY`] on, which leaves the rest to calls.
const BACKFILL_DELAY_SHARE: f64 = 0.5;
/// A call can send more messages than there is credit for, which stops other senders for up to about this time.
const MAX_DEBT_TIME: Duration = Duration::from_secs(5);
/// Bounds of the time without an acknowledgement after which a destination counts as stalled.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub(crate) enum MessageOrigin {
    Call,
    Backfill,
    Handler,
    Timer,
}

struct Destination {
    rule: AdmissionRule,
    message_count: i64,
    credit: f64,
    /// The messages of handlers and timers that have yet to be subtracted from `credit`.
    handler_debt: f64,
    /// One upgrade can exceed the limit by itself, so the messages of a backfill take none of `credit`.
    backfill_credit: f64,
    acknowledged_at: Duration,
    stalled_at: Duration,
    throttled_until: Duration,
}

impl Destination {
    fn add_credit(&mut self, delivered_count: f64) {
        let delay = self.rule.estimate_delay(self.message_count as f64).max(MAX_MESSAGE_DELAY);
        let credit_factor = MAX_MESSAGE_DELAY.div_duration_f64(delay);
        let reserved_credit = RESERVED_CREDIT_PER_DELIVERY * credit_factor;
        let repayment = self.handler_debt.min(delivered_count * (CREDIT_PER_DELIVERY - reserved_credit));
        self.handler_debt = (self.handler_debt - repayment).min(self.message_count as f64);
        let unused_credit = (self.credit - MIN_BACKLOG_LENGTH as f64).max(0.0);
        self.credit += delivered_count * CREDIT_PER_DELIVERY - repayment - unused_credit;
        let backfill_credit =
            self.backfill_credit + unused_credit + delivered_count * BACKFILL_CREDIT_PER_DELIVERY * credit_factor;
        self.backfill_credit = backfill_credit.min(self.message_count as f64 * BACKFILL_CREDIT_PER_DELIVERY);
    }

    /// Fails if the delay exceeds the part `delay_share` of the limit.
    fn check_backlog(&self, now: Duration, delay_share: f64) -> Result<(), Overload> {
        if now >= self.throttled_until {
            return Ok(());
        }
        let delay = self.rule.estimate_delay(self.message_count as f64 / delay_share);
        self.rule.check_delay(delay, self.message_count as usize, Duration::ZERO)
    }
}

/// The undelivered messages of all timelines that this node leads, by destination.
#[derive(Default)]
pub(crate) struct Backpressure(FxHashMap<TimelineId, Destination>);

impl Backpressure {
    /// Adds `delta` to the number of undelivered messages for `destination`.
    pub fn resize_backlog(&mut self, now: Duration, destination: TimelineId, delta: i64) {
        let state = self.0.entry(destination).or_insert_with(|| Destination {
            rule: AdmissionRule::new(MAX_MESSAGE_DELAY, MIN_BACKLOG_LENGTH),
            message_count: 0,
            credit: 0.0,
            handler_debt: 0.0,
            backfill_credit: 0.0,
            acknowledged_at: now,
            stalled_at: now + MIN_STALL_TIMEOUT,
            throttled_until: Duration::ZERO,
        });
        state.message_count += delta;
        if state.message_count == 0 {
            self.0.remove(&destination);
        }
    }

    /// Charges one message. Those of handlers and timers cannot be refused, so they take only a part of the credit.
    pub fn charge_message(&mut self, now: Duration, destination: TimelineId, origin: MessageOrigin) {
        let Some(state) = self.0.get_mut(&destination) else { return };
        let can_borrow =
            |debt| state.check_backlog(now, 1.0).is_err() && state.rule.estimate_delay(debt) < MAX_DEBT_TIME;
        match origin {
            MessageOrigin::Call if state.credit > 0.0 || can_borrow(-state.credit) => state.credit -= 1.0,
            // Without the bound, the debts of upgrades that needed no credit would add up.
            MessageOrigin::Backfill if state.check_backlog(now, BACKFILL_DELAY_SHARE).is_err() => {
                state.backfill_credit = (state.backfill_credit - 1.0).max(-state.message_count as f64)
            }
            // With a bound on this debt, the messages beyond it would admit more calls than have caused them.
            MessageOrigin::Handler if can_borrow(0.0) => state.handler_debt += 1.0,
            MessageOrigin::Timer if can_borrow(state.handler_debt) => state.handler_debt += 1.0,
            _ => {}
        }
    }

    /// Records that `destination` has handled `message_count` messages, of which the oldest was sent `age` ago.
    pub fn record_delivery(&mut self, now: Duration, destination: TimelineId, message_count: usize, age: Duration) {
        let Some(state) = self.0.get_mut(&destination) else { return };
        let interval = now - std::mem::replace(&mut state.acknowledged_at, now);
        let was_stalled = now > state.stalled_at;
        state.stalled_at = now + (interval * 4).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
        if was_stalled {
            return state.rule.reset_rate();
        }
        state.rule.record_service(interval, message_count as f64);
        state.add_credit(message_count as f64);
        if age >= PROGRESS_INTERVAL {
            state.throttled_until = state.stalled_at;
        }
    }

    /// Decides on a call that sends to `destination`.
    pub fn check_sender(&self, now: Duration, destination: TimelineId) -> Result<(), Overload> {
        self.0
            .get(&destination)
            .filter(|state| state.credit <= 0.0)
            .map_or(Ok(()), |state| state.check_backlog(now, 1.0))
    }

    /// Decides on an upgrade of a backfill that sends to `destination`.
    pub fn check_backfill(&self, now: Duration, destination: TimelineId) -> Result<(), Overload> {
        let state = self.0.get(&destination).filter(|state| state.backfill_credit <= 0.0);
        state.map_or(Ok(()), |state| state.check_backlog(now, BACKFILL_DELAY_SHARE))
    }
}
