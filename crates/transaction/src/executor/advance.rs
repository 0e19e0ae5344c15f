//! One pass of a transaction: find its outcome or execute it, and act on the result.

use std::sync::Arc;

use bytes::Bytes;
use vatline_commit::Conclusion;
use vatline_model::{
    ENCODED_UNDEFINED, ErrorCode, Execution, Failure, Lane, RowAddress, TimelineId, client::ResponseBody,
};

use super::{
    JobId, Origin, Phase, Transaction, acceptors::Preference, admission::describe_unavailable, attempts::Plan,
    source::LocalSource,
};
use crate::{
    Host, Output, Transactions,
    cells::{Fetched, RowBase, RowWork, Work, Works, Workspace},
    claim::{Claim, Retention, digest_request, execute_turn},
    leader::Freshness,
    outcomes::{OutcomeId, Outcomes, Verdict},
    router::Health,
    timers::Timer,
    wire::{Refusal, Request, TaskId},
};

/// Whether an answer can leave now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Durability {
    Durable,
    /// It comes from the root's rows, which may not be committed yet.
    Proposed,
}

impl Transactions {
    /// Runs the next transaction that is ready. Returns false if there is none.
    pub(crate) fn run_transaction(&mut self, host: &mut Host) -> bool {
        let resumed = self.executor.resumed.pop_front().and_then(|id| self.executor.waiting.remove(&id));
        let Some(transaction) = resumed.or_else(|| self.executor.admitted.pop_front()) else {
            return !self.executor.resumed.is_empty();
        };
        self.advance(host, transaction);
        true
    }

    fn advance(&mut self, host: &mut Host, mut transaction: Box<Transaction>) {
        if transaction.round == 0
            && transaction.can_be_shed()
            && let Err(failure) = self.check_saturation(host, &transaction.invocation.method, transaction.started_at)
        {
            return self.refuse(host, transaction, failure);
        }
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
        if transaction.is_restarting {
            return self.restart_query(host, transaction);
        }
        if transaction.lane == Lane::Background {
            return self.start_job(host, transaction);
        }
        if let Some(destination) = self.predict_queue(host, &transaction) {
            let inputs = transaction.cache.clone();
            return self.forward(host, transaction, destination, Works::new(), inputs);
        }
        self.shared.counters.executions_total += 1;
        let Transaction { invocation, cache, .. } = &mut *transaction;
        let (execution, workspace) = if claim.is_some() {
            let choose_copy = &|address: &_, fetched: Option<_>| {
                fetched.or_else(|| self.executor.hot_hints.get_copy(host.now, address))
            };
            let mut source = LocalSource {
                leaders: &self.leaders,
                timelines: host.timelines,
                predicted_rows: None,
                fetched: cache,
                choose_copy,
                may_assume_absence: false,
            };
            execute_turn(host.engine, invocation, claim.as_ref(), &mut source)
        } else {
            execute_turn(host.engine, invocation, None, cache)
        };
        self.handle_execution(host, transaction, execution, workspace, Freshness::Current);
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
            Execution::Returned(result) => self.submit(host, transaction, workspace, Ok(result), freshness),
            Execution::MethodMissing(_) if !transaction.has_checked_deploy => {
                transaction.has_checked_deploy = true;
                self.shared.outputs.push(Output::CheckDeploy { ticket: transaction.id.0 });
                self.suspend(host, transaction, Phase::CheckingDeploy);
            }
            Execution::Failed(failure) | Execution::MethodMissing(failure) => {
                self.submit(host, transaction, workspace, Err(failure), freshness);
            }
            Execution::Incomplete => {
                if let Err(failure) = self.enter_window(host, &mut transaction, |hot| workspace.has_seen(hot)) {
                    return self.refuse(host, transaction, failure);
                }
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
        transaction: Box<Transaction>,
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
            let inputs =
                if leader.contention.has_hot_rows(host.now) { workspace.copy_inputs() } else { Fetched::default() };
            let work = workspace.into_work(freshness == Freshness::Unknown);
            return match leader.check_work(&self.shared, host, &work, transaction.priority, freshness) {
                Ok(()) => {
                    leader.commit_directly(&mut self.shared, host, &work);
                    self.shared.counters.single_timeline_commits_total += u64::from(verdict.is_ok());
                    self.answer_with_verdict(host, transaction, verdict, Durability::Proposed);
                }
                Err(refusal) => {
                    let works = [(root, Arc::new(work))].into();
                    match self.find_queue(host, &transaction, &works) {
                        Some(destination) => self.forward(host, transaction, destination, works, inputs),
                        None => self.retry(host, transaction, &works, vec![(root, refusal)]),
                    }
                }
            };
        }
        let inputs = workspace.copy_inputs();
        let works = workspace.into_works();
        let mut participant_health = works.keys().map(|&timeline| (timeline, self.shared.router.get_health(timeline)));
        if let Some((timeline, _)) = participant_health.find(|(_, health)| *health != Health::Healthy) {
            return self.wait_for_timeline(host, transaction, timeline);
        }
        match self.find_queue(host, &transaction, &works) {
            Some(destination)
                if destination.is_reserving
                    && works.keys().any(|timeline| !transaction.reserved.contains(timeline)) =>
            {
                self.reserve(host, transaction, &works)
            }
            Some(destination) => self.forward(host, transaction, destination, works, inputs),
            None => {
                match self.start_attempt(
                    host,
                    transaction.id,
                    Plan::Independent(Preference::Prefer(root)),
                    transaction.priority,
                    &works,
                ) {
                    Ok(_) => {
                        self.shared.counters.attempts_total += 1;
                        self.suspend(host, transaction, Phase::Committing { verdict, works });
                    }
                    Err(refusals) => self.retry(host, transaction, &works, refusals),
                }
            }
        }
    }

