//! Runs transactions from their arrival to their answer.
//!
//! A transaction is never suspended inside application code. Whenever something that it waits for arrives, it goes
//! through [`Executor::advance`] again: look for an existing outcome, execute, and then fetch
//! what was missing, commit, or join a stream. Retries, duplicates and recovery after a lost message are all that one path.

mod advance;
mod answers;
mod attempt_windows;
mod attempts;
mod background;
mod backlog;
mod base_latencies;
mod fetch_window;
mod fetching;
mod growing_reservations;
mod guesses;
mod job_queue;
mod large_attempts;
mod large_commits;
mod long_queries;
mod queries;
mod query_order;
mod refused_queries;
mod renewals;
mod repeats;
mod requests;
mod retries;
mod round;
mod scheduling;
mod slow_calls;
mod source;
mod stalled_handlers;
mod streaming;
mod upgrades;
mod waiting;
mod windows;

use std::{
    collections::{BTreeMap, VecDeque},
    io::BufReader,
    time::Duration,
};

pub use background::{BackgroundJob, JobId, JobResult};
pub(crate) use requests::{Target, describe_unavailable};
use rustc_hash::FxHashMap;
use vatline_commit::AttemptId;
use vatline_model::{
    ByteReserve, Epoch, Failure, Invocation, Lane, Reference, Row, RowAddress, TimelineId,
    prefetch::PREFETCH_GROUP_SIZE,
};

use self::{
    attempts::Attempt,
    backlog::Backlog,
    guesses::{Guesses, Guessing},
    job_queue::JobQueue,
    large_commits::LargeCommits,
    round::Round,
    scheduling::{QueuedTurn, create_turn_queue},
};
use crate::{
    Requester, Settings,
    admission::{ByteShare, CongestionWindow, FairQueue},
    cells::{Fetched, Footprints},
    claim::Claim,
    outcomes::{OutcomeId, Verdict},
    stream::HotHints,
    wire::{Priority, TaskId},
};

/// BLAKE3 computes 16 blocks at once for about the price of two.
const SEED_BUFFER_BYTES: usize = 1024;

#[derive(Debug)]
enum Origin {
    Call {
        requester: Requester,
        claim: Claim,
    },
    /// A request for an outcome: a call that fails with `cancelled`, and is answered without its result.
    Outcome {
        requester: Requester,
        claim: Claim,
    },
    Delivery {
        claim: Claim,
    },
    Query {
        requester: Requester,
    },
    /// The upgrade of an object that `query` needs.
    Upgrade {
        query: TaskId,
        claim: Claim,
    },
}

#[derive(Debug)]
enum Phase {
    /// Running, or in the queue to run.
    Ready,
    /// Until its next timer.
    Sleeping,
    Fetching(Round),
    Committing {
        verdict: Verdict,
        footprints: Footprints,
    },
    Streaming(Box<streaming::StreamedAttempt>),
    /// Until a congestion window has room.
    AwaitingWindow {
        /// It is the window of a sequencer whose timeline the transaction does not use.
        has_foreign_sequencer: bool,
    },
    /// A query waits until this timeline is no longer suspected.
    AwaitingTimeline(TimelineId),
    CheckingDeploy,
    /// A query waits for the upgrades of outdated objects.
    Upgrading(Box<upgrades::Upgrades>),
    InBackground,
    /// Until an earlier request with the same id has finished.
    Repeating,
}

/// The state of a transaction's background job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Job {
    is_waiting: bool,
    /// The rows that the job holds must not be used again.
    is_stale: bool,
}

