//! Bounds the cross-timeline transactions that this node has in flight outside streams.
//!
//! Each counts against a [`CongestionWindow`] of the node, and against one for each of its timelines, from its first fetch or
//! prepare to its answer. If one timeline is the bottleneck, its window fills first, so transactions without it do not wait.
//! A transaction waits for the fullest of its windows, and then enters them all. See `journal/bug-collapse-after-burst.md`.
//!
//! Queries have a second set of windows. Those follow the latency of each round, because the number of rounds says nothing
//! about the load. See `journal/bug-query-windows-never-grow.md`.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use vatline_model::{Lane, TimelineId};

use super::{
    Executor, Kind, Origin, Phase, Transaction, base_latencies::BaseLatencies, refused_queries::RefusedQueries,
    round::Round,
};
use crate::{
    admission::{CongestionWindow, Overload},
    cells::Workspace,
    context::Context,
    router::Health,
    timers::Timers,
    wire::TaskId,
};

/// The sum of the initial windows of all nodes.
const INITIAL_TOTAL_SIZE: f64 = 2400.0;
const MIN_INITIAL_NODE_SIZE: f64 = 32.0;
/// The initial window of a timeline, as a part of that of the node.
const INITIAL_TIMELINE_FRACTION: f64 = 0.25;
/// A window keeps this part of its initial size, so that a cluster whose disks alone exceed the target latency still works.
const MIN_SIZE_FRACTION: f64 = 0.25;
/// The part of the node's window that the transactions of one timeline may take.
const MAX_TIMELINE_FRACTION: f64 = 0.75;
/// One very wide transaction must not close the node's window.
const MAX_WIDTH: usize = 24;
/// The most widths by which one transaction grows its windows. Quick commits prove that there is no queue, so they outweigh
/// the transactions that wait for a failed node.
const MAX_GROWTH: f64 = 4.0;
/// After this many target latencies, a transaction that waits for a lock leaves its windows to those without a conflict.
const MAX_LATE_COUNT: u32 = 3;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// A query costs less than a commit, so its windows are this many times larger.
const QUERY_SIZE_FACTOR: f64 = 4.0;

/// `None` names the window of the node.
pub(super) type WindowKey = Option<TimelineId>;

/// A transaction's part of the windows.
#[derive(Debug)]
pub(super) struct AttemptShare {
    /// Sorted.
    timelines: SmallVec<[TimelineId; 8]>,
    is_query: bool,
    /// `None` while it is queued.
    started_at: Option<Duration>,
    /// When it is next counted as late.
    late_at: Duration,
    late_count: u32,
    /// For a query, the duration of its longest complete round.
    max_round_latency: Duration,
}

impl AttemptShare {
    fn get_width(&self) -> u32 {
        self.timelines.len().min(MAX_WIDTH) as u32
    }

    /// The window of the node comes first.
    fn iter_keys(&self) -> impl Iterator<Item = WindowKey> {
        [None].into_iter().chain(self.timelines.iter().copied().map(Some))
    }

    fn contains(&self, key: WindowKey) -> bool {
        key.is_none_or(|timeline| self.timelines.binary_search(&timeline).is_ok())
    }

    fn is_healthy(&self, context: &Context) -> bool {
        self.timelines.iter().all(|&timeline| context.services.router.get_health(timeline) == Health::Healthy)
    }

    fn schedule_check(&mut self, context: &Context, timers: &mut Timers<TaskId>, task: TaskId) {
        let target_latency = context.services.timeouts().attempt_latency;
        self.late_at = context.host.now.monotonic + target_latency;
        timers.schedule(context.host.now.monotonic, target_latency, task);
    }
}

impl Transaction {
    pub(super) fn record_round_latency(&mut self, latency: Duration) {
        if let Some(share) = self.admission.attempt_share.as_mut().filter(|share| share.is_query) {
            (share.max_round_latency, share.late_count) = (share.max_round_latency.max(latency), 0);
        }
    }
}

