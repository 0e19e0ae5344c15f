//! Executes queries, and the calls that must confirm a failure on a snapshot (see [`Executor::fail`]).
//!
//! A query first runs on **guesses**, the latest rows of the timelines that this node serves. It then reads those at its
//! snapshot in the same round as the rows of other nodes. Nothing that depends on a guess is answered.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use vatline_model::{Execution, Failure, Key, Lane, Row, RowAddress, Scan, TimelineId, Timelines};

use super::{Executor, Guessing, Transaction, read_confirmations::ReadConfirmations, reads::Reads};
use crate::{
    cells::{Fetched, Needs, RowSource, Workspace, limits::MAX_INLINE_READ_BYTES},
    claim::execute_turn,
    context::Context,
    leader::{Leaders, MAX_SCAN_BYTES},
    outcomes::Verdict,
    read_order::ReadOrder,
    router::Health,
    snapshot::{Snapshot, SnapshotRequest, Validity},
    wire::{Fetch, FetchMode},
};

/// Bounds the size of each request of a query over many timelines. A sequencer that is left out only costs it time.
const MAX_ASKED_TIMELINE_COUNT: usize = 16;
/// A leader's history may not reach back to an older reading of its clock. It does not affect safety.
const MAX_READING_AGE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) enum SnapshotStep {
    #[default]
    Reading,
    /// Its round validates the reads that led to this verdict.
    Validating(Verdict),
    /// Its round waits for the confirmations of the reads that led to this verdict.
    Confirming(Verdict),
    /// It fetches these from a new snapshot next. Its round, if it has one, takes reservations.
    Restarting(Needs),
    /// A call is committing what it has executed on the snapshot. Its next execution uses none.
    Submitted,
}

#[derive(Debug, Default)]
pub(super) struct SnapshotRead {
    pub snapshot: Snapshot,
    pub order: ReadOrder,
    pub confirmations: ReadConfirmations,
    /// A deferred confirmation has failed, so it defers no more.
    pub has_failed_confirmation: bool,
    pub step: SnapshotStep,
    /// The number of snapshots whose order could not be proven.
    pub restart_count: u32,
    /// How many of the restarts have taken reservations.
    pub reserving_restart_count: u32,
    /// The timelines of the last unproven snapshot, which the next round contacts.
    pub uncontacted_timelines: BTreeSet<TimelineId>,
    /// It must not leave hot rows to a later round again.
    pub has_deferred_hot_rows: bool,
    /// The rows that it has fetched do not form a snapshot.
    pub is_inconsistent: bool,
    /// The latest execution has read guesses.
    pub has_guessed: bool,
    /// The guesses of a complete execution, its result and its reads, which hold if the snapshot has the same rows.
    guessed_result: Option<(Fetched, Bytes, Workspace)>,
}

impl Transaction {
    /// Returns a suspected timeline that a query needs, and for which it must wait before it takes a permit.
    ///
    /// With one, it would keep out the queries of healthy timelines. With fetches and no permit, it would add to an
    /// overload that has caused the suspicion.
    pub(super) fn find_suspected_timeline(&self, context: &mut Context, needs: &Needs) -> Option<TimelineId> {
        (self.is_query() && self.lane == Lane::Inline && self.reservations.is_empty()).then_some(())?;
        let router = &mut context.services.router;
        let rows = needs.rows.iter().map(|(address, &is_needed)| (address.timeline, is_needed));
        let scans = needs.scans.iter().map(|((timeline, _), &is_needed)| (*timeline, is_needed));
        let timelines = rows.chain(scans).filter_map(|(timeline, is_needed)| is_needed.then_some(timeline));
        let suspected = timelines.clone().find(|&timeline| router.get_health(timeline) == Health::Suspected)?;
        // The probes run in parallel, as those of a round do.
        timelines.for_each(|timeline| _ = router.probe_timeline(context.host, timeline));
        let is_failing =
            needs.blocking_timeline.is_some_and(|timeline| router.get_health(timeline) == Health::Unavailable);
        (!is_failing).then_some(suspected)
    }