#[derive(Debug)]
struct Transaction {
    id: TaskId,
    priority: Priority,
    /// The leadership of the root under which it started.
    epoch: Epoch,
    invocation: Invocation,
    /// Empty unless the caller chose the id. The claim has only its digest.
    idempotency_key: String,
    origin: Origin,
    phase: Phase,
    cache: Fetched,
    /// Present if its latest execution, or its next, reads a snapshot.
    query: Option<Box<queries::Query>>,
    /// Takes the place of execution.
    forced_failure: Option<Failure>,
    /// Those of its latest execution. They are published with that execution's verdict.
    console_lines: Vec<vatline_model::ConsoleLine>,
    lane: Lane,
    guessing: Guessing,
    job: Option<Job>,
    /// Distinguishes the replies to its successive requests.
    round: u32,
    /// The number of incomplete executions since the last conflict.
    incomplete_count: u32,
    /// At [`streaming::MAX_REFUSAL_SCORE`] it no longer joins streams.
    refusal_score: u32,
    /// Its executions prefer these to newer rows: the hot rows that an incomplete execution has read, and the rows on which a
    /// sequencer has found its locks insufficient.
    pinned_rows: BTreeMap<RowAddress, Row>,
    /// The sequencer has found the locks of `last_submission` insufficient.
    is_uncovered: bool,
    /// The [`crate::stream::Widening::range_row_count`] of its latest streamed attempt.
    range_row_count: Option<u32>,
    /// Its latest attempt, if that was streamed and has ended.
    last_submission: Option<std::sync::Arc<crate::stream::Submission>>,
    window: Option<windows::WindowShare>,
    attempt_share: Option<attempt_windows::AttemptShare>,
    /// The timelines where it may hold a reservation.
    reserved: Vec<TimelineId>,
    /// The number of its consecutive rounds of reservations, with no release between them.
    reservation_count: u32,
    /// Those of its latest reservations.
    lock_sets: Footprints,
    /// See [`growing_reservations`].
    has_changing_keys: bool,
    /// A complete execution that is submitted again once its channels are reserved.
    pending_commit: Option<Box<(Verdict, Footprints)>>,
    /// Rows whose counters it reserves exclusively, because an addition was refused.
    exact_rows: Vec<RowAddress>,
    started_at: Duration,
    /// The time after which nobody waits for its answer, so that it is not executed again.
    deadline: Duration,
    has_had_job: bool,
    /// Set if it is in the [`Backlog`].
    first_conflict_at: Option<Duration>,
    /// An attempt that included it may still commit.
    is_in_doubt: bool,
    /// It is a query whose rows do not form a snapshot.
    is_restarting: bool,
    is_prefetching: bool,
    has_checked_deploy: bool,
    /// It has waited in vain for spare vats, so the execution that confirms the failure does not wait again.
    has_vat_timeout: bool,
    /// It has started on [`Executor::log_reserve`].
    is_on_log_reserve: bool,
    has_timer: bool,
    has_renewal_timer: bool,
    /// Until then, its reservations are renewed also while it waits.
    extension_end: Duration,
    /// It is in [`Executor::originals`].
    is_original: bool,
    /// Later requests with the same id, each with its part of [`Executor::repeat_bytes`].
    repeats: Vec<(TaskId, ByteShare)>,
}

impl Transaction {
    fn get_root(&self) -> TimelineId {
        self.invocation.target.timeline
    }

    fn is_query(&self) -> bool {
        matches!(self.origin, Origin::Query { .. })
    }

    fn get_claim(&self) -> Option<Claim> {
        match self.origin {
            Origin::Call { claim, .. }
            | Origin::Outcome { claim, .. }
            | Origin::Delivery { claim }
            | Origin::Upgrade { claim, .. } => Some(claim),
            Origin::Query { .. } => None,
        }
    }

    fn publish_console_lines(&mut self, host: &mut crate::Host) {
        host.engine.publish_console_lines(std::mem::take(&mut self.console_lines));
    }

    fn begin_execution(&mut self, host: &crate::Host) {
        self.console_lines.clear();
        // With a new time, the keys that it derives from the time would be outside its reservations again.
        let is_repeated = self.reservation_count > 1 && !self.reserved.is_empty();
        if !is_repeated || self.get_claim().is_some() {
            let is_continuation = is_repeated || self.incomplete_count > 0 || self.is_uncovered;
            crate::claim::update_wall_time(&mut self.invocation, host, is_continuation);
        }
        match self.get_active_query() {
            Some(query) => query.has_guessed = false,
            None => self.query = None,
        }
    }

