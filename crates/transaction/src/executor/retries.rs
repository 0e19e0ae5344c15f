//! How a transaction starts over: after a conflict, an attempt in doubt, or a failed timeline.

use vatline_commit::Conclusion;
use vatline_model::{Lane, RowAddress, TimelineId, drop_in_background};

use super::{Executor, Phase, Transaction, answers::Durability, requests::describe_unavailable};
use crate::{
    admission::PROGRESS_INTERVAL,
    cells::{Footprints, get_channel_lock_key},
    context::Context,
    outcomes::Verdict,
    router::Health,
    stream::Prediction,
    wire::Refusal,
};

impl Executor {
    pub(super) fn conclude_transaction(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        conclusion: Conclusion,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        let (verdict, footprints) = match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Committing { verdict, footprints } => (verdict, footprints),

            phase => unreachable!("the owner of an attempt has phase={:?}", std::mem::discriminant(&phase)),
        };
        let lane = transaction.lane;
        match conclusion {
            Conclusion::Committed(_) => {
                let counters = &mut context.services.counters;
                counters.single_timeline_commits_total += u64::from(verdict.is_ok() && footprints.len() == 1);
                counters.cross_timeline_commits_total += u64::from(verdict.is_ok() && footprints.len() > 1);
                transaction.reads.cache.remove_claimed_vats(&footprints);
                self.answer_with_verdict(context, transaction, verdict, Durability::Durable);
            }
            Conclusion::Aborted => self.retry_commit(context, transaction, verdict, &footprints, refusals),
            Conclusion::Unknown => self.restart_in_doubt(context, transaction),
        }
        if lane == Lane::Background {
            drop_in_background(footprints);
        }
    }

    /// Starts over after an attempt whose decision only the root's log can tell.
    pub(super) fn restart_in_doubt(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        transaction.expect_call().is_in_doubt = true;
        transaction.invalidate_reads();
        self.release_reservations(context, &mut transaction);
        self.resume(context, transaction);
    }

    /// Like [`Self::retry`], but a long execution that was refused only for the locks of channels is not repeated.
    ///
    /// It has read nothing of them, and the next attempt validates its reads. So it holds its channels only while it commits.
    pub(super) fn retry_commit(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        verdict: Verdict,
        footprints: &Footprints,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        let is_channel_conflict = |(_, refusal): &(TimelineId, Refusal)| matches!(refusal, Refusal::Conflict(rows) if rows.len() == 1 && rows[0].0 == get_channel_lock_key());
        if transaction.lane == Lane::Background && !refusals.is_empty() && refusals.iter().all(is_channel_conflict) {
            transaction.expect_call().pending_commit = Some(Box::new((verdict, footprints.clone())));
        }
        self.retry(context, transaction, footprints, refusals);
    }

    /// Starts over after a conflict, with a reservation on what the last execution used.
    pub(super) fn retry(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        footprints: &Footprints,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        if transaction.reads.guessing == super::Guessing::Used {
            self.guesses.record_failure(&transaction.invocation.method);
        }
        let find_stream = |(_, refusal): &(TimelineId, Refusal)| match refusal {
            Refusal::StreamConflict(stream, _) => Some(stream.clone()),
            _ => None,
        };
        // Outside that stream, the reservations of a wide call would block the stream's calls, and each of those further ones.
        if let Some(stream) = refusals.iter().find_map(find_stream).filter(|_| transaction.can_join_stream()) {
            transaction.expect_call().stream_history.blocking_stream = Some(stream);
            let destination = self.find_stream(context, &transaction, footprints).expect("it has a blocking stream");
            return self.join_stream(context, transaction, destination, footprints.clone(), Vec::new());
        }
        for (timeline, refusal) in refusals {
            match refusal {
                Refusal::Conflict(rows) | Refusal::StreamConflict(_, rows) => {
                    // Without an exact lock, an addition that escrow refuses would get its reservation at once, and spin.
                    let is_streamed = transaction.can_join_stream();
                    let addresses = rows
                        .into_iter()
                        .filter(|(_, is_hot)| !(*is_hot && is_streamed))
                        .map(|(key, _)| RowAddress { timeline, key });
                    transaction.reservations.add_exact_rows(addresses);
                }
                Refusal::TooLarge => transaction.expect_call().stream_history.exclude_call(),
                // The sequencer does not know which upgrades have failed, and would require them again.
                Refusal::Uncovered(_) | Refusal::Predicted(_)
                    if !transaction.reads.cache.failed_upgrades.is_empty() =>
                {
                    transaction.expect_call().stream_history.exclude_call()
                }
                Refusal::Uncovered(rows) if transaction.can_join_stream() => {
                    let prediction = Prediction { rows, ..Prediction::default() };
                    return self.predict_again(context, transaction, footprints, timeline, prediction);
                }
                Refusal::Predicted(prediction) if transaction.can_join_stream() => {
                    return self.predict_again(context, transaction, footprints, timeline, *prediction);
                }
                Refusal::Uncovered(_) | Refusal::Predicted(_) => {}
                // After `ClassRetired` it runs again on the new code, or on the old if the deploy is refused.
                Refusal::ClassRetired | Refusal::Unready => {
                    context.host.placement.request_refresh();
                    transaction.invalidate_reads();
                    self.release_reservations(context, &mut transaction);
                    return self.suspend(context, transaction, Phase::Sleeping);
                }
                Refusal::OutboxFull { destination } => {
                    let failure = context.describe_overload(&format!(
                        "the handlers in timeline {destination} are behind with the messages of timeline {timeline}"
                    ));
                    return self.refuse(context, transaction, failure.with_retry_delay(PROGRESS_INTERVAL));
                }
            }
        }
        self.reserve(context, transaction, footprints);
    }

    /// Handles a transaction that needs a timeline that is not healthy.
    pub(super) fn wait_for_timeline(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        timeline: TimelineId,
    ) {
        self.release_reservations(context, &mut transaction);
        let vat_count = transaction.reads.cache.vats.len();
        transaction.reads.cache.vats.retain(|(_, vat)| *vat != timeline);
        if transaction.reads.cache.vats.len() < vat_count {
            return self.resume(context, transaction);
        }
        if context.services.router.probe_timeline(context.host, timeline) == Health::Unavailable
            || transaction.must_defer_for(context, timeline)
        {
            return self.fail(context, transaction, describe_unavailable(timeline));
        }
        self.suspend(context, transaction, Phase::Sleeping);
    }
}