/// The windows of calls and handlers, or those of queries.
#[derive(Debug, Default)]
struct WindowSet {
    is_for_queries: bool,
    windows: FxHashMap<WindowKey, CongestionWindow>,
    /// The number of transactions in flight for each root that has any, and their sum.
    counts_by_root: FxHashMap<TimelineId, usize>,
    total_count: usize,
    swept_at: Duration,
}

#[derive(Debug)]
pub(super) struct AttemptWindows {
    call_windows: WindowSet,
    query_windows: WindowSet,
    /// Those of the first rounds of queries. Unlike a later reply, each includes a confirmation of the leadership.
    pub base_latencies: BaseLatencies,
    refused_queries: RefusedQueries,
    /// The methods that have returned without using a timeline from which they had fetched.
    overfetching_methods: FxHashSet<String>,
    pub timers: Timers<TaskId>,
}

impl AttemptWindows {
    pub fn new() -> Self {
        Self {
            call_windows: WindowSet::default(),
            query_windows: WindowSet { is_for_queries: true, ..WindowSet::default() },
            base_latencies: BaseLatencies::default(),
            refused_queries: RefusedQueries::default(),
            overfetching_methods: FxHashSet::default(),
            timers: Timers::new(),
        }
    }

    /// Returns false if `transaction` need not wait for the window of `timeline` only because it prefetches from there.
    pub fn is_prefetch_counted(&self, transaction: &Transaction, timeline: TimelineId) -> bool {
        let set = if transaction.is_query() { &self.query_windows } else { &self.call_windows };
        !self.overfetching_methods.contains(&transaction.invocation.method)
            || set.windows.get(&Some(timeline)).is_none_or(CongestionWindow::has_room)
    }

    /// `workspace` is that of a complete execution.
    pub fn record_used_timelines(&mut self, transaction: &Transaction, workspace: &Workspace) {
        let Some(share) = &transaction.admission.attempt_share else { return };
        let (used, method) = (workspace.list_timelines(), &transaction.invocation.method);
        let is_used =
            |timeline: &TimelineId| *timeline == transaction.get_root() || used.binary_search(timeline).is_ok();
        if !share.timelines.iter().all(is_used) && !self.overfetching_methods.contains(method) {
            self.overfetching_methods.insert(method.clone());
        }
    }

    fn get_window_set(&mut self, is_query: bool) -> &mut WindowSet {
        if is_query { &mut self.query_windows } else { &mut self.call_windows }
    }

    /// Without congestion, a slow round waits for a lock or a distant timeline, and smaller windows would not shorten it.
    fn get_target_round_latency(&self, context: &Context, share: &AttemptShare) -> Duration {
        let timeouts = context.services.timeouts();
        let round_latency = timeouts.get_round_latency(self.base_latencies.estimate_round_latency(&share.timelines));
        let is_congested = self.base_latencies.has_congestion(context.host.now.monotonic, &share.timelines);
        if is_congested { round_latency } else { round_latency.max(timeouts.attempt_latency) }
    }

    fn start_transaction(&mut self, context: &Context, transaction: &mut Transaction) {
        let root = transaction.get_root();
        let share = transaction.admission.attempt_share.as_mut().expect("it has a share");
        self.get_window_set(share.is_query).start_transaction(context, root, share);
        if share.started_at.is_none() {
            share.started_at = Some(context.host.now.monotonic);
            if !share.is_query {
                share.schedule_check(context, &mut self.timers, transaction.id);
            }
        }
    }
}

impl WindowSet {
    fn get_window(&mut self, context: &Context, key: WindowKey) -> &mut CongestionWindow {
        self.windows.entry(key).or_insert_with(|| {
            let node_size =
                MIN_INITIAL_NODE_SIZE.max(INITIAL_TOTAL_SIZE / context.host.placement.get_node_count().max(1) as f64);
            let size_factor = if self.is_for_queries { QUERY_SIZE_FACTOR } else { 1.0 };
            let size = size_factor * node_size * if key.is_some() { INITIAL_TIMELINE_FRACTION } else { 1.0 };
            let mut window = CongestionWindow::new(&context.services.settings, size, size * MIN_SIZE_FRACTION);
            window.has_burst_estimates = !self.is_for_queries;
            window
        })
    }

