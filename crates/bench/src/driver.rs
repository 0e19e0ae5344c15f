//! The open-loop load generator.
//!
//! A pacing thread draws Poisson arrivals and, at each tick, gives those that are due to one worker in turn. A worker
//! is a thread with its own client, ledger and statistics, so that workers share nothing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::{
    runtime::Runtime,
    sync::{Semaphore, mpsc},
    task::unconstrained,
    time::{sleep, timeout_at},
};
use vatline_client::{
    CallOptions, Client, ClientConfig, Error, ErrorCode, Failure, Outcome, PreparedCall, Token, Value,
};

use crate::{
    cluster::{RETRY_TIMEOUT, create_runtime, is_caused_by_outage, retry_request},
    statistics::{Kind, Statistics},
    violations::Violations,
};

/// Per worker. Further requests wait in a queue, at no cost, and that wait is part of their latency. Without the limit,
/// the timers of a backlog keep a worker too busy to clear it.
const MAX_OUTSTANDING_REQUEST_COUNT: u32 = 20_000;
pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Request {
    pub target: Token,
    pub method: &'static str,
    pub arguments: SmallVec<[Value; 2]>,
    pub is_query: bool,
}

impl Request {
    pub fn call(target: Token, method: &'static str, arguments: impl IntoIterator<Item = Value>) -> Self {
        Self { target, method, arguments: arguments.into_iter().collect(), is_query: false }
    }

    pub fn query(target: Token, method: &'static str, arguments: impl IntoIterator<Item = Value>) -> Self {
        Self { is_query: true, ..Self::call(target, method, arguments) }
    }
}

/// When a request was first sent and when its outcome became known. It took effect between the two.
#[derive(Clone, Copy)]
pub struct Span {
    pub send_time: Instant,
    pub answer_time: Instant,
}

pub trait Workload: Send + Sync + 'static {
    type Operation: Copy + Send + Sync;
    /// What the generation of one operation remembers for the next.
    type GeneratorState: Default;
    /// The effects of the committed operations.
    type Ledger: Default + Send;

    const KINDS: &[Kind];

    /// Returns the ratio of all requests to those that count towards the rate.
    fn get_requests_per_transaction(&self) -> f64;

    fn generate_operation(&self, random: &mut SmallRng, state: &mut Self::GeneratorState) -> Self::Operation;

    /// Returns an index into [`Self::KINDS`].
    fn get_kind(&self, operation: &Self::Operation) -> usize;

    fn create_request(&self, operation: &Self::Operation) -> Request;

    /// Records a commit or a query's result. An error is a violation.
    fn record_result(
        &self,
        ledger: &mut Self::Ledger,
        operation: &Self::Operation,
        result: &Value,
        span: Span,
    ) -> Result<()>;

    /// Makes room for `transaction_count` further results. A ledger that grows during a run stalls its worker for
    /// tens of milliseconds, which would count as latency.
    fn reserve_ledger(&self, _ledger: &mut Self::Ledger, _transaction_count: f64) {}

    /// Returns the error with which the application must abort `operation`, if any.
    fn get_expected_error(&self, _operation: &Self::Operation) -> Option<ErrorCode> {
        None
    }
}

/// A period of the measurement with another rate. In a run with a burst, a refused request is not sent again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Burst {
    pub start: Duration,
    pub duration: Duration,
    pub rate: f64,
}

/// One run of one generator process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub rate: f64,
    pub burst: Option<Burst>,
    pub seed: u64,
    pub warmup: Duration,
    pub duration: Duration,
    pub timeout: Duration,
    pub tick: Duration,
    pub interval: Duration,
}

impl Plan {
    fn get_rate(&self, elapsed: Duration) -> f64 {
        let is_active =
            |burst: &Burst| (burst.start..burst.start + burst.duration).contains(&elapsed.saturating_sub(self.warmup));
        self.burst.filter(is_active).map_or(self.rate, |burst| burst.rate)
    }
}

/// What the thread that started a run can observe while it lasts.
pub struct Observation {
    pub measurement_start: Instant,
    pub measurement_end: Instant,
    pub commit_count: AtomicU64,
    /// Those of the workers.
    pub clients: Vec<Client>,
}

struct Worker<W: Workload> {
    runtime: Runtime,
    client: Client,
    ledger: W::Ledger,
}

/// Workers whose connections and ledgers last through several runs.
pub struct LoadGenerator<W: Workload> {
    workload: Arc<W>,
    workers: Vec<Worker<W>>,
    violations: Violations,
}

impl<W: Workload> LoadGenerator<W> {
    pub fn connect(config: &ClientConfig, workload: Arc<W>, thread_count: usize) -> Result<Self> {
        let create_worker = |_| {
            let (runtime, client) = (create_runtime()?, Client::new(config.clone())?);
            runtime.block_on(client.warm_connections())?;
            Ok(Worker { runtime, client, ledger: W::Ledger::default() })
        };
        let workers = (0..thread_count).map(create_worker).collect::<Result<_>>()?;
        Ok(Self { workload, workers, violations: Violations::default() })
    }

