//! One pass of a transaction: find its outcome or execute it, and act on the result.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::{ENCODED_UNDEFINED, ErrorCode, Execution, Failure, Lane, client::ResponseBody};

use super::{Guessing, Phase, Transaction, answers::Durability, source::LocalSource};
use crate::{
    Host, Output, Transactions,
    cells::{RowBase, RowWork, Work, Workspace},
    claim::{Claim, Retention, execute_turn, is_same_request},
    leader::Freshness,
    outcomes::{OutcomeId, Outcomes, Verdict},
    router::Health,
    wire::Refusal,
};

impl Transactions {
    pub(super) fn advance(&mut self, host: &mut Host, mut transaction: Box<Transaction>) {
        let root = transaction.get_root();
        let claim = transaction.get_claim();
        if let Some(claim) = &claim {
            let Some(leader) = self.leaders.get(&root).filter(|leader| leader.epoch == transaction.epoch) else {
                return self.interrupt(host, transaction);
            };
            let answer = match *claim {
                Claim::Outcome { id, retention } => {
                    read_recorded_answer(leader.open_outcomes(host), &transaction, id, retention)
                }
                Claim::Inbox { source, position, .. } => {
                    (leader.read_inbox_position(host, source) >= position).then_some(ResponseBody::Done)
                }
            };
            if let Some(body) = answer {
                return self.finish(host, transaction, body, Durability::Proposed);
            }
            if let Some(original) = self.executor.find_original(&transaction) {
                original.repeats.push(transaction.id);
                return self.suspend(host, transaction, Phase::Repeating);
            }
            let key = claim.get_key();
            if leader.is_prepared(&key) {
                // Another attempt of this transaction is undecided.
                transaction.is_in_doubt = true;
                let rows = vec![(key, RowWork { base: RowBase::Cleared, ..RowWork::default() })];
                return self.reserve(host, transaction, &[(root, Arc::new(Work { rows, ..Work::default() }))].into());
            }
        }
        if let Some(failure) = transaction.forced_failure.clone() {
            return self.submit(host, transaction, Workspace::default(), Err(failure), Freshness::Current);
        }
        if let Err(failure) = transaction.check_deadline(host) {
            return self.refuse(host, transaction, failure);
        }
        if transaction.is_restarting {
            return self.refresh_snapshot(host, transaction);
        }
        if transaction.lane == Lane::Background {
            return self.start_job(host, transaction);
        }
        let Transaction { invocation, cache, sequenced_rows, guessing, .. } = &mut *transaction;
        let freshness = if sequenced_rows.is_empty() { Freshness::Current } else { Freshness::Unknown };
        let (execution, workspace) = if claim.is_some() {
            self.shared.counters.executions_total += 1;
            let mut source = LocalSource {
                leaders: &self.leaders,
                timelines: host.timelines,
                sequenced_rows,
                fetched: cache,
                read_bytes: 0,
                hot_hints: &self.executor.hot_hints,
                now: host.now,
                guesses: (*guessing == Guessing::Allowed).then_some((&self.executor.guesses, &invocation.method)),
            };
            execute_turn(host.engine, invocation, claim.as_ref(), &mut source)
        } else {
            self.execute_query(host, &mut transaction)
        };
        if !workspace.guessed_objects.is_empty() {
            if !self.is_guess_usable(host, &execution, &workspace) {
                self.executor.guesses.record_failure(&transaction.invocation.method);
                transaction.guessing = Guessing::Ended;
                return self.advance(host, transaction);
            }
            transaction.guessing = Guessing::Used;
        } else if !workspace.remote_objects.is_empty() && execution != Execution::Incomplete {
            self.executor.guesses.record_fetches(&transaction.invocation.method, &workspace, &transaction.cache);
        }
        self.handle_execution(host, transaction, execution, workspace, freshness);
    }

    /// No failure may follow from a guess, not even that of a timeline to which it has led.
    fn is_guess_usable(&self, host: &Host, execution: &Execution, workspace: &Workspace) -> bool {
        let is_healthy = |&timeline: &_| self.shared.router.get_health(timeline) == Health::Healthy;
        let is_streamed =
            || workspace.iter_row_works().any(|(address, row)| self.find_row_stream(host, address, row).is_some());
        matches!(execution, Execution::Returned(_))
            && self.executor.guesses.requires_stream(workspace).is_some_and(|is_required| !is_required || is_streamed())
            && workspace.list_timelines().iter().all(is_healthy)
    }

