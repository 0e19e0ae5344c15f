//! Runs transactions from their arrival to their answer.
//!
//! A transaction is never suspended inside application code. It passes through the [`stages`]: it executes, and then fetches what
//! was missing and executes again, or commits. Retries, duplicates and recovery after a lost message all return to its deduplication.

mod answers;
mod attempts;
mod background;
mod call;
mod commits;
mod deduplication;
mod execution;
mod fetch_plans;
mod fetch_window;
mod fetching;
mod follower_check;
mod guesses;
mod job_queue;
mod large_attempts;
mod large_commits;
mod live_queries;
mod loading;
pub(crate) mod logged_ids;
mod long_queries;
mod permits;
mod phase_times;
mod predictions;
mod queries;
mod query_order;
mod read_confirmations;
mod reads;
mod repeats;
mod replaced_tokens;
mod requests;
mod reservations;
mod retries;
mod round;
mod scan_tasks;
mod scheduling;
mod slow_calls;
mod snapshot_reads;
mod source;
mod stages;
mod stalled_handlers;
mod streaming;
mod transaction;
mod undecided_calls;
mod upgrades;
mod waiting;

use std::{
    collections::{BTreeMap, VecDeque},
    io::BufReader,
    time::Duration,
};

pub use background::{BackgroundJob, JobId, JobResult};
pub use replaced_tokens::TokenKeys;
pub(crate) use requests::{Target, describe_unavailable};
use rustc_hash::FxHashMap;
pub(crate) use scan_tasks::ScanTask;
use vatline_commit::AttemptId;
use vatline_model::{ByteReserve, Reference, TimelineId, client::ResponseBody, prefetch::PREFETCH_GROUP_SIZE};

use self::{
    attempts::Attempt,
    call::{Call, Origin},
    guesses::{Guesses, Guessing},
    job_queue::JobQueue,
    queries::Query,
    scheduling::{QueuedTurn, create_turn_queue},
    transaction::{Kind, Phase, Transaction},
};
use crate::{
    Settings,
    admission::{ByteShare, FairQueue, Limits},
    claim::Claim,
    outcomes::OutcomeId,
    stream::HotHints,
    wire::TaskId,
};

/// Limits the log's reserve to this share of the shard's memory. The margin in which followers accept its entries is a share too.
const LOG_RESERVE_DIVISOR: usize = 512;

/// BLAKE3 computes 16 blocks at once for about the price of two.
const SEED_BUFFER_BYTES: usize = 1024;

pub(crate) struct Executor {
    next_task: u64,
    /// The source of the seeds of invocations.
    seeds: BufReader<blake3::OutputReader>,
    /// Transactions that have not run yet, and resumed ones whose vat has exceeded its share.
    turns: FairQueue<QueuedTurn>,
    pub direct_turns: scheduling::DirectTurns,
    jobs: JobQueue,
    /// The latest handler that has started although memory was exhausted.
    draining_handler: Option<TaskId>,
    next_review_at: Duration,
    /// Transactions that have run.
    waiting: FxHashMap<TaskId, Box<Transaction>>,
    /// Those of `waiting` that can run again. They go before `turns`, since they may hold locks.
    resumed: VecDeque<TaskId>,
    /// The first waiting call with each id.
    originals: BTreeMap<(TimelineId, OutcomeId), TaskId>,
    repeat_bytes: ByteShare,
    /// Counts the running upgrades beyond the first of each requester.
    extra_upgrades: ByteShare,
    undecided_calls: undecided_calls::UndecidedCalls,
    attempts: FxHashMap<AttemptId, Attempt>,
    large_attempts: large_attempts::LargeAttempts,
    fetch_window: fetch_window::FetchWindow,
    streamed_attempts: FxHashMap<AttemptId, TaskId>,
    pub hot_hints: HotHints,
    guesses: Guesses,
    fetch_plans: fetch_plans::FetchPlans,
    limits: Limits,
    large_commits: large_commits::LargeCommits,
    /// For small turns while the log is backlogged, so that large writers do not starve quiet vats.
    log_reserve: ByteReserve,
    long_queries: long_queries::LongQueries,
    slow_calls: slow_calls::SlowCallLog,
    scan_results: Vec<(TaskId, ResponseBody)>,
}

