//! Logs slow calls, queries and handlers, at a rate that does not grow with their number.

use std::time::Duration;

use super::{Origin, Transaction};
use crate::Host;

const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SlowCallLog {
    next_line_at: Duration,
    /// The slow calls since the last line.
    omitted_count: u64,
}

impl SlowCallLog {
    /// Arguments are left out, because they can hold tokens and personal data.
    pub fn record_end(&mut self, host: &Host, transaction: &Transaction) {
        let now = host.now.monotonic;
        let duration = now.saturating_sub(transaction.started_at);
        if duration < MIN_SLOW_DURATION || matches!(transaction.get_origin(), Some(Origin::Outcome(_))) {
            return;
        }
        if now < self.next_line_at {
            self.omitted_count += 1;
            return;
        }
        self.next_line_at = now + MIN_LOG_INTERVAL;
        let (invocation, omitted_count) = (&transaction.invocation, std::mem::take(&mut self.omitted_count));
        tracing::warn!(
            id = transaction.as_call().map(|call| tracing::field::debug(call.claim.format_id(&call.idempotency_key))),
            class = host.engine.get_class_name(invocation.target.class),
            method = ?invocation.method,
            object = %format_args!("{}/{}", invocation.target.timeline, invocation.target.object),
            kind = ?invocation.kind,
            duration_ms = duration.as_millis() as u64,
            phases_ms = %transaction.phase_timer.format_times(now),
            lane = ?transaction.lane,
            round_count = transaction.reads.round,
            has_conflicted = transaction.admission.has_conflicted,
            omitted_count,
            "slow call"
        );
    }
}
