//! One step of a transaction: find its outcome or execute it, and act on the result.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::{
    ClusterVersion, ENCODED_UNDEFINED, ErrorCode, Execution, Failure, InvocationKind, Lane, Row, RowAddress,
    client::ResponseBody,
};

use super::{Executor, Guessing, Origin, Phase, Transaction, answers::Durability, reads::Reads, source::LocalSource};
use crate::{
    Output,
    cells::{Footprint, Footprints, Needs, RowBase, RowFootprint, Workspace},
    channel::ChannelId,
    claim::{Claim, Retention, execute_turn, is_same_request},
    context::Context,
    leader::Freshness,
    outcomes::{OutcomeId, Outcomes, Verdict},
    router::Health,
    wire::Refusal,
};

impl Executor {
    pub(super) fn advance(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        if context.host.timelines.is_store_cold() && transaction.probe_claim(context) {
            return self.wait_for_rows(context, transaction);
        }
        let root = transaction.get_root();
        let claim = transaction.get_claim();
        if let Some(claim) = &claim {
            let Some(leader) = context.leaders.get(&root).filter(|leader| leader.epoch == transaction.epoch) else {
                return self.interrupt(context, transaction);
            };
            let answer = match *claim {
                Claim::Outcome { id, retention } => {
                    let version = context.host.placement.get_cluster_version();
                    read_recorded_answer(leader.open_outcomes(context.host), &transaction, id, retention, version)
                }
                Claim::Inbox { source, position, .. } => {
                    let source = ChannelId::from_position(source, position);
                    (leader.read_inbox_position(context.host, source) >= position).then_some(ResponseBody::Done)
                }
            };
            if let Some(body) = answer {
                return self.finish(context, transaction, body, Durability::Proposed);
            }
            if self.find_original(&transaction).is_some() {
                return self.queue_repeat(context, transaction);
            }
            let key = claim.get_key();
            if leader.is_prepared(&key) {
                // Another attempt of this transaction is undecided.
                transaction.expect_call().is_in_doubt = true;
                let rows = vec![(key, RowFootprint { base: RowBase::Cleared, ..RowFootprint::default() })];
                return self.reserve(
                    context,
                    transaction,
                    &[(root, Arc::new(Footprint { rows, ..Footprint::default() }))].into(),
                );
            }
        }
        if transaction.has_replaced_token(&context.services.token_keys) {
            return self.interrupt(context, transaction);
        }
        let Some(mut transaction) = self.continue_ordering(context, transaction) else { return };
        if !transaction.reads.listed_upgrades.is_empty() && transaction.forced_failure.take().is_some() {
            let arguments = std::mem::take(&mut transaction.reads.listed_upgrades);
            return self.commit_upgrades(context, transaction, &Workspace::default(), arguments);
        }
        if let Some(failure) = transaction.forced_failure.clone() {
            // Only an exceeded limit is the verdict of an execution, and that one has read a snapshot.
            if failure.code != ErrorCode::LimitExceeded {
                transaction.console_lines.clear();
            }
            return self.submit(context, transaction, Workspace::default(), Err(failure), Freshness::Current);
        }
        if let Err(failure) = transaction.check_deadline(context.host) {
            return self.refuse(context, transaction, failure);
        }
        if transaction.is_execution_outdated(context.host) {
            transaction.discard_results();
        }
        // A query hears from a majority before it answers, but the entry of a call cannot be withdrawn.
        let may_follow_deploy =
            claim.is_some() && !context.host.timelines.has_deploy_lease(root, transaction.started_at);
        if (may_follow_deploy || !context.host.has_required_deploy())
            && transaction.invocation.kind != InvocationKind::DryRun
        {
            return self.suspend(context, transaction, Phase::Sleeping);
        }
        if let Some(commit) = transaction.as_call_mut().and_then(|call| call.pending_commit.take()) {
            let (verdict, footprints) = *commit;
            return self.submit_footprints(context, transaction, verdict, footprints, Vec::new());
        }
        if transaction.reads.is_inconsistent() {
            return self.refresh_snapshot(context, transaction);
        }
        transaction.begin_execution(context.host);
        // The commit timestamp bounds the recorded time, also on a node whose own clock is behind.
        let wall = context.host.timelines.get_wall_time(context.host.now);
        context.services.clock.follow_wall_time(vatline_model::Now { wall, ..context.host.now });
        if transaction.lane == Lane::Background {
            return self.start_job(context, transaction);
        }
        let Transaction { invocation, reads: Reads { cache, pinned_rows, guessing, snapshot_read, loads, .. }, .. } =
            &mut *transaction;
        let freshness =
            if pinned_rows.is_empty() && snapshot_read.is_none() { Freshness::Current } else { Freshness::Unknown };
        let mut sequencer = None;
        let busy_time = context.host.engine.get_busy_time();
        let (mut execution, mut workspace) = if snapshot_read.is_none() {
            context.services.counters.executions_total += 1;
            let root_object = context.host.placement.get_root_object();
            let mut source = LocalSource {
                leaders: &*context.leaders,
                timelines: context.host.timelines,
                placement: context.host.placement,
                pinned_rows,
                fetched: cache,
                loads,
                read_bytes: 0,
                hot_hints: &self.hot_hints,
                sequencer: &mut sequencer,
                now: context.host.now,
                guesses: (*guessing == Guessing::Allowed).then_some((&self.guesses, &invocation.method)),
            };
            execute_turn(context.host.engine, invocation, claim.as_ref(), root_object, &mut source)
        } else {
            self.execute_query(context, &mut transaction)
        };
        transaction
            .phase_timer
            .record_execution(context.host.now.monotonic, context.host.engine.get_busy_time() - busy_time);
        if transaction.probe_execution(context, &execution, &workspace) {
            return self.wait_for_rows(context, transaction);
        }
        if !workspace.guessed_objects.is_empty() {
            let can_fetch = transaction.reads.incomplete_count == 0 && transaction.reads.is_prefetching;
            let missing = self.check_guesses(context, &execution, &workspace);
            let Some(missing) = missing.filter(|missing| missing.is_empty() || can_fetch) else {
                self.guesses.record_failure(&transaction.invocation.method);
                transaction.reads.guessing = Guessing::Ended;
                return self.advance(context, transaction);
            };
            if missing.is_empty() {
                transaction.reads.guessing = Guessing::Used;
            } else {
                workspace.needs = Needs::default();
                workspace.needs.rows.extend(missing.into_iter().map(|address| (address, false)));
                execution = Execution::Incomplete;
            }
        } else if !workspace.remote_objects.is_empty() && execution != Execution::Incomplete {
            self.guesses.record_fetches(&transaction.invocation.method, &workspace, &transaction.reads.cache);
        }
        if execution == Execution::Incomplete && claim.is_some() && transaction.can_join_stream() {
            self.pin_hot_rows(context, &mut transaction, &workspace);
        }
        // A call that its stream would refuse must not cost a round of fetches first.
        if let Some(sequencer) = sequencer.filter(|_| execution == Execution::Incomplete)
            && self.hot_hints.is_method_streamed(context.host.now, &transaction.invocation.method)
            && transaction.can_join_stream()
        {
            let Some(admitted) = self.acquire_leaders(context, transaction, [sequencer].into_iter()) else { return };
            transaction = admitted;
        }
        self.handle_execution(context, transaction, execution, workspace, freshness);
    }

