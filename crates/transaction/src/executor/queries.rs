//! Executes queries.
//!
//! A query first runs on **guesses**, the latest rows of the timelines that this node serves. It then reads those at its
//! snapshot in the same round as the rows of other nodes. Nothing that depends on a guess is answered.

use std::collections::BTreeMap;

use bytes::Bytes;
use vatline_model::{Execution, Key, Lane, Row, RowAddress, Scan, TimelineId, Timelines};

use super::{Executor, Origin, Transaction};
use crate::{
    cells::{Fetched, Needs, RowSource, Workspace, limits::MAX_INLINE_READ_BYTES},
    claim::execute_turn,
    context::Context,
    leader::{Leaders, MAX_SCAN_BYTES},
    router::Health,
    snapshot::Snapshot,
    wire::{Fetch, FetchMode},
};

/// Bounds the size of each request of a query over many timelines. A sequencer that is left out only costs it time.
const MAX_ASKED_TIMELINE_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct Query {
    pub snapshot: Snapshot,
    /// The guesses of a complete execution, and its result, which holds if the snapshot has the same rows.
    guessed_result: Option<(Fetched, Bytes)>,
}

impl Query {
    pub fn clear_reads(&mut self) {
        self.snapshot.clear_reads();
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
            let row = self.timelines.read_row(address.timeline, &address.key);
            self.read_bytes += row.get_byte_count();
            self.guesses.rows.insert(address.clone(), row.clone());
            Some(row)
        })
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        self.fetched.get_scan(timeline, scan).or_else(|| {
            self.leaders?.get(&timeline)?;
            let page = self.timelines.scan_page(timeline, scan, MAX_SCAN_BYTES);
            let rows = (page.byte_count <= MAX_SCAN_BYTES).then_some(page.rows)?;
            self.guesses.scans.insert((timeline, scan.clone()), rows.clone());
            Some(rows)
        })
    }

    fn is_over_budget(&self) -> bool {
        self.read_bytes > MAX_INLINE_READ_BYTES
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.fetched.vats
    }
}

impl Executor {
    /// The snapshot includes every transaction that has been answered.
    pub(super) fn create_query(&mut self, context: &mut Context) -> Box<Query> {
        let snapshot = Snapshot::new(context.services.node, context.services.clock.tick(context.host.now));
        Box::new(Query { snapshot, guessed_result: None })
    }

    pub(super) fn execute_query(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
    ) -> (Execution, Workspace) {
        let Transaction { origin: Origin::Query { query, .. }, invocation, cache, is_prefetching, .. } = transaction
        else {
            unreachable!("only a query has no claim");
        };
        if let Some((_, result)) = query.guessed_result.take().filter(|(guesses, _)| cache.contains_all(guesses)) {
            return (Execution::Returned(result), Workspace::default());
        }
        context.services.counters.executions_total += 1;
        let leaders = is_prefetching.then_some(&*context.leaders);
        let mut source = GuessingSource {
            leaders,
            timelines: context.host.timelines,
            fetched: cache,
            read_bytes: 0,
            guesses: Fetched::default(),
        };
        let (execution, mut workspace) = execute_turn(context.host.engine, invocation, None, &mut source);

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
        workspace.needs.add_contents(&guesses, true);
        if let Execution::Returned(result) = execution {
            query.guessed_result = Some((guesses, result));
        }
        (Execution::Incomplete, workspace)
    }

    /// Makes `fetches` reads of the snapshot of `query`, and adds an empty one for the sequencer of each hot row.
    pub(super) fn plan_snapshot_reads(
        &mut self,
        context: &mut Context,
        query: &mut Query,
        lane: Lane,
        fetches: &mut BTreeMap<TimelineId, (Fetch, bool)>,
        create_fetch: impl Fn() -> (Fetch, bool),
    ) {
        let snapshot = &mut query.snapshot;
        snapshot.advance_if_unused(context.services.clock.tick(context.host.now));
        let mut sequencers = Vec::new();
        for (&timeline, (fetch, _)) in fetches.iter() {
            sequencers
                .extend(self.hot_hints.iter_sequencers(context.host.now, timeline, |key| fetch.contains_key(key)));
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
        for (&timeline, (fetch, _)) in fetches {
            let node = context.services.router.choose_node(context.host, timeline);
            let request = snapshot.create_request(timeline, node, &asked_timelines, lane == Lane::Background);
            fetch.mode = FetchMode::Snapshot(Box::new(request));
        }
    }

    /// Reads again what is not valid at the query's timestamp. Its round has ended.
    pub(super) fn refresh_snapshot(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        context.services.counters.query_restarts_total += 1;
        transaction.is_restarting = false;
        let mut needs = Needs::default();
        if let Origin::Query { query, .. } = &mut transaction.origin {
            let timelines = query.snapshot.remove_stale_reads();
            query.guessed_result = None;
            needs.add_contents(&transaction.cache.remove_timelines(|timeline| timelines.contains(&timeline)), false);
        }
        // A job has discarded its rows.
        if transaction.lane == Lane::Background {
            transaction.invalidate_cache();
        } else if transaction.is_prefetching && !(needs.rows.is_empty() && needs.scans.is_empty()) {
            return self.fetch(context, transaction, needs);
        }
        self.resume(context, transaction);
    }
}