    /// Runs `plan`, and `observe` beside it on this thread. Returns when every call has an outcome.
    pub fn run<T>(&mut self, plan: &Plan, observe: impl FnOnce(&Observation) -> T) -> (Statistics, T) {
        let transaction_count = plan.rate * (plan.warmup + plan.duration).as_secs_f64() / self.workers.len() as f64;
        for worker in &mut self.workers {
            self.workload.reserve_ledger(&mut worker.ledger, transaction_count);
        }
        let start_time = Instant::now();
        let observation = Arc::new(Observation {
            measurement_start: start_time + plan.warmup,
            measurement_end: start_time + plan.warmup + plan.duration,
            commit_count: AtomicU64::new(0),
            clients: self.workers.iter().map(|worker| worker.client.clone()).collect(),
        });
        let workload = &self.workload;
        thread::scope(|scope| {
            let mut senders = Vec::new();
            let mut threads = Vec::new();
            for worker in &mut self.workers {
                let (sender, receiver) = mpsc::unbounded_channel();
                let observation = observation.clone();
                senders.push(sender);
                threads.push(scope.spawn(move || worker.run(workload.clone(), *plan, observation, receiver)));
            }
            scope.spawn(move || pace_arrivals(&**workload, plan, start_time, &senders));
            let observed = observe(&observation);
            let mut statistics = Statistics::new(W::KINDS.len(), plan.interval);
            for thread in threads {
                let (worker_statistics, violations) = thread.join().expect("a worker does not panic");
                statistics.merge(&worker_statistics);
                self.violations.merge(violations);
            }
            (statistics, observed)
        })
    }

    /// Returns the ledger of each worker, and the violations that single answers showed.
    pub fn finish(self) -> (Vec<W::Ledger>, Violations) {
        thread::scope(|scope| {
            for Worker { runtime, client, .. } in &self.workers {
                scope.spawn(|| runtime.block_on(client.clone().close()));
            }
        });
        (self.workers.into_iter().map(|worker| worker.ledger).collect(), self.violations)
    }
}

type Batch<W> = Vec<(Instant, <W as Workload>::Operation)>;

fn pace_arrivals<W: Workload>(
    workload: &W,
    plan: &Plan,
    start_time: Instant,
    workers: &[mpsc::UnboundedSender<Batch<W>>],
) {
    let mut random = SmallRng::seed_from_u64(plan.seed);
    let mut state = W::GeneratorState::default();
    let end = plan.warmup + plan.duration;
    let mut next_arrival = Duration::ZERO;
    for worker in workers.iter().cycle() {
        let now = start_time.elapsed();
        let mut batch = Vec::new();
        while next_arrival <= now && next_arrival < end {
            batch.push((start_time + next_arrival, workload.generate_operation(&mut random, &mut state)));
            let request_rate = plan.get_rate(next_arrival) * workload.get_requests_per_transaction();
            next_arrival += Duration::from_secs_f64((random.sample::<f64, _>(Exp1) / request_rate).min(1e9));
        }
        assert!(worker.send(batch).is_ok(), "a worker runs until its channel closes");
        if next_arrival >= end {
            return;
        }
        thread::sleep(next_arrival.max(now + plan.tick).saturating_sub(start_time.elapsed()));
    }
}

struct Records<W: Workload> {
    ledger: W::Ledger,
    statistics: Statistics,
    violations: Violations,
}

/// What the requests of one worker share during one run.
struct Context<W: Workload> {
    workload: Arc<W>,
    client: Client,
    plan: Plan,
    observation: Arc<Observation>,
    records: Mutex<Records<W>>,
}

impl<W: Workload> Worker<W> {
    fn run(
        &mut self,
        workload: Arc<W>,
        plan: Plan,
        observation: Arc<Observation>,
        mut batches: mpsc::UnboundedReceiver<Batch<W>>,
    ) -> (Statistics, Violations) {
        let records = Mutex::new(Records {
            ledger: std::mem::take(&mut self.ledger),
            statistics: Statistics::new(W::KINDS.len(), plan.interval),
            violations: Violations::default(),
        });
        let client = self.client.with_timeout(plan.timeout);
        let context = Arc::new(Context { workload, client, plan, observation, records });
        let slots = Arc::new(Semaphore::new(MAX_OUTSTANDING_REQUEST_COUNT as usize));
        self.runtime.block_on(async {
            while let Some(batch) = batches.recv().await {
                for (scheduled_time, operation) in batch {
                    // Acquiring is unconstrained, so that a batch is started whole and shares its writes.
                    let acquire_slot = unconstrained(slots.clone().acquire_owned());
                    let Ok(slot) = timeout_at((scheduled_time + plan.timeout).into(), acquire_slot).await else {
                        context.record_timing(&operation, scheduled_time, None, None);
                        continue;
                    };
                    let request = context.clone().run_operation(operation, scheduled_time);
                    tokio::spawn(request.map(|()| drop(slot)));
                }
            }
            drop(slots.acquire_many(MAX_OUTSTANDING_REQUEST_COUNT).await);
        });
        let records = Arc::into_inner(context).expect("no request is outstanding").records.into_inner();
        self.ledger = records.ledger;
        (records.statistics, records.violations)
    }
}