    /// Returns the guessed objects that must be fetched, or `None` if the execution is of no use.
    ///
    /// No failure may follow from a guess, not even that of a timeline to which it has led.
    fn check_guesses(
        &self,
        context: &mut Context,
        execution: &Execution,
        workspace: &Workspace,
    ) -> Option<Vec<RowAddress>> {
        let is_healthy =
            |&timeline: &_| context.services.router.check_health(context.host, timeline) == Health::Healthy;
        let is_complete = matches!(execution, Execution::Returned(_));
        (is_complete && workspace.list_timelines().iter().all(is_healthy)).then_some(())?;
        let is_streamed = || {
            workspace.iter_row_footprints().any(|(address, row)| self.find_row_stream(context, address, row).is_some())
        };
        let uncertain = self.guesses.list_uncertain_objects(workspace)?;
        Some(if uncertain.is_empty() || is_streamed() { Vec::new() } else { uncertain })
    }

    pub(super) fn handle_execution(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        execution: Execution,
        mut workspace: Workspace,
        freshness: Freshness,
    ) {
        transaction.set_console_lines(context.services, std::mem::take(&mut workspace.console_lines));
        match execution {
            Execution::Returned(result) => {
                transaction.record_live_reads(&workspace);
                let (root, written_bytes) = (transaction.get_root(), workspace.get_written_byte_count());
                if std::mem::take(&mut transaction.admission.is_on_log_reserve)
                    && transaction.lane == Lane::Inline
                    && context.host.timelines.is_log_backlogged(root)
                    && !self.log_reserve.take_bytes(root, written_bytes)
                {
                    // The background lane waits for the end of the backlog.
                    return self.handle_execution(context, transaction, Execution::OverBudget, workspace, freshness);
                }
                let commit_bytes = written_bytes + workspace.get_key_byte_count();
                if let Err(failure) = self.admit_commit(context, &mut transaction, commit_bytes) {
                    return self.refuse(context, transaction, failure);
                }
                self.submit(context, transaction, workspace, Ok(result), freshness);
            }
            Execution::MethodMissing(_) if !transaction.has_checked_deploy => {
                transaction.has_checked_deploy = true;
                context.services.outputs.push(Output::CheckDeploy { ticket: transaction.id.0 });
                self.suspend(context, transaction, Phase::CheckingDeploy);
            }
            Execution::Failed(failure) if workspace.has_lost_reads => self.fail(context, transaction, failure),
            Execution::Failed(failure) | Execution::MethodMissing(failure) => {
                self.submit(context, transaction, workspace, Err(failure), freshness);
            }
            Execution::Incomplete => {
                if let Some(timeline) = transaction.find_suspected_timeline(context, &workspace.needs) {
                    return self.suspend(context, transaction, Phase::AwaitingTimeline(timeline));
                }
                let Some(mut transaction) = self.acquire_fetches(context, transaction, &mut workspace) else { return };
                transaction.reads.incomplete_count += 1;
                // Repeating the execution after each round costs the square of the number of rounds.
                if transaction.reads.incomplete_count > context.services.settings.max_inline_rounds {
                    transaction.lane = Lane::Background;
                }
                self.fetch(context, transaction, workspace.needs);
            }
            Execution::DeployMissing(_) => {
                context.host.placement.request_refresh();
                self.suspend(context, transaction, Phase::Sleeping);
            }
            Execution::UpgradesRequired(arguments) => self.require_upgrades(context, transaction, workspace, arguments),
            Execution::OverBudget => {
                // Repeats of large calls would otherwise use the reserve up without writing anything.
                if std::mem::take(&mut transaction.admission.is_on_log_reserve) {
                    self.log_reserve.return_bytes(transaction.get_root(), transaction.get_min_log_bytes());
                }
                transaction.lane = Lane::Background;
                self.resume(context, transaction);
            }
        }
    }

