//! The stage in which a transaction runs its method, and the choice of the stage that follows.

use vatline_model::{Execution, InvocationKind, Key, Lane, Row, RowAddress, TimelineId};

use super::{Executor, Guessing, Phase, Transaction, reads::Reads, source::LocalSource, stages::Completion};
use crate::{
    Output,
    cells::{Needs, Workspace},
    claim::{Claim, execute_turn},
    context::Context,
    leader::Freshness,
    router::Health,
};

/// Returns `None` unless `call` invokes a method, and the row of its object is in memory.
fn find_target_row(context: &mut Context, call: &Transaction) -> Option<Row> {
    let target = Some(call.invocation.target).filter(|_| call.invocation.kind == InvocationKind::Call)?;
    context.host.timelines.try_read_row(target.timeline, &Key::from_object(target.object)).ok()
}

impl Executor {
    pub(super) fn execute_call(&mut self, context: &mut Context, call: Box<Transaction>, claim: Claim) {
        // Its entry cannot be withdrawn if a deploy has returned before it began.
        let has_lease = context.host.timelines.has_deploy_lease(call.get_root(), call.started_at);
        let Some(mut call) = self.check_execution(context, call, has_lease) else { return };
        if let Some(commit) = call.expect_call().pending_commit.take() {
            let (verdict, footprints) = *commit;
            return self.submit_footprints(context, call, verdict, footprints, Vec::new(), Freshness::Unknown);
        }
        let Some(call) = self.start_execution(context, call) else { return };
        if call.lane == Lane::Background {
            self.start_job(context, call)
        } else if call.reads.snapshot_read.is_some() {
            self.execute_on_snapshot(context, call)
        } else if let Some(needs) = self.plan_fetch(context, &call) {
            let timelines = needs.rows.keys().map(|address| address.timeline);
            let Some(mut call) = self.acquire_leaders(context, call, timelines) else { return };
            call.reads.has_planned_fetch = true;
            self.fetch(context, call, needs)
        } else {
            self.execute_on_latest_rows(context, call, claim)
        }
    }

    /// Returns the rows that the first execution of `call` would only find out that it needs.
    fn plan_fetch(&self, context: &mut Context, call: &Transaction) -> Option<Needs> {
        (call.reads.round == 0 && call.reads.guessing == Guessing::Allowed).then_some(())?;
        let plan = self.fetch_plans.find_plan(call.deploy?, &call.invocation)?;
        let mut needs = Needs::default();
        for address in plan.list_addresses(&call.invocation, &find_target_row(context, call)?) {
            // The votes of a stream bring the rows.
            if self.hot_hints.get_sequencer(context.host.now, &address).is_some() {
                return None;
            } else if !context.leaders.contains_key(&address.timeline) {
                needs.rows.insert(address, false);
            }
        }
        Some(needs).filter(|needs| !needs.is_empty())
    }

    fn uses_hot_row(&self, context: &Context, workspace: &Workspace) -> bool {
        workspace.iter_row_footprints().any(|(address, row)| self.find_row_stream(context, address, row).is_some())
    }

    /// Returns the transaction if its client still waits, and this node has the code that it must run.
    pub(super) fn check_execution(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        has_deploy_lease: bool,
    ) -> Option<Box<Transaction>> {
        if let Err(failure) = transaction.check_deadline(context.host) {
            self.refuse(context, transaction, failure);
            return None;
        }
        if transaction.is_execution_outdated(context.host) {
            transaction.discard_results();
        }
        if has_deploy_lease && context.host.has_required_deploy()
            || transaction.invocation.kind == InvocationKind::DryRun
        {
            return Some(transaction);
        }
        self.suspend(context, transaction, Phase::Sleeping);
        None
    }

    /// Returns the transaction with the time and the deploy of its next execution, unless it must first repair its snapshot.
    pub(super) fn start_execution(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
    ) -> Option<Box<Transaction>> {
        if transaction.reads.is_inconsistent() {
            self.refresh_snapshot(context, transaction);
            return None;
        }
        transaction.begin_execution(context.host);
        // The commit timestamp bounds the recorded time, also on a node whose own clock is behind.
        let wall = context.host.timelines.get_wall_time(context.host.now);
        context.services.clock.follow_wall_time(vatline_model::Now { wall, ..context.host.now });
        Some(transaction)
    }

    pub(super) fn execute_on_snapshot(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        let busy_time = context.host.engine.get_busy_time();
        let (execution, workspace) = self.execute_query(context, &mut transaction);
        let duration = context.host.engine.get_busy_time() - busy_time;
        transaction.phase_timer.record_execution(context.host.now.monotonic, duration);
        if execution == Execution::Incomplete && !transaction.is_query() && transaction.can_join_stream() {
            self.pin_hot_rows(context, &mut transaction, &workspace);
        }
        self.handle_execution(context, transaction, execution, workspace, Freshness::Unknown);
    }

