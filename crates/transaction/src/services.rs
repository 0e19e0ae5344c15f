//! What every role of a node uses: the clock, the timers, the router, the counters and the node-wide accounts.

use std::{collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_commit::{AttemptId, Process, stream::Envelope};
use vatline_model::{
    Candidate, NodeId, Now, TimelineId, Timestamp, admin::transaction::TransactionReport, client::ResponseBody,
};

use crate::{
    Host, Output, Requester, Settings, TokenKeys,
    admission::{Backpressure, ChannelMemory, ThreadLoad, UploadMemory},
    call_times::CallTimes,
    clock::Clock,
    executor::logged_ids::SealId,
    fetch_backlog::FetchBacklog,
    leader::{Gated, HistoryAccount},
    live::{LiveExecution, ReadRegistry},
    read_order::KnownClocks,
    router::Router,
    store_reads::ReadWaiters,
    stream::AppliedReports,
    timeouts::Timeouts,
    timers::{Timer, Timers},
};

pub(crate) struct Services {
    pub node: NodeId,
    pub process: Process,
    pub settings: Settings,
    pub clock: Clock,
    pub known_clocks: KnownClocks,
    pub router: Router,
    pub timers: Timers<Timer>,
    /// For jitter and load spreading only.
    pub random: SmallRng,
    /// All but the messages, which the router holds.
    pub outputs: Vec<Output>,
    pub counters: TransactionReport,
    pub call_times: CallTimes,
    pub history: HistoryAccount,
    pub backpressure: Backpressure,
    pub channel_memory: ChannelMemory,
    pub upload_memory: UploadMemory,
    pub thread_load: ThreadLoad,
    /// The leaders that may have a part of a large footprint to handle. They take turns, one in each run.
    pub stepping_leaders: VecDeque<TimelineId>,
    /// The code of the current dry run.
    pub candidate: Option<Candidate>,
    pub seal_id: Option<SealId>,
    pub token_keys: TokenKeys,
    pub fetch_backlog: FetchBacklog,
    pub applied_reports: AppliedReports,
    pub read_waiters: ReadWaiters,
    pub read_registry: ReadRegistry,
    /// The executions of live queries that have ended, with their answers.
    pub live_results: Vec<(Box<LiveExecution>, ResponseBody)>,
}

impl Services {
    pub fn new(node: NodeId, settings: Settings, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let process = Process { node, incarnation: random.random() };
        Self {
            node,
            process,
            router: Router::new(process, &settings, random.random()),
            settings,
            clock: Clock::default(),
            known_clocks: KnownClocks::default(),
            timers: Timers::new(),
            random,
            outputs: Vec::new(),
            counters: TransactionReport::default(),
            call_times: CallTimes::default(),
            history: HistoryAccount::default(),
            backpressure: Backpressure::default(),
            channel_memory: ChannelMemory::default(),
            upload_memory: UploadMemory::default(),
            thread_load: ThreadLoad::default(),
            stepping_leaders: VecDeque::new(),
            candidate: None,
            seal_id: None,
            token_keys: TokenKeys::default(),
            fetch_backlog: FetchBacklog::default(),
            applied_reports: AppliedReports::new(),
            read_waiters: ReadWaiters::default(),
            read_registry: ReadRegistry::default(),
            live_results: Vec::new(),
        }
    }

    pub fn timeouts(&self) -> &Timeouts {
        &self.router.timeouts
    }

    pub fn create_attempt_id(&mut self, now: Now) -> AttemptId {
        AttemptId { start: self.clock.tick(now), executor: self.node, incarnation: self.process.incarnation }
    }

    pub fn respond(&mut self, requester: Requester, body: ResponseBody) {
        self.outputs.push(Output::Respond { requester, body });
    }

    pub fn schedule(&mut self, now: Now, delay: Duration, timer: Timer) {
        self.timers.schedule(now.monotonic, delay, timer);
    }

    /// Returns the start of the oldest attempts that may still be prepared or sequenced.
    pub fn compute_horizon(&mut self, now: Now) -> Timestamp {
        Timestamp(self.clock.tick(now).0.saturating_sub(self.timeouts().horizon_lag.as_nanos() as u64))
    }

    pub fn send_envelope(&mut self, host: &mut Host, envelope: Envelope) {
        Gated::from(envelope).release(self, host);
    }

    /// Returns a duration between `base` and 1.5 times `base`.
    pub fn add_jitter(&mut self, base: Duration) -> Duration {
        base + base * self.random.random_range(0..128) / 256
    }
}
