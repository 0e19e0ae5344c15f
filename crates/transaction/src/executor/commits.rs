//! The stage in which a call records its verdict: in its root alone, by Paxos Commit, or in a stream.

use std::{collections::BTreeSet, sync::Arc};

use vatline_model::{Failure, Row, RowAddress, TimelineId};

use super::{Executor, Origin, Phase, Transaction, answers::Durability, stages::Completion};
use crate::{
    Host,
    cells::{Footprint, Footprints, RowFootprint, Write},
    claim::restore_result_row,
    context::Context,
    leader::Freshness,
    outcomes::Verdict,
    router::Health,
    wire::Refusal,
};

/// What a call that deletes data may also write on a full disk.
const MAX_DELETION_WRITE_BYTES: usize = 4096;

/// Refuses a call with the `rows` of a timeline that has no room, unless it deletes a cell and writes little.
fn check_disk_space<'a>(
    host: &Host,
    root: TimelineId,
    rows: impl Iterator<Item = (TimelineId, &'a RowFootprint)>,
) -> Result<(), Failure> {
    let (mut timelines, mut has_deletion, mut written_bytes) = (BTreeSet::from([root]), false, 0);
    for (timeline, row) in rows {
        timelines.insert(timeline);
        has_deletion |= row.cells.iter().any(|cell| matches!(cell.write, Write::Put(None)));
        written_bytes += row.cells.iter().map(|cell| cell.get_written_bytes()).sum::<usize>();
    }
    // An exhausted disk stores no deletion either, and queries would wait behind its entry.
    let is_deletion = has_deletion && written_bytes < MAX_DELETION_WRITE_BYTES;
    let pressure = if is_deletion { vatline_model::DiskPressure::Exhausted } else { vatline_model::DiskPressure::Full };
    timelines
        .into_iter()
        .try_for_each(|timeline| host.timelines.check_disk_space(host.placement.get_replicas(timeline), pressure))
}

impl Executor {
    pub(super) fn admit_commit<'a>(
        &mut self,
        context: &Context,
        transaction: &mut Transaction,
        rows: impl Iterator<Item = (TimelineId, &'a RowFootprint)>,
        written_bytes: usize,
    ) -> Result<(), Failure> {
        if transaction.as_call_mut().is_some_and(|call| std::mem::take(&mut call.is_confirming_limit)) {
            transaction.check_deadline(context.host)?;
        }
        if context.host.timelines.has_full_disks() && transaction.as_call().is_some() {
            check_disk_space(context.host, transaction.get_root(), rows)?;
        }
        self.acquire_commit_bytes(&context.services.settings.memory, transaction, written_bytes)
    }

    pub(super) fn commit_call(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        completion: Completion,
    ) {
        if transaction.get_origin() == Some(Origin::Scan) && completion.verdict.is_err() {
            return self.fail_scan_task(context, transaction, completion);
        }
        // The commit of a forced failure validates no read.
        if transaction.forced_failure.is_some() && transaction.needs_order_proof(&completion) {
            return self.start_validation(context, transaction, completion);
        }
        transaction.end_snapshot_reads();
        let root = transaction.get_root();
        if context.leaders.get(&root).is_none_or(|leader| leader.epoch != transaction.epoch) {
            return self.interrupt(context, transaction);
        }
        let Completion { verdict, mut workspace, freshness } = completion;
        if freshness == Freshness::Current && transaction.has_used_id(context) {
            return self.resume(context, transaction);
        }
        let (call, invocation) = (transaction.as_call().expect("a query does not commit"), &transaction.invocation);
        let (claim, key) = (call.claim, &call.idempotency_key);
        // The row of a result is also the lock on its id, which a commit in this step does not need.
        if freshness == Freshness::Current
            && claim.needs_no_result_row(invocation, &verdict)
            && workspace.is_confined_to(root)
        {
            claim.record_undefined(&mut workspace, invocation);
            return self.commit_in_root(context, transaction, verdict, workspace.into_footprint(false), freshness);
        }
        claim.record_verdict(context.host.engine, &mut workspace, invocation, key, &verdict);
        if workspace.is_confined_to(root) {
            let footprint = workspace.into_footprint(freshness == Freshness::Unknown);
            return self.commit_in_root(context, transaction, verdict, footprint, freshness);
        }
        let inputs = workspace.list_inputs();
        // The leaders of this node vote in this step, unless they must load rows first or take the footprint in parts.
        let is_immediate = !context.host.timelines.is_store_cold()
            && workspace.compute_attempt_cost() <= context.services.settings.max_step_cost;
        let freshness = if is_immediate { freshness } else { Freshness::Unknown };
        let is_versioned = |timeline| freshness == Freshness::Unknown || !context.leaders.contains_key(&timeline);
        let footprints = workspace.into_footprints_with(is_versioned);
        self.submit_footprints(context, transaction, verdict, footprints, inputs, freshness);
    }

    /// The root must be in the transaction's epoch.
    fn commit_in_root(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        verdict: Verdict,
        mut footprint: Footprint,
        freshness: Freshness,
    ) {
        let (root, priority) = (transaction.get_root(), transaction.priority);
        let leader = context.leaders.get_mut(&root).expect("the caller has checked the epoch");
        let Err(refusal) = leader.check_footprint(context.services, context.host, &footprint, priority, freshness)
        else {
            if let Some(write) = footprint.outcomes.first_mut() {
                write.acknowledged_numbers = std::mem::take(&mut transaction.expect_call().acknowledged_numbers);
            }
            leader.commit_directly(context.services, context.host, &footprint);
            let console_lines = std::mem::take(&mut transaction.console_lines);
            leader.publish_after_commit(context.services, context.host, console_lines);
            context.services.counters.single_timeline_commits_total += u64::from(verdict.is_ok());
            return self.answer_with_verdict(context, transaction, verdict, Durability::Proposed);
        };
        restore_result_row(&mut footprint);
        let footprints = [(root, Arc::new(footprint))].into();
        match self.find_stream(context, &transaction, &footprints).filter(|_| matches!(refusal, Refusal::Conflict(_))) {
            Some(destination) => self.join_stream(context, transaction, destination, footprints, Vec::new()),
            None => {
                // A reservation that shares the locks of a stream would be granted at once, and the retry would spin.
                transaction.expect_call().stream_history.last_submission = None;
                self.retry_commit(context, transaction, verdict, &footprints, vec![(root, refusal)])
            }
        }
    }

    /// Starts a commit that takes more than one step. The root must be in the transaction's epoch.
    ///
    /// If `local_freshness` is current, the footprints in this node's timelines have no versions, and no later step may validate them.
    pub(super) fn submit_footprints(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        verdict: Verdict,
        footprints: Footprints,
        inputs: Vec<(RowAddress, Row)>,
        local_freshness: Freshness,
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
                match self.start_attempt(context, &transaction, &footprints, local_freshness) {
                    Ok(()) => self.suspend(context, transaction, Phase::Committing { verdict, footprints }),
                    Err(refusals) => self.retry_commit(context, transaction, verdict, &footprints, refusals),
                }
            }
        }
    }
}