    fn remove_idle_windows(&mut self, now: Duration) {
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.swept_at = now;
            self.windows.retain(|_, window| !window.is_idle(now, SWEEP_INTERVAL));
        }
    }

    /// Returns the fullest window among `keys` that has no room. A root with less than half of an equal share of the node's
    /// window does not wait for that.
    fn find_bottleneck(&self, root: TimelineId, keys: impl Iterator<Item = WindowKey>) -> Option<WindowKey> {
        let is_below_share =
            || 2 * (self.counts_by_root.get(&root).unwrap_or(&0) + 1) * self.counts_by_root.len() <= self.total_count;
        keys.filter_map(|key| Some((key, self.windows.get(&key)?)))
            .filter(|(key, window)| !(window.has_room() || (key.is_none() && is_below_share())))
            .max_by(|(_, first), (_, second)| first.get_utilization().total_cmp(&second.get_utilization()))
            .map(|(key, _)| key)
    }

    fn start_transaction(&mut self, context: &Context, root: TimelineId, share: &AttemptShare) {
        *self.counts_by_root.entry(root).or_default() += 1;
        self.total_count += 1;
        let now = context.host.now.monotonic;
        share.iter_keys().for_each(|key| self.get_window(context, key).start_transaction(now, share.get_width()));
    }

    fn end_transaction(&mut self, context: &Context, root: TimelineId, share: &AttemptShare, growth: f64) {
        let count = self.counts_by_root.remove(&root).expect("the root has a transaction in flight") - 1;
        self.counts_by_root.extend((count > 0).then_some((root, count)));
        self.total_count -= 1;
        self.resize_windows(context, share, |window| window.record_end(share.get_width(), growth));
    }

    fn resize_windows(&mut self, context: &Context, share: &AttemptShare, resize: impl Fn(&mut CongestionWindow)) {
        let mut max_size = f64::MAX;
        for key in share.iter_keys() {
            let window = self.get_window(context, key);
            resize(window);
            let size = window.limit_size(max_size);
            if key.is_none() {
                max_size = size * MAX_TIMELINE_FRACTION;
            }
        }
    }
}

impl Executor {
    /// Returns `transaction` if it may send requests to `timelines`. Otherwise it waits for a window, or has been refused.
    ///
    /// The background threads bound the rate of their lane, and a stream has a window of its own. A query that has a share
    /// does not wait for further timelines, because its snapshot would age.
    pub(super) fn enter_attempt_windows(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        timelines: impl Iterator<Item = TimelineId>,
    ) -> Option<Box<Transaction>> {
        let (root, now) = (transaction.get_root(), context.host.now.monotonic);
        let is_query = transaction.is_query();
        let is_limited = match transaction.get_origin() {
            Some(Origin::Client(_) | Origin::Delivery) => true,
            None => transaction.admission.attempt_share.is_none() && !matches!(transaction.kind, Kind::ScanQuery),
            Some(Origin::Outcome(_) | Origin::Upgrade { .. } | Origin::Scan) => false,
        };
        if !is_limited || transaction.lane != Lane::Inline || transaction.admission.stream_share.is_some() {
            return Some(transaction);
        }
        // A query still fetches from its healthy timelines, and an overload can be the reason why another is not healthy.
        let is_counted = |&timeline: &_| !is_query || context.services.router.get_health(timeline) == Health::Healthy;
        let mut timelines: SmallVec<_> = timelines.filter(is_counted).chain([root]).collect();
        timelines.sort_unstable();
        timelines.dedup();
        let mut share = AttemptShare {
            timelines,
            is_query,
            started_at: None,
            late_at: Duration::MAX,
            late_count: 0,
            max_round_latency: Duration::ZERO,
        };
        let is_new =
            |&key: &WindowKey| !transaction.admission.attempt_share.as_ref().is_some_and(|held| held.contains(key));
        if share.timelines.len() == 1
            || !share.iter_keys().any(|key| is_new(&key))
            || !(is_query || share.is_healthy(context))
        {
            return Some(transaction);
        }
        let windows = self.attempt_windows.get_window_set(is_query);
        windows.remove_idle_windows(now);
        // One that has reservations would delay others while it waits.
        let bottleneck = windows
            .find_bottleneck(root, share.iter_keys().filter(is_new))
            .filter(|_| transaction.reservations.is_empty());
        let Some(key) = bottleneck else {
            let held = transaction.admission.attempt_share.take();
            if let Some(held) = &held {
                windows.end_transaction(context, root, held, 0.0);
                share = AttemptShare { timelines: share.timelines, ..*held };
            }
            transaction.admission.attempt_share = Some(share);
            self.attempt_windows.start_transaction(context, &mut transaction);
            held.into_iter().for_each(|held| self.start_queued_transactions(context, &held));
            return Some(transaction);
        };
        let window = windows.get_window(context, key);
        // A query that has left its windows during a stall was already admitted.
        let is_refusable = !(transaction.get_flow().is_message || (is_query && transaction.reads.round > 0));
        if let Err(overload) = window.queue_transaction(now, transaction.id, share.get_width(), is_refusable) {
            self.refuse_for_window(context, transaction, key, overload);
            return None;
        }
        let held = transaction.admission.attempt_share.replace(share);
        self.suspend(context, transaction, Phase::AwaitingWindow { has_foreign_sequencer: false });
        held.into_iter().for_each(|held| self.release_share(context, root, &held, 0.0));
        None
    }

