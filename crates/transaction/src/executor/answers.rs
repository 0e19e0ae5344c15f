//! How a transaction ends: with a verdict, a forced failure or a refusal.

use vatline_model::{ErrorCode, Failure, client::ResponseBody};

use super::{Call, Executor, Kind, Origin, Phase, Query, Transaction};
use crate::{
    channel::ChannelId,
    claim::Claim,
    context::Context,
    outcomes::{OutcomeId, Verdict},
};

/// Whether an answer can leave now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Durability {
    Durable,
    /// It comes from the root's rows, which may not be committed yet.
    Proposed,
}

impl Executor {
    /// Aborts the transaction for a cause outside its code. A message is not consumed by one, and waits instead.
    ///
    /// This is the only exit for a failure whose reads no commit validates. Guessed, stale or torn rows may have led to it, so
    /// it is final only if the latest execution has read nothing but a snapshot. Otherwise the next execution does that.
    pub(super) fn fail(&mut self, context: &mut Context, mut transaction: Box<Transaction>, failure: Failure) {
        transaction.invalidate_reads();
        let needs_reservations = failure.code != ErrorCode::TimelineUnavailable
            && transaction.reads.snapshot_read.as_ref().is_some_and(|read| read.is_holding_reservations());
        if !needs_reservations {
            self.release_reservations(context, &mut transaction);
        }
        let is_locked = transaction.get_claim().is_some_and(|claim| {
            context.leaders.get(&transaction.get_root()).is_some_and(|leader| leader.is_prepared(&claim.get_key()))
        });
        if !is_locked && transaction.reads.snapshot_read.as_ref().is_none_or(|read| read.has_guessed) {
            transaction.reads.snapshot_read.get_or_insert_default();
            if let Kind::Call(call @ Call { origin: Origin::Client(_), .. }) = &mut transaction.kind {
                call.is_confirming_limit = failure.code == ErrorCode::LimitExceeded;
            }
            return self.resume(context, transaction);
        }
        if transaction.is_delivery() && failure.code == ErrorCode::TimelineUnavailable {
            return self.defer_handler(context, transaction);
        }
        if is_locked {
            // The id belongs to an attempt in doubt, so it cannot be aborted either.
            return self.finish(context, transaction, ResponseBody::Interrupted { leader: None }, Durability::Durable);
        }
        transaction.forced_failure = Some(failure);
        self.resume(context, transaction);
    }

    /// Ends the transaction without an outcome, so that its id can be used again. A handler sleeps instead, and so does the next large
    /// commit until its deadline.
    pub(super) fn refuse(&mut self, context: &mut Context, mut transaction: Box<Transaction>, failure: Failure) {
        let waits_for_room =
            self.large_commits.is_waiting(transaction.id) && transaction.check_deadline(context.host).is_ok();
        if transaction.is_delivery() || waits_for_room {
            transaction.invalidate_reads();
            self.release_reservations(context, &mut transaction);
            return self.suspend(context, transaction, Phase::Sleeping);
        }
        let body = if transaction.is_in_doubt() {
            ResponseBody::Interrupted { leader: None }
        } else {
            ResponseBody::Refused(failure)
        };
        self.finish(context, transaction, body, Durability::Durable);
    }

    pub(super) fn interrupt(&mut self, context: &mut Context, transaction: Box<Transaction>) {
        let leader = context.find_other_leader(transaction.get_root());
        let body = if transaction.is_in_doubt() {
            ResponseBody::Interrupted { leader }
        } else {
            ResponseBody::NotLeader { leader }
        };
        self.finish(context, transaction, body, Durability::Durable);
    }

    /// Answers with the verdict that this transaction has just recorded.
    pub(super) fn answer_with_verdict(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        verdict: Verdict,
        durability: Durability,
    ) {
        transaction.publish_console_lines(context.host);
        if transaction.reads.guessing == super::Guessing::Used {
            self.guesses.record_success(&transaction.invocation.method);
        }
        let counters = &mut context.services.counters;
        let is_retained = transaction.get_claim().is_some_and(|claim| claim.needs_acknowledgement());
        counters.aborts_total += u64::from(verdict.is_err());
        let body = match (transaction.expect_call().origin, verdict) {
            (Origin::Delivery, verdict) => {
                counters.messages_delivered_total += 1;
                counters.dead_letters_total += u64::from(verdict.is_err());
                transaction.phase_timer.has_handler_failed = verdict.is_err();
                ResponseBody::Done
            }
            (Origin::Outcome(_), _) => ResponseBody::Outcome { is_committed: false },
            (_, Ok(result)) => ResponseBody::Committed { result: Some(result), is_retained },
            (_, Err(failure)) => ResponseBody::Aborted { failure, is_retained },
        };
        self.finish(context, transaction, body, durability);
    }