impl Executor {
    pub fn new(settings: &Settings, first_task: u64, seeds: blake3::OutputReader) -> Self {
        Self {
            next_task: first_task,
            slow_calls: Default::default(),
            seeds: BufReader::with_capacity(SEED_BUFFER_BYTES, seeds),
            turns: create_turn_queue(settings),
            direct_turns: Default::default(),
            jobs: JobQueue::new(),
            repeat_bytes: ByteShare::default(),
            extra_upgrades: ByteShare::default(),
            undecided_calls: Default::default(),
            draining_handler: None,
            next_review_at: Duration::ZERO,
            waiting: FxHashMap::default(),
            resumed: VecDeque::new(),
            originals: BTreeMap::new(),
            attempts: FxHashMap::default(),
            large_attempts: Default::default(),
            fetch_window: Default::default(),
            streamed_attempts: FxHashMap::default(),
            hot_hints: HotHints::default(),
            guesses: Guesses::default(),
            fetch_plans: Default::default(),
            limits: Limits::default(),
            large_commits: Default::default(),
            log_reserve: ByteReserve::new(
                scheduling::LOG_RESERVE_BYTES.min(settings.memory.get_shard_bytes() / LOG_RESERVE_DIVISOR),
            ),
            long_queries: Default::default(),
            scan_results: Vec::new(),
        }
    }

    pub fn has_bulk_work(&self) -> bool {
        self.large_attempts.has_work() || self.fetch_window.has_work()
    }

    /// Sends a bounded part of the large prepares and of the queued fetches.
    pub fn run_bulk_step(&mut self, context: &mut crate::context::Context) {
        self.send_large_prepares(context);
        self.send_queued_fetches(context);
    }

    pub fn has_queued_turn(&self) -> bool {
        self.turns.has_ready_entry()
    }

    pub fn has_ready_work(&self) -> bool {
        self.turns.has_ready_entry() || self.has_resumed_turn()
    }

    /// Returns when the work that cannot start must be looked at again.
    pub fn get_review_deadline(&self) -> Duration {
        if self.turns.len() > 0 || self.jobs.has_queued_job() || self.limits.has_queued_task() {
            self.next_review_at
        } else {
            Duration::MAX
        }
    }

    /// Iterates over the target and the claim of the new transactions that are likely to run next.
    pub fn iter_admitted(&self) -> impl Iterator<Item = (&Reference, Option<Claim>)> {
        self.turns.iter_next(PREFETCH_GROUP_SIZE).filter_map(|turn| match turn {
            QueuedTurn::New(transaction) => Some((&transaction.invocation.target, transaction.get_claim())),
            QueuedTurn::Resumed(_) => None,
        })
    }

    pub fn iter_waiting_roots(&self) -> impl Iterator<Item = TimelineId> {
        self.waiting.values().map(|transaction| transaction.get_root())
    }

    /// Returns the earliest time that a call can still commit with. One that has not run gets its time when it does.
    pub fn find_earliest_call_time_ms(&self) -> Option<u64> {
        self.waiting.values().filter(|waiting| !waiting.is_query()).map(|call| call.invocation.wall_time_ms).min()
    }

    pub fn has_resumed_turn(&self) -> bool {
        !self.resumed.is_empty() || self.limits.find_ready_resource(|_| false).is_some()
    }

    pub fn get_running_count(&self) -> usize {
        self.turns.len() + self.waiting.len()
    }

    fn create_task_id(&mut self) -> TaskId {
        self.next_task = self.next_task.wrapping_add(1);
        TaskId(self.next_task)
    }
}
