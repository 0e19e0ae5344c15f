//! The stage in which a call finds out whether its id has an outcome, or another request or attempt.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::{ENCODED_UNDEFINED, ErrorCode, Failure, InvocationKind, client::ResponseBody};

use super::{Call, Executor, Transaction, answers::Durability};
use crate::{
    cells::{Footprint, RowBase, RowFootprint},
    channel::ChannelId,
    claim::{Claim, Retention, is_same_request},
    context::Context,
    outcomes::{OutcomeId, Outcomes},
};

impl Transaction {
    /// Returns true if a call that has not been deduplicated in this step must be. The root must be in its epoch.
    pub(super) fn has_used_id(&self, context: &mut Context) -> bool {
        // The execution of a handler reads the position of its channel.
        let Some(Call { claim: Claim::Outcome { id, .. }, is_deduplicated: false, .. }) = self.as_call() else {
            return false;
        };
        let leader = &context.leaders[&self.get_root()];
        leader.open_outcomes(context.host).find_outcome(id).is_some() || leader.is_prepared(&id.get_result_key())
    }
}

impl Executor {
    /// The root must be in the epoch of `call`.
    pub(super) fn deduplicate_call(&mut self, context: &mut Context, mut call: Box<Transaction>, claim: Claim) {
        let root = call.get_root();
        let leader = &context.leaders[&root];
        let answer = match claim {
            Claim::Outcome { id, retention } => {
                read_recorded_answer(leader.open_outcomes(context.host), &call, id, retention)
            }
            Claim::Inbox { source, position, .. } => {
                let source = ChannelId::from_position(source, position);
                (leader.read_inbox_position(context.host, source) >= position).then_some(ResponseBody::Done)
            }
        };
        if let Some(body) = answer {
            return self.finish(context, call, body, Durability::Proposed);
        }
        if self.find_original(&call).is_some() {
            return self.queue_repeat(context, call);
        }
        let key = claim.get_key();
        if leader.is_prepared(&key) {
            // Another attempt of this transaction is undecided.
            call.expect_call().is_in_doubt = true;
            let rows = vec![(key, RowFootprint { base: RowBase::Cleared, ..RowFootprint::default() })];
            return self.reserve(context, call, &[(root, Arc::new(Footprint { rows, ..Footprint::default() }))].into());
        }
        if let Some(call) = self.continue_pending_work(context, call) {
            self.execute_call(context, call, claim);
        }
    }
}

/// Returns the answer to a request whose id already has an outcome.
fn read_recorded_answer(
    mut outcomes: Outcomes,
    transaction: &Transaction,
    id: OutcomeId,
    retention: Retention,
) -> Option<ResponseBody> {
    let outcome = outcomes.find_outcome(&id)?;
    if retention == Retention::Cancellation {
        return Some(ResponseBody::Outcome { is_committed: outcome.is_committed });
    }
    let stored = outcomes.find_result(&id);
    let first_request = stored.as_ref().and_then(|stored| stored.request).or(outcome.request);
    if first_request.is_some_and(|digest| !is_same_request(digest, &transaction.invocation)) {
        let message = "the id was first used with another reference, method or arguments";
        return Some(ResponseBody::Refused(Failure::new(ErrorCode::IdReused, message)));
    }
    let is_acknowledging = retention == Retention::UntilAcknowledged;
    let is_retained = is_acknowledging && stored.is_some();
    Some(match stored.map(|stored| stored.verdict) {
        Some(Ok(result)) => ResponseBody::Committed { result: Some(result), is_retained },
        Some(Err(failure)) => ResponseBody::Aborted { failure, is_retained },
        None if outcome.is_committed => {
            // An upgrade stores no result.
            let may_be_unstored = transaction.invocation.kind == InvocationKind::Upgrade;
            let is_undefined = is_acknowledging && may_be_unstored && !outcomes.may_have_expired(&id);
            ResponseBody::Committed {
                result: is_undefined.then_some(Bytes::from_static(ENCODED_UNDEFINED)),
                is_retained,
            }
        }
        None => {
            let failure =
                Failure::new(ErrorCode::ErrorExpired, "the transaction aborted, and its error is no longer stored");
            ResponseBody::Aborted { failure, is_retained }
        }
    })
}