    fn execute_on_latest_rows(&mut self, context: &mut Context, mut call: Box<Transaction>, claim: Claim) {
        let Transaction { invocation, reads: Reads { cache, pinned_rows, guessing, loads, .. }, .. } = &mut *call;
        let freshness = if pinned_rows.is_empty() { Freshness::Current } else { Freshness::Unknown };
        let (mut sequencer, busy_time) = (None, context.host.engine.get_busy_time());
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
        let (mut execution, mut workspace) =
            execute_turn(context.host.engine, invocation, Some(&claim), root_object, &mut source);
        call.phase_timer.record_execution(context.host.now.monotonic, context.host.engine.get_busy_time() - busy_time);
        if call.probe_execution(context, &execution, &workspace) {
            return self.wait_for_rows(context, call);
        }
        if std::mem::take(&mut call.reads.has_planned_fetch) && matches!(execution, Execution::Returned(_)) {
            let was_needed = self.guesses.has_read_varying_cell(&workspace) && !self.uses_hot_row(context, &workspace);
            self.fetch_plans.record_outcome(&call.invocation, was_needed);
        }
        let Some(mut call) = self.request_prediction(context, call, &execution, &workspace) else { return };
        if !workspace.guessed_objects.is_empty() {
            let can_fetch = call.reads.incomplete_count == 0 && call.reads.is_prefetching;
            let missing = self.check_guesses(context, &execution, &workspace);
            let Some(missing) = missing.filter(|missing| missing.is_empty() || can_fetch) else {
                self.guesses.record_failure(&call.invocation.method);
                call.reads.guessing = Guessing::Ended;
                return self.execute_call(context, call, claim);
            };
            if missing.is_empty() {
                call.reads.guessing = Guessing::Used;
            } else {
                if let Some((deploy, target)) = call.deploy.zip(find_target_row(context, &call)) {
                    self.fetch_plans.record_missing_rows(deploy, &call.invocation, &target, &missing);
                }
                workspace.needs = Needs::default();
                workspace.needs.rows.extend(missing.into_iter().map(|address| (address, false)));
                execution = Execution::Incomplete;
            }
        } else if !workspace.remote_objects.is_empty() && execution != Execution::Incomplete {
            self.guesses.record_fetches(&call.invocation.method);
            // The rows of a failure, such as an empty account, would make the next calls fail on their guesses.
            if matches!(execution, Execution::Returned(_)) {
                self.guesses.record_samples(&workspace, &call.reads.cache);
            }
        }
        if execution == Execution::Incomplete && call.can_join_stream() {
            let Some(admitted) = self.prepare_stream(context, call, &workspace, sequencer) else { return };
            call = admitted;
        }
        self.handle_execution(context, call, execution, workspace, freshness);
    }

    /// Follows the incomplete execution in `workspace`, which has asked for a hot row of `sequencer` if that is given. Returns
    /// the call if it may fetch.
    fn prepare_stream(
        &mut self,
        context: &mut Context,
        mut call: Box<Transaction>,
        workspace: &Workspace,
        sequencer: Option<TimelineId>,
    ) -> Option<Box<Transaction>> {
        self.pin_hot_rows(context, &mut call, workspace);
        // A call that its stream would refuse must not cost a round of fetches first.
        match sequencer.filter(|_| self.hot_hints.is_method_streamed(context.host.now, &call.invocation.method)) {
            Some(sequencer) => self.acquire_leaders(context, call, [sequencer].into_iter()),
            None => Some(call),
        }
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
        let uncertain = self.guesses.list_uncertain_objects(workspace)?;
        Some(if uncertain.is_empty() || self.uses_hot_row(context, workspace) { Vec::new() } else { uncertain })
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
                let rows = workspace.iter_row_footprints().map(|(address, row)| (address.timeline, row));
                if let Err(failure) = self.admit_commit(context, &mut transaction, rows, commit_bytes) {
                    return self.refuse(context, transaction, failure);
                }
                self.submit(context, transaction, Completion { verdict: Ok(result), workspace, freshness });
            }
            Execution::MethodMissing(_) if !transaction.has_checked_deploy => {
                transaction.has_checked_deploy = true;
                context.services.outputs.push(Output::CheckDeploy { ticket: transaction.id.0 });
                self.suspend(context, transaction, Phase::CheckingDeploy);
            }
            Execution::Failed(failure) if workspace.has_lost_reads => self.fail(context, transaction, failure),
            Execution::Failed(failure) | Execution::MethodMissing(failure) => {
                self.submit(context, transaction, Completion { verdict: Err(failure), workspace, freshness });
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
}