    /// Ends the transaction's use of its windows. If it `is_complete`, with an outcome or by joining a stream, they grow
    /// towards the size that its latency allows.
    pub(super) fn leave_attempt_windows(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
        is_complete: bool,
    ) {
        let Some(share) = transaction.admission.attempt_share.take() else { return };
        let Some(started_at) = share.started_at else { return };
        let (latency, target_latency) = if share.is_query {
            (share.max_round_latency, self.attempt_windows.get_target_round_latency(context, &share))
        } else {
            let started_at = started_at.min(transaction.admission.first_conflict_at.unwrap_or(started_at));
            (context.host.now.monotonic - started_at, context.services.timeouts().attempt_latency)
        };
        let headroom = target_latency.div_duration_f64(latency) - 1.0;
        // A slow link leaves little headroom, so the windows double with each round trip until a query is late in one.
        let windows = &mut self.attempt_windows.query_windows;
        let is_in_slow_start = share.is_query
            && headroom > 0.0
            && !share.iter_keys().any(|key| windows.get_window(context, key).has_been_late());
        let growth = if is_complete { (headroom / 2.0).clamp(f64::from(is_in_slow_start), MAX_GROWTH) } else { 0.0 };
        self.release_share(context, transaction.get_root(), &share, growth);
    }

    /// Refuses the new `transaction` if it repeats a query whose window still has a long queue. Otherwise returns it.
    pub(super) fn admit_repeated_query(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
    ) -> Option<Box<Transaction>> {
        let now = context.host.now.monotonic;
        if transaction.is_query()
            && let Some(key) = self.attempt_windows.refused_queries.find_window(now, &transaction.invocation)
            && let Some(window) = self.attempt_windows.query_windows.windows.get(&key)
            // Repeats get no burst allowance.
            && let Err(overload) = window.check_queue_delay(now, Duration::MAX)
        {
            self.refuse_for_window(context, transaction, key, overload);
            return None;
        }
        Some(transaction)
    }

    fn refuse_for_window(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        key: WindowKey,
        overload: Overload,
    ) {
        let is_query = transaction.is_query();
        if is_query {
            let now = context.host.now.monotonic;
            self.attempt_windows.refused_queries.record_refusal(now, &transaction.invocation, key);
        }
        let kind = if is_query { "queries" } else { "commits" };
        let cause = key.map_or_else(|| format!("{kind} across timelines"), |id| format!("{kind} in timeline {id}"));
        let failure = context.describe_delay(&cause, overload);
        self.refuse(context, transaction, failure);
    }