    pub(super) fn admit_commit(
        &mut self,
        context: &Context,
        transaction: &mut Transaction,
        written_bytes: usize,
    ) -> Result<(), Failure> {
        if transaction.as_call_mut().is_some_and(|call| std::mem::take(&mut call.is_confirming_limit)) {
            transaction.check_deadline(context.host)?;
        }
        self.acquire_commit_bytes(&context.services.settings.memory, transaction, written_bytes)
    }

    /// Commits the result of a complete execution.
    pub(super) fn submit(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        mut workspace: Workspace,
        verdict: Verdict,
        freshness: Freshness,
    ) {
        if transaction.has_replaced_token(&context.services.token_keys) {
            return self.interrupt(context, transaction);
        }
        if let (Some(Origin::Scan), Err(failure)) = (transaction.get_origin(), &verdict) {
            return self.fail_scan_task(context, transaction, &workspace, freshness, failure.clone());
        }
        // Reservations for each call that needs a lost timeline would delay the calls that do not.
        let is_unavailable = verdict.as_ref().is_err_and(|failure| failure.code == ErrorCode::TimelineUnavailable);
        let has_validating_commit = !transaction.is_query() && transaction.forced_failure.is_none();
        if !(has_validating_commit
            || is_unavailable
            || transaction.reads.snapshot_read.as_ref().is_none_or(|read| read.is_ordered()))
        {
            return self.start_validation(context, transaction, workspace, verdict);
        }
        transaction.end_snapshot_reads();
        let Some(call) = transaction.as_call() else {
            context.services.counters.queries_total += 1;
            transaction.publish_console_lines(context.host);
            let body = match verdict {
                Ok(result) => ResponseBody::QueryResult(result),
                Err(failure) if is_unavailable => ResponseBody::Refused(failure),
                Err(failure) => ResponseBody::Aborted { failure, is_retained: false },
            };
            return self.finish(context, transaction, body, Durability::Durable);
        };
        let root = transaction.get_root();
        call.claim.record_verdict(
            context.host.engine,
            &mut workspace,
            &transaction.invocation,
            &call.idempotency_key,
            &verdict,
        );
        let Some(leader) = context.leaders.get_mut(&root).filter(|leader| leader.epoch == transaction.epoch) else {
            return self.interrupt(context, transaction);
        };
        if workspace.is_confined_to(root) {
            let footprint = workspace.into_footprint(freshness == Freshness::Unknown);
            return match leader.check_footprint(
                context.services,
                context.host,
                &footprint,
                transaction.priority,
                freshness,
            ) {
                Ok(()) => {
                    leader.commit_directly(context.services, context.host, &footprint);
                    let console_lines = std::mem::take(&mut transaction.console_lines);
                    leader.publish_after_commit(context.services, context.host, console_lines);
                    context.services.counters.single_timeline_commits_total += u64::from(verdict.is_ok());
                    self.answer_with_verdict(context, transaction, verdict, Durability::Proposed);
                }
                Err(refusal) => {
                    let footprints = [(root, Arc::new(footprint))].into();
                    match self
                        .find_stream(context, &transaction, &footprints)
                        .filter(|_| matches!(refusal, Refusal::Conflict(_)))
                    {
                        Some(destination) => {
                            self.join_stream(context, transaction, destination, footprints, Vec::new())
                        }
                        None => {
                            // A reservation that shares the locks of a stream would be granted at once, and the retry would spin.
                            transaction.expect_call().stream_history.last_submission = None;
                            self.retry_commit(context, transaction, verdict, &footprints, vec![(root, refusal)])
                        }
                    }
                }
            };
        }
        let inputs = workspace.list_inputs();
        self.submit_footprints(context, transaction, verdict, workspace.into_footprints(), inputs);
    }