    pub(super) fn finish(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        body: ResponseBody,
        durability: Durability,
    ) {
        self.release_reservations(context, &mut transaction);
        let is_decided = matches!(
            body,
            ResponseBody::Committed { .. }
                | ResponseBody::Aborted { .. }
                | ResponseBody::Done
                | ResponseBody::QueryResult(_)
        );
        self.release_permit(&mut transaction, is_decided);
        if self.is_message_unconsumed(context, &transaction) {
            transaction.invalidate_reads();
            return self.resume(context, transaction);
        }
        self.slow_calls.record_end(context.host, context.services, &transaction);
        let mut timing = transaction.end_timing(context, &body);
        self.abandon_job(context, &mut transaction);
        let is_overload = matches!(&body, ResponseBody::Refused(failure) if failure.code == ErrorCode::Overloaded);
        if let Some(Call {
            claim: Claim::Outcome { id: OutcomeId::Numbered { session, .. }, .. },
            acknowledged_numbers,
            ..
        }) = transaction.as_call()
            && !(acknowledged_numbers.is_empty() || is_overload)
        {
            self.acknowledge_results(context, transaction.get_root(), *session, acknowledged_numbers);
        }
        if !is_decided {
            self.undecided_calls.record_call(context.host.now.monotonic, &transaction);
        }
        self.resume_repeats(&transaction);
        if !transaction.is_in_doubt() {
            transaction
                .reads
                .cache
                .vats
                .iter()
                .for_each(|&(_, timeline)| context.host.placement.return_spare_vat(timeline));
        }
        let leader =
            context.leaders.get_mut(&transaction.get_root()).filter(|leader| leader.epoch == transaction.epoch);
        match transaction.kind {
            Kind::Call(Call { origin: Origin::Client(requester) | Origin::Outcome(requester), .. })
            | Kind::Query(Query::Client(requester)) => match durability {
                Durability::Durable => context.services.respond(requester, body),
                Durability::Proposed => {
                    leader.expect("the root's rows were just used").respond_after_commit(
                        context.services,
                        context.host,
                        requester,
                        body,
                        timing.take(),
                    );
                }
            },
            Kind::Call(Call { origin: Origin::Upgrade { requester, round }, .. }) => {
                self.finish_upgrade(context, (requester, round), transaction.invocation.arguments, body)
            }
            Kind::Call(Call { origin: Origin::Scan, .. }) | Kind::Query(Query::Scan) => {
                self.scan_results.push((transaction.id, body))
            }
            Kind::Query(Query::Subscription(execution)) => context.services.live_results.push((execution, body)),
            Kind::Call(Call { origin: Origin::Delivery, claim, .. }) => {
                if let (Some(leader), Some(source)) = (leader, claim.get_channel())
                    && let Some(next) = leader.take_next_message(context.services, context.host, source)
                {
                    self.start_delivery(context, transaction.epoch, next);
                }
            }
        }
        context.services.call_times.record_end(context.host.now.monotonic, timing);
    }

    /// Only the position in the root's rows lets a channel continue. The executor can learn of a commit before the root
    /// has applied it, and an attempt in doubt can still abort.
    fn is_message_unconsumed(&self, context: &mut Context, transaction: &Transaction) -> bool {
        let Some(Claim::Inbox { source, position, .. }) = transaction.get_claim() else {
            return false;
        };
        let leader = context.leaders.get(&transaction.get_root()).filter(|leader| leader.epoch == transaction.epoch);
        let source = ChannelId::from_position(source, position);
        leader.is_some_and(|leader| {
            leader.has_inbox(source) && leader.read_inbox_position(context.host, source) < position
        })
    }
}