    pub(super) fn handle_execution(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        execution: Execution,
        workspace: Workspace,
        freshness: Freshness,
    ) {
        match execution {
            Execution::Returned(result) => {
                let (memory, written_bytes) = (&self.shared.settings.memory, workspace.get_written_byte_count());
                let is_running = |task: &_| self.executor.waiting.contains_key(task);
                if !self.shared.large_commits.admit_commit(memory, transaction.id, written_bytes, is_running) {
                    return self.refuse(host, transaction, memory.describe_shortage());
                }
                self.submit(host, transaction, workspace, Ok(result), freshness);
            }
            Execution::MethodMissing(_) if !transaction.has_checked_deploy => {
                transaction.has_checked_deploy = true;
                self.shared.outputs.push(Output::CheckDeploy { ticket: transaction.id.0 });
                self.suspend(host, transaction, Phase::CheckingDeploy);
            }
            Execution::Failed(failure) | Execution::MethodMissing(failure) => {
                self.submit(host, transaction, workspace, Err(failure), freshness);
            }
            Execution::Incomplete => {
                transaction.incomplete_count += 1;
                // Repeating the execution after each round costs the square of the number of rounds.
                if transaction.incomplete_count > self.shared.settings.max_inline_rounds {
                    transaction.lane = Lane::Background;
                }
                self.fetch(host, transaction, workspace.needs);
            }
            Execution::DeployMissing(_) => {
                host.placement.request_refresh();
                self.suspend(host, transaction, Phase::Sleeping);
            }
            Execution::UpgradesRequired(arguments) => self.commit_upgrades(host, transaction, arguments),
            Execution::OverBudget => {
                transaction.lane = Lane::Background;
                self.resume(host, transaction);
            }
        }
    }

    /// Commits the result of a complete execution.
    fn submit(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        mut workspace: Workspace,
        verdict: Verdict,
        freshness: Freshness,
    ) {
        let Some(claim) = transaction.get_claim() else {
            self.shared.counters.queries_total += 1;
            let body = match verdict {
                Ok(result) => ResponseBody::QueryResult(result),
                Err(failure) if failure.code == ErrorCode::TimelineUnavailable => ResponseBody::Refused(failure),
                Err(failure) => ResponseBody::Aborted { failure, is_retained: false },
            };
            return self.finish(host, transaction, body, Durability::Durable);
        };
        let root = transaction.get_root();
        claim.record_verdict(&mut workspace, &transaction.invocation, &verdict);
        let Some(leader) = self.leaders.get_mut(&root).filter(|leader| leader.epoch == transaction.epoch) else {
            return self.interrupt(host, transaction);
        };
        if workspace.is_confined_to(root) {
            let work = workspace.into_work(freshness == Freshness::Unknown);
            return match leader.check_work(&mut self.shared, host, &work, transaction.priority, freshness) {
                Ok(()) => {
                    leader.commit_directly(&mut self.shared, host, &work);
                    self.shared.counters.single_timeline_commits_total += u64::from(verdict.is_ok());
                    self.answer_with_verdict(host, transaction, verdict, Durability::Proposed);
                }
                Err(refusal) => {
                    let works = [(root, Arc::new(work))].into();
                    match self
                        .find_stream(host, &transaction, &works)
                        .filter(|_| matches!(refusal, Refusal::Conflict(_)))
                    {
                        Some(destination) => self.join_stream(host, transaction, destination, works, Vec::new()),
                        None => {
                            // A reservation that shares the locks of a stream would be granted at once, and the retry would spin.
                            transaction.last_submission = None;
                            self.retry(host, transaction, &works, vec![(root, refusal)])
                        }
                    }
                }
            };
        }
        let inputs = workspace.list_inputs();
        let works = workspace.into_works();
        let mut participant_health = works.keys().map(|&timeline| (timeline, self.shared.router.get_health(timeline)));
        if let Some((timeline, _)) = participant_health.find(|(_, health)| *health != Health::Healthy) {
            return self.wait_for_timeline(host, transaction, timeline);
        }
        match self.find_stream(host, &transaction, &works) {
            Some(destination) => self.join_stream(host, transaction, destination, works, inputs),
            None => {
                transaction.last_submission = None;
                match self.start_attempt(host, transaction.id, root, transaction.priority, &works) {
                    Ok(_) => {
                        self.shared.counters.attempts_total += 1;
                        self.suspend(host, transaction, Phase::Committing { verdict, works });
                    }
                    Err(refusals) => self.retry(host, transaction, &works, refusals),
                }
            }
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
            let is_undefined = is_acknowledging && !outcomes.may_have_expired(&id);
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