    /// Starts a commit that takes more than one step. The root must be in the transaction's epoch.
    pub(super) fn submit_footprints(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        verdict: Verdict,
        footprints: Footprints,
        inputs: Vec<(RowAddress, Row)>,
    ) {
        if transaction.has_replaced_token(&context.services.token_keys) {
            return self.interrupt(context, transaction);
        }
        // Every participant is checked, so that their probes run in parallel.
        let mut unhealthy_timeline = None;
        for &timeline in footprints.keys() {
            if context.services.router.check_health(context.host, timeline) != Health::Healthy {
                unhealthy_timeline = unhealthy_timeline.or(Some(timeline));
            }
        }
        if let Some(timeline) = unhealthy_timeline {
            return self.wait_for_timeline(context, transaction, timeline);
        }
        match self.find_stream(context, &transaction, &footprints) {
            Some(destination) => self.join_stream(context, transaction, destination, footprints, inputs),
            None => {
                let timelines = footprints.keys().copied();
                let Some(mut transaction) = self.acquire_leaders(context, transaction, timelines) else { return };
                transaction.expect_call().stream_history.last_submission = None;
                match self.start_attempt(context, &transaction, &footprints) {
                    Ok(()) => self.suspend(context, transaction, Phase::Committing { verdict, footprints }),
                    Err(refusals) => self.retry_commit(context, transaction, verdict, &footprints, refusals),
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
    version: ClusterVersion,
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
            // Release 0.4.0 stores no result of `undefined`, and no release stores that of an upgrade.
            let may_be_unstored =
                version == ClusterVersion::FIRST || transaction.invocation.kind == InvocationKind::Upgrade;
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