    fn release_share(&mut self, context: &mut Context, root: TimelineId, share: &AttemptShare, growth: f64) {
        self.attempt_windows.get_window_set(share.is_query).end_transaction(context, root, share, growth);
        self.start_queued_transactions(context, share);
    }

    /// Resumes the transactions for which the end of `released` has made room.
    fn start_queued_transactions(&mut self, context: &mut Context, released: &AttemptShare) {
        let now = context.host.now.monotonic;
        for key in released.iter_keys() {
            while let Some((task, overload)) = self
                .attempt_windows
                .get_window_set(released.is_query)
                .get_window(context, key)
                .pop_overdue_transaction(now)
            {
                let transaction = self.waiting.remove(&task).expect("a queued transaction waits until it is resumed");
                self.refuse_for_window(context, transaction, key, overload);
            }
            while let Some((task, _)) =
                self.attempt_windows.get_window_set(released.is_query).get_window(context, key).pop_transaction(now)
            {
                let next = self.waiting.get_mut(&task).expect("a queued transaction waits until it is resumed");
                self.attempt_windows.start_transaction(context, next);
                next.phase = Phase::Ready;
                self.resumed.push_back(task);
            }
        }
    }

    pub(super) fn review_attempt_windows(&mut self, context: &mut Context) {
        let round_trip = context.host.timelines.get_round_trip();
        self.attempt_windows.base_latencies.record_round_trip(context.host.now.monotonic, round_trip);
        while let Some(tasks) = self.attempt_windows.timers.pop_due(context.host.now.monotonic) {
            tasks.into_iter().for_each(|task| self.check_attempt_latency(context, task));
        }
    }

    /// Like [`Self::check_attempt_latency`], for the `round` of a query.
    pub(super) fn check_round_latency(&mut self, context: &mut Context, transaction: &mut Transaction, round: &Round) {
        let Some(share) = transaction.admission.attempt_share.as_mut().filter(|share| share.is_query) else { return };
        let (age, attempt_latency) =
            (context.host.now.monotonic - round.started_at, context.services.timeouts().attempt_latency);
        let is_healthy = |timeline| context.services.router.get_health(timeline) == Health::Healthy;
        if !round.iter_pending_timelines().all(is_healthy) || age >= attempt_latency * MAX_LATE_COUNT {
            return self.leave_attempt_windows(context, transaction, false);
        }
        let is_first_sample = transaction.reads.round == 1
            && !round.iter_pending_timelines().all(|timeline| self.attempt_windows.base_latencies.has_sample(timeline));
        let target_latency = if is_first_sample {
            attempt_latency
        } else {
            self.attempt_windows.get_target_round_latency(context, share)
        };
        if share.late_count < MAX_LATE_COUNT && age >= target_latency * (share.late_count + 1) {
            share.late_count += 1;
            self.attempt_windows.query_windows.resize_windows(context, share, |window| {
                // The queries of a mostly empty window have not caused the delay.
                if window.get_utilization() >= 0.5 {
                    window.record_late_attempt(share.get_width());
                }
            });
        }
    }

    /// Shrinks the windows of a transaction that is late. One that waits for a failed timeline leaves them instead.
    fn check_attempt_latency(&mut self, context: &mut Context, task: TaskId) {
        let Some(transaction) = self.waiting.get_mut(&task) else { return };
        let (root, now) = (transaction.get_root(), context.host.now.monotonic);
        let Some(mut share) = transaction.admission.attempt_share.take_if(|share| now >= share.late_at) else { return };
        share.late_count += 1;
        let is_blocked = matches!(transaction.phase, Phase::Fetching(_)) && !transaction.reservations.is_empty();
        if !share.is_healthy(context) || (is_blocked && share.late_count >= MAX_LATE_COUNT) {
            return self.release_share(context, root, &share, 0.0);
        }
        self.attempt_windows
            .call_windows
            .resize_windows(context, &share, |window| window.record_late_attempt(share.get_width()));
        share.schedule_check(context, &mut self.attempt_windows.timers, task);
        transaction.admission.attempt_share = Some(share);
    }
}