impl<W: Workload> Context<W> {
    async fn run_operation(self: Arc<Self>, operation: W::Operation, scheduled_time: Instant) {
        let send_time = Instant::now();
        let request = self.workload.create_request(&operation);
        let mut call = (!request.is_query).then(|| {
            let call =
                self.client.prepare_call(request.target, request.method, &request.arguments, CallOptions::default());
            call.expect("a workload's arguments are within the limits")
        });
        let mut retry_delay = MIN_RETRY_DELAY;
        let answer = loop {
            let answer = match &mut call {
                Some(call) => call.send().await.map(Option::unwrap_or_default),
                None => Box::pin(self.client.query(request.target, request.method, &request.arguments)).await,
            };
            if !matches!(&answer, Err(error @ Error::Refused(_)) if error.is_retryable()) {
                break answer;
            }
            if retry_delay == MIN_RETRY_DELAY && scheduled_time >= self.observation.measurement_start {
                self.records.lock().statistics.refusal_latencies.record(Some(scheduled_time.elapsed()));
            }
            if self.plan.burst.is_some() || scheduled_time.elapsed() + retry_delay > self.plan.timeout {
                break answer;
            }
            sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        };
        let span = Span { send_time, answer_time: Instant::now() };
        let final_answer = match &answer {
            Ok(_) => Some(Ok(())),
            Err(Error::Aborted(failure)) if failure.code != ErrorCode::Timeout => Some(Err(failure)),
            Err(_) => None,
        };
        self.record_timing(&operation, scheduled_time, Some(span), final_answer);
        match (answer, call) {
            (Err(Error::Timeout { .. }), Some(call)) => {
                Box::pin(self.resolve_call(&operation, request.target, call, send_time)).await;
            }
            (answer, _) => self.record_answer(&operation, answer, span),
        }
    }

    /// Asks for the outcome of a call that timed out, and repeats a committed one to get its result.
    async fn resolve_call(&self, operation: &W::Operation, target: Token, mut call: PreparedCall, send_time: Instant) {
        let id = call.id().clone();
        let error = match retry_request(|| self.client.get_outcome(target, &id)).await {
            Ok(Outcome::Aborted) => return,
            Ok(Outcome::Committed) => {
                let deadline = Instant::now() + RETRY_TIMEOUT;
                loop {
                    match call.send().await {
                        Ok(result) => {
                            let span = Span { send_time, answer_time: Instant::now() };
                            return self.record_answer(operation, Ok(result.unwrap_or_default()), span);
                        }
                        Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(MIN_RETRY_DELAY).await,
                        Err(error) => break format!("the outcome is committed, but a repeat failed: {error}"),
                    }
                }
            }
            Err(error) => format!("no outcome: {error}"),
        };
        self.records
            .lock()
            .violations
            .record_unresolved_call(&format!("timeline={}: {error}", target.reference.timeline));
    }

    fn record_answer(&self, operation: &W::Operation, answer: Result<Value, Error>, span: Span) {
        let Records { ledger, violations, .. } = &mut *self.records.lock();
        let name = W::KINDS[self.workload.get_kind(operation)].name;
        let expected_error = self.workload.get_expected_error(operation);
        match answer {
            Ok(result) => {
                if let Err(error) = self.workload.record_result(ledger, operation, &result, span) {
                    violations.record("result", format!("kind={name}: {error:#}"));
                }
                if let Some(code) = expected_error {
                    violations.record("missing_error", format!("kind={name}: committed, expected {code}"));
                }
            }
            Err(error) if is_caused_by_outage(&error) && !matches!(error, Error::InvalidResponse { .. }) => {}
            Err(error) if Some(error.code()) == expected_error => {}
            Err(error) => violations.record("unexpected_error", format!("kind={name}: {error}")),
        }
    }

    /// `span` is `None` if the request was not sent, and `final_answer` if it has none.
    fn record_timing(
        &self,
        operation: &W::Operation,
        scheduled_time: Instant,
        span: Option<Span>,
        final_answer: Option<Result<(), &Failure>>,
    ) {
        let Observation { measurement_start, measurement_end, commit_count, .. } = &*self.observation;
        let kind = self.workload.get_kind(operation);
        let kinds = [Some(kind), W::KINDS[kind].superset].into_iter().flatten();
        let statistics = &mut self.records.lock().statistics;
        let answer_time = final_answer.and(span).map(|span| span.answer_time);
        if let Some(offset) = scheduled_time.checked_duration_since(*measurement_start) {
            let latency = answer_time.map(|time| time - scheduled_time);
            kinds.clone().for_each(|kind| statistics.record_latency(kind, offset, latency));
            statistics.dispatch_latencies.record(span.map(|span| span.send_time - scheduled_time));
            if let Some(Err(failure)) = final_answer {
                *statistics.abort_counts.entry(failure.code.to_string()).or_default() += 1;
            }
        }
        if let (Some(Ok(())), Some(time)) = (final_answer, answer_time)
            && (measurement_start..measurement_end).contains(&&time)
        {
            kinds.for_each(|kind| statistics.record_commit(kind, time - *measurement_start));
            commit_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}