    pub(super) fn end_snapshot_reads(&mut self) {
        self.reads.snapshot_read.iter_mut().for_each(|read| read.step = SnapshotStep::Submitted);
    }

    pub(super) fn record_snapshot_read(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        fetch: &Fetch,
        validity: Validity,
    ) {
        let Some(read) = &mut self.reads.snapshot_read else { return };
        // A reply through a relay has not brought the leader's clock.
        let reading = validity.last_changes.get_last_reading().max(validity.end);
        context.services.known_clocks.record_reading(validity.last_changes.process, reading);
        if let Some(fence) = validity.pending_fence {
            read.confirmations.require_fence(timeline, validity.horizon.0, fence);
        }
        read.order.record_read(timeline, fetch, &validity);
        read.snapshot.record_read(timeline, validity);
        read.is_inconsistent = !read.snapshot.is_consistent();
    }
}

impl SnapshotRead {
    pub fn clear_reads(&mut self) {
        self.snapshot.clear_reads();
        self.discard_guessed_result();
    }

    pub fn discard_guessed_result(&mut self) {
        self.guessed_result = None;
    }
}

struct GuessingSource<'a> {
    /// `None` if guesses are not allowed.
    leaders: Option<&'a Leaders>,
    timelines: &'a mut dyn Timelines,
    fetched: &'a mut Fetched,
    read_bytes: usize,
    guesses: Fetched,
}

impl RowSource for GuessingSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        self.fetched.get_row(address).or_else(|| {
            self.leaders?.get(&address.timeline).filter(|_| !self.is_over_budget())?;
            let row = self.timelines.try_read_row(address.timeline, &address.key).ok()?;
            self.read_bytes += row.get_byte_count();
            self.guesses.rows.insert(address.clone(), row.clone());
            Some(row)
        })
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        self.fetched.get_scan(timeline, scan).or_else(|| {
            self.leaders?.get(&timeline)?;
            let rows = self.timelines.try_scan_page(timeline, scan, MAX_SCAN_BYTES).ok()?.rows;
            self.guesses.scans.insert((timeline, scan.clone()), rows.clone());
            Some(rows)
        })
    }

    fn is_over_budget(&self) -> bool {
        self.read_bytes > MAX_INLINE_READ_BYTES
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.fetched.find_upgrade_failure(arguments)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.fetched.vats
    }
}

impl Executor {
    pub(super) fn execute_query(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
    ) -> (Execution, Workspace) {
        let claim = transaction.get_claim();
        let Reads { snapshot_read: Some(read), cache, is_prefetching, guessing, .. } = &mut transaction.reads else {
            unreachable!("the caller has checked that the transaction reads a snapshot");
        };
        if let Some((_, result, reads)) = read.guessed_result.take().filter(|(guesses, ..)| cache.contains_all(guesses))
        {
            return (Execution::Returned(result), reads);
        }
        context.services.counters.executions_total += 1;
        let leaders = (*is_prefetching && *guessing == Guessing::Allowed).then_some(&*context.leaders);
        let mut source = GuessingSource {
            leaders,
            timelines: context.host.timelines,
            fetched: cache,
            read_bytes: 0,
            guesses: Fetched::default(),
        };
        let (execution, mut workspace) = execute_turn(
            context.host.engine,
            &transaction.invocation,
            claim.as_ref(),
            context.host.placement.get_root_object(),
            &mut source,
        );

        let (mut guesses, used_timelines) = (source.guesses, workspace.list_timelines());
        let prefetched = guesses.remove_timelines(|timeline| !used_timelines.contains(&timeline));
        if matches!(execution, Execution::Incomplete) {
            workspace.needs.add_contents(&prefetched, false);
        } else {
            workspace.needs = Needs::default();
        }
        if guesses.is_empty() || matches!(execution, Execution::OverBudget | Execution::DeployMissing(_)) {
            return (execution, workspace);
        }
        read.has_guessed = true;
        workspace.needs.add_contents(&guesses, true);
        if let Execution::Returned(result) = execution {
            let mut reads = std::mem::take(&mut workspace);
            workspace.needs = std::mem::take(&mut reads.needs);
            read.guessed_result = Some((guesses, result, reads));
        }
        (Execution::Incomplete, workspace)
    }

