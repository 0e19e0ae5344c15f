//! Logs slow calls, queries and handlers, at a rate that does not grow with their number.

use std::time::Duration;

use super::{Origin, Transaction};
use crate::{Host, services::Services};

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
    pub fn record_end(&mut self, host: &Host, services: &Services, transaction: &Transaction) {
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
        let id = transaction
            .as_call()
            .and_then(|call| call.claim.format_id(services, &invocation.target, &call.idempotency_key));
        tracing::warn!(
            id = id.map(tracing::field::debug),
            class = host.engine.get_class_name(invocation.target.class),
            method = ?vatline_value::redact_tokens(&invocation.method),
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