    pub(super) fn conclude_transaction(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        conclusion: Conclusion,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        let (verdict, works) = match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Committing { verdict, works } => (verdict, works),
            Phase::Linking(linking) => return self.conclude_linking(host, transaction, *linking, conclusion, refusals),
            phase => unreachable!("the owner of an attempt has phase={phase:?}"),
        };
        match conclusion {
            Conclusion::Committed(_) => {
                self.shared.counters.cross_timeline_commits_total += u64::from(verdict.is_ok());

                transaction.cache.vats.retain(|(_, timeline)| !works.contains_key(timeline));
                self.answer_with_verdict(host, transaction, verdict, Durability::Durable);
            }
            Conclusion::Aborted => self.retry(host, transaction, &works, refusals),
            Conclusion::Unknown => self.restart_in_doubt(host, transaction),
        }
    }

    /// Starts over after an attempt whose decision only the root's log can tell.
    pub(super) fn restart_in_doubt(&mut self, host: &mut Host, mut transaction: Box<Transaction>) {
        transaction.is_in_doubt = true;
        transaction.invalidate_cache();
        self.release_reservations(host, &mut transaction);
        self.resume(host, transaction);
    }

    /// Starts over after a conflict, with a reservation on what the last execution used.
    pub(super) fn retry(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        works: &Works,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        for (timeline, refusal) in refusals {
            match refusal {
                Refusal::Conflict(rows) => {
                    // Without an exact lock, an addition that escrow refuses would get its reservation at once, and spin.
                    let is_batched = transaction.can_join_batch();
                    let addresses = rows
                        .into_iter()
                        .filter(|(_, is_hot)| !(*is_hot && is_batched))
                        .map(|(key, _)| RowAddress { timeline, key });
                    transaction.exact_rows.extend(addresses);
                }
                Refusal::MemberClosed => {}
                // It runs again on the new code, or on the old if the deploy is refused.
                Refusal::ClassRetired => {
                    host.placement.request_refresh();
                    transaction.invalidate_cache();
                    self.release_reservations(host, &mut transaction);
                    return self.suspend(host, transaction, Phase::Sleeping);
                }
                Refusal::OutboxFull { destination } => {
                    let failure = self.describe_overload(&format!(
                        "the outbox of timeline {timeline} for timeline {destination} is full"
                    ));
                    return self.refuse(host, transaction, failure);
                }
            }
        }
        self.reserve(host, transaction, works);
    }

    /// Handles a transaction that needs a timeline that is not healthy.
    pub(super) fn wait_for_timeline(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        timeline: TimelineId,
    ) {
        self.release_reservations(host, &mut transaction);
        let vat_count = transaction.cache.vats.len();
        transaction.cache.vats.retain(|(_, vat)| *vat != timeline);
        if transaction.cache.vats.len() < vat_count {
            return self.resume(host, transaction);
        }
        if self.shared.probe_timeline(host, timeline) == Health::Unavailable {
            return self.fail(host, transaction, describe_unavailable(timeline));
        }
        self.suspend(host, transaction, Phase::Sleeping);
    }

    /// Aborts the transaction for a cause outside its code. A message is not consumed by one, and waits instead.
    pub(super) fn fail(&mut self, host: &mut Host, mut transaction: Box<Transaction>, failure: Failure) {
        transaction.invalidate_cache();
        self.release_reservations(host, &mut transaction);
        if matches!(transaction.origin, Origin::Delivery { .. }) && failure.code == ErrorCode::TimelineUnavailable {
            return self.suspend(host, transaction, Phase::Sleeping);
        }
        let is_locked = |claim: Claim| {
            self.leaders.get(&transaction.get_root()).is_some_and(|leader| leader.is_prepared(&claim.get_key()))
        };
        if transaction.get_claim().is_some_and(is_locked) {
            // The id belongs to an attempt in doubt, so it cannot be aborted either.
            return self.finish(host, transaction, ResponseBody::Interrupted { leader: None }, Durability::Durable);
        }
        transaction.forced_failure = Some(failure);
        self.resume(host, transaction);
    }

    /// Ends the transaction without an outcome, so that its id can be used again.
    pub(super) fn refuse(&mut self, host: &mut Host, mut transaction: Box<Transaction>, failure: Failure) {
        if matches!(transaction.origin, Origin::Delivery { .. }) {
            transaction.invalidate_cache();
            self.release_reservations(host, &mut transaction);
            return self.suspend(host, transaction, Phase::Sleeping);
        }
        let body = if transaction.is_in_doubt {
            ResponseBody::Interrupted { leader: None }
        } else {
            ResponseBody::Refused(failure)
        };
        self.finish(host, transaction, body, Durability::Durable);
    }

    fn interrupt(&mut self, host: &mut Host, transaction: Box<Transaction>) {
        let leader = self.find_other_leader(host, transaction.get_root());
        let body = if transaction.is_in_doubt {
            ResponseBody::Interrupted { leader }
        } else {
            ResponseBody::NotLeader { leader }
        };
        self.finish(host, transaction, body, Durability::Durable);
    }

    /// Answers with the verdict that this transaction has just recorded.
    pub(super) fn answer_with_verdict(
        &mut self,
        host: &mut Host,
        transaction: Box<Transaction>,
        verdict: Verdict,
        durability: Durability,
    ) {
        let counters = &mut self.shared.counters;
        let is_retained = transaction.get_claim().is_some_and(|claim| claim.needs_acknowledgement(&verdict));
        counters.aborts_total += u64::from(verdict.is_err());
        let body = match (&transaction.origin, verdict) {
            (Origin::Delivery { .. }, verdict) => {
                counters.messages_delivered_total += 1;
                counters.dead_letters_total += u64::from(verdict.is_err());
                ResponseBody::Done
            }
            (Origin::Outcome { .. }, _) => ResponseBody::Outcome { is_committed: false },
            (_, Ok(result)) => ResponseBody::Committed { result: Some(result), is_retained },
            (_, Err(failure)) => ResponseBody::Aborted { failure, is_retained },
        };
        self.finish(host, transaction, body, durability);
    }

    pub(super) fn finish(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        body: ResponseBody,
        durability: Durability,
    ) {
        self.release_reservations(host, &mut transaction);
        self.abandon_job(&mut transaction);
        self.executor.resume_repeats(&transaction);
        self.executor.backlog.remove_call(&transaction);
        if let Some(hot) = &transaction.window {
            self.executor.windows.record_finish(host, hot);
        }
        self.executor.argument_bytes -= transaction.invocation.arguments.len();
        if !transaction.is_in_doubt {
            transaction.cache.vats.iter().for_each(|&(_, timeline)| host.placement.return_spare_vat(timeline));
        }
        let leader = self.leaders.get_mut(&transaction.get_root()).filter(|leader| leader.epoch == transaction.epoch);
        match transaction.origin {
            Origin::Call { requester, .. } | Origin::Outcome { requester, .. } | Origin::Query { requester, .. } => {
                match durability {
                    Durability::Durable => self.shared.respond(requester, body),
                    Durability::Proposed => {
                        leader.expect("the root's rows were just used").respond_after_commit(
                            &mut self.shared,
                            host,
                            requester,
                            body,
                        );
                    }
                }
            }
            Origin::Delivery { claim } => {
                let (Some(leader), Claim::Inbox { source, .. }) = (leader, claim) else { return };
                if let Some(next) = leader.take_next_message(&mut self.shared, host, source) {
                    self.start_delivery(host, transaction.epoch, next);
                }
            }
        }
    }

    fn release_reservations(&mut self, host: &mut Host, transaction: &mut Transaction) {
        for timeline in transaction.reserved.drain(..) {
            self.shared.send_request(host, timeline, Request::Release(transaction.priority), false);
        }
    }

    /// Tells a job that waits for rows that none will come.
    pub(super) fn abandon_job(&mut self, transaction: &mut Transaction) {
        if let Some(job) = transaction.job.as_mut().filter(|job| job.is_waiting) {
            job.is_waiting = false;
            self.shared.outputs.push(Output::ResumeJob { job: JobId(transaction.id), fetched: None });
        }
    }

    pub(super) fn suspend(&mut self, host: &Host, mut transaction: Box<Transaction>, phase: Phase) {
        if !matches!(phase, Phase::Fetching(_)) {
            self.abandon_job(&mut transaction);
        }
        // A transaction with a job continues only when the job has ended.
        let is_blocked_by_job = transaction.job.is_some() && matches!(phase, Phase::Ready | Phase::Sleeping);
        transaction.phase = if is_blocked_by_job { Phase::InBackground } else { phase };
        match transaction.phase {
            Phase::Ready => self.executor.resumed.push_back(transaction.id),
            Phase::Committing { .. } | Phase::Linking(_) | Phase::InBackground | Phase::Repeating => {}
            _ if transaction.has_timer => {}
            _ => {
                transaction.has_timer = true;
                self.shared.schedule(host.now, self.shared.settings.probe_delay / 2, Timer::Task(transaction.id));
            }
        }
        self.executor.register_original(&mut transaction);
        self.executor.waiting.insert(transaction.id, transaction);
    }

    pub(super) fn resume(&mut self, host: &Host, transaction: Box<Transaction>) {
        self.suspend(host, transaction, Phase::Ready);
    }

    /// Continues a transaction after [`Output::CheckDeploy`].
    pub fn handle_deploy_check(&mut self, ticket: u64) {
        let transaction = self.executor.waiting.get_mut(&TaskId(ticket));
        if let Some(transaction) = transaction.filter(|transaction| matches!(transaction.phase, Phase::CheckingDeploy))
        {
            transaction.phase = Phase::Ready;
            self.executor.resumed.push_back(transaction.id);
        }
    }

    pub(crate) fn handle_task_timer(&mut self, host: &mut Host, id: TaskId) {
        let Some(mut transaction) = self.executor.waiting.remove(&id) else { return self.poll_queue(host, id) };
        transaction.has_timer = false;
        if matches!(
            transaction.phase,
            Phase::Ready | Phase::Committing { .. } | Phase::Linking(_) | Phase::InBackground
        ) {
            self.executor.waiting.insert(id, transaction);
            return;
        }
        if let Origin::Query { snapshot, .. } = &transaction.origin
            && host.now.monotonic > snapshot.deadline
        {
            let failure = Failure::new(ErrorCode::Timeout, "the query did not finish within its timeout");
            return self.refuse(host, transaction, failure);
        }
        match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Sleeping => self.resume(host, transaction),
            Phase::Fetching(round) => self.poll_fetches(host, transaction, round),
            phase @ Phase::Forwarded { .. } => self.poll_forwarded(host, transaction, phase),
            phase => self.suspend(host, transaction, phase),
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
    if first_request.is_some_and(|digest| digest != digest_request(&transaction.invocation)) {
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