    /// Makes `fetches` reads of the snapshot of `read`, and adds an empty one for the sequencer of each hot row.
    pub(super) fn plan_snapshot_reads(
        &mut self,
        context: &mut Context,
        read: &mut SnapshotRead,
        (lane, is_query): (Lane, bool),
        fetches: &mut BTreeMap<TimelineId, (Fetch, bool)>,
        create_fetch: impl Fn() -> (Fetch, bool),
    ) {
        let snapshot = &mut read.snapshot;
        let clock = context.services.clock.tick(context.host.now);
        snapshot.advance_if_unused(clock);
        context.services.known_clocks.record_reading(context.services.process, clock);
        read.order.start_round(&context.services.known_clocks);
        for timeline in std::mem::take(&mut read.uncontacted_timelines) {
            fetches.entry(timeline).or_insert_with(&create_fetch);
        }
        let (mut sequencers, mut hot_timelines, mut lacks_reading) = (Vec::new(), Vec::new(), false);
        for (&timeline, (fetch, _)) in fetches.iter() {
            let sequencer_count = sequencers.len();
            sequencers
                .extend(self.hot_hints.iter_sequencers(context.host.now, timeline, |key| fetch.contains_key(key)));
            if sequencers.len() > sequencer_count {
                hot_timelines.push(timeline);
            } else {
                let reading = read.order.get_known_clock(context.services.router.choose_node(context.host, timeline));
                lacks_reading |= reading.0 + (MAX_READING_AGE.as_nanos() as u64) < clock.0;
            }
        }
        // A hot row fails its validation, so its contact must follow a recent reading of every other clock.
        if lacks_reading && !hot_timelines.is_empty() && !std::mem::replace(&mut read.has_deferred_hot_rows, true) {
            fetches.retain(|timeline, _| !hot_timelines.contains(timeline));
            sequencers.clear();
        }
        for &sequencer in sequencers.iter().filter(|&&sequencer| !snapshot.has_horizon(sequencer)) {
            fetches.entry(sequencer).or_insert_with(&create_fetch);
        }
        let mut asked_timelines = Vec::new();
        for timeline in sequencers.into_iter().chain(fetches.keys().copied()).chain(snapshot.iter_asked_timelines()) {
            if asked_timelines.len() == MAX_ASKED_TIMELINE_COUNT {
                break;
            }
            if context.services.router.get_health(timeline) == Health::Healthy && !asked_timelines.contains(&timeline) {
                asked_timelines.push(timeline);
            }
        }
        // A call commits without that wait. For a job, or for one timeline, it would only add messages.
        let defers_confirmation =
            is_query && lane == Lane::Inline && asked_timelines.len() > 1 && !read.has_failed_confirmation;
        for (&timeline, (fetch, _)) in fetches {
            let node = context.services.router.choose_node(context.host, timeline);
            let (is_long, known_clock) = (lane == Lane::Background, read.order.get_known_clock(node));
            let request = snapshot.create_request(timeline, node, &asked_timelines, is_long, known_clock);
            fetch.mode = FetchMode::Snapshot(Box::new(SnapshotRequest { defers_confirmation, ..request }));
        }
    }

    /// Reads again what is not valid at the query's timestamp. Its round has ended.
    pub(super) fn refresh_snapshot(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        context.services.counters.query_restarts_total += 1;
        let mut needs = Needs::default();
        if let Some(read) = &mut transaction.reads.snapshot_read {
            let timelines = read.snapshot.remove_stale_reads();
            (read.is_inconsistent, read.guessed_result) = (false, None);
            needs.add_contents(
                &transaction.reads.cache.remove_timelines(|timeline| timelines.contains(&timeline)),
                false,
            );
        }
        // A job has discarded its rows.
        if transaction.lane == Lane::Background {
            transaction.invalidate_reads();
        } else if transaction.reads.is_prefetching && !(needs.rows.is_empty() && needs.scans.is_empty()) {
            return self.fetch(context, transaction, needs);
        }
        self.resume(context, transaction);
    }
}