    fn invalidate_cache(&mut self) {
        self.cache.invalidate();
        if let Some(query) = &mut self.query {
            query.clear_reads();
        }
        self.pending_commit = None;
        self.pinned_rows.clear();
        self.is_uncovered = false;
        self.guessing = Guessing::Ended;
        self.incomplete_count = 0;
        if let Some(job) = &mut self.job {
            job.is_stale = true;
        }
    }
}

pub(crate) struct Executor {
    next_task: u64,
    /// The source of the seeds of invocations.
    seeds: BufReader<blake3::OutputReader>,
    /// Transactions that have not run yet, and resumed ones whose vat has exceeded its share.
    turns: FairQueue<QueuedTurn>,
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
    attempts: BTreeMap<AttemptId, Attempt>,
    large_attempts: large_attempts::LargeAttempts,
    fetch_window: fetch_window::FetchWindow,
    streamed_attempts: FxHashMap<AttemptId, TaskId>,
    pub hot_hints: HotHints,
    guesses: Guesses,
    /// By sequencer.
    windows: BTreeMap<TimelineId, CongestionWindow>,
    attempt_windows: attempt_windows::AttemptWindows,
    large_commits: LargeCommits,
    backlog: Backlog,
    /// For small turns while the log is backlogged, so that large writers do not starve quiet vats.
    log_reserve: ByteReserve,
    long_queries: long_queries::LongQueries,
    slow_calls: slow_calls::SlowCallLog,
}

impl Executor {
    pub fn new(settings: &Settings, first_task: u64, seeds: blake3::OutputReader) -> Self {
        Self {
            next_task: first_task,
            slow_calls: Default::default(),
            seeds: BufReader::with_capacity(SEED_BUFFER_BYTES, seeds),
            turns: create_turn_queue(settings),
            jobs: JobQueue::new(),
            repeat_bytes: ByteShare::default(),
            draining_handler: None,
            next_review_at: Duration::ZERO,
            waiting: FxHashMap::default(),
            resumed: VecDeque::new(),
            originals: BTreeMap::new(),
            attempts: BTreeMap::new(),
            large_attempts: Default::default(),
            fetch_window: Default::default(),
            streamed_attempts: FxHashMap::default(),
            hot_hints: HotHints::default(),
            guesses: Guesses::default(),
            windows: BTreeMap::new(),
            attempt_windows: attempt_windows::AttemptWindows::new(),
            large_commits: LargeCommits::default(),
            backlog: Backlog::default(),
            log_reserve: ByteReserve::new(scheduling::LOG_RESERVE_BYTES),
            long_queries: Default::default(),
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

    pub fn has_ready_work(&self) -> bool {
        self.turns.has_ready_entry() || !self.resumed.is_empty()
    }

    /// Returns when the turns and jobs that cannot start, or else the transactions in flight, must be looked at again.
    pub fn get_review_deadline(&self) -> Duration {
        if self.turns.len() > 0 || self.jobs.has_queued_job() {
            self.next_review_at
        } else {
            self.attempt_windows.timers.get_deadline().unwrap_or(Duration::MAX)
        }
    }

    /// Iterates over the target and the claim of the new transactions that are likely to run next.
    pub fn iter_admitted(&self) -> impl Iterator<Item = (&Reference, Option<Claim>)> {
        self.turns.iter_next(PREFETCH_GROUP_SIZE).filter_map(|turn| match turn {
            QueuedTurn::New(transaction) => Some((&transaction.invocation.target, transaction.get_claim())),
            QueuedTurn::Resumed(_) => None,
        })
    }

    pub fn has_resumed_turn(&self) -> bool {
        !self.resumed.is_empty()
    }

    pub fn get_running_count(&self) -> usize {
        self.turns.len() + self.waiting.len()
    }

    fn create_task_id(&mut self) -> TaskId {
        self.next_task = self.next_task.wrapping_add(1);
        TaskId(self.next_task)
    }
}
