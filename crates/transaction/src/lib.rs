//! Transactions over replicated timelines, without I/O.
//!
//! [`Transactions`] is one node's part of the layer. It has two sides, which talk only by messages even on one node:
//!
//! - `leader`: one for each timeline that the node serves. It holds the locks, serves fetches, takes part in Paxos
//!   Commit and ships messages.
//! - `executor`: runs the transactions whose root is served here, and the batches of hot rows that are served here.
//!
//! The one exception is the common case. A transaction that stays within its root is executed on the leader's rows and
//! applied to them in one step.

mod admin;
mod admission;
mod aggregation;
mod amendment;
mod api;
mod cells;
mod claim;
mod clock;
mod codec;
mod executor;
mod expiry;
mod gathering;
mod leader;
mod outcomes;
mod prefetch;
mod relay;
mod router;
mod shared;
mod timers;
mod wire;

use std::{sync::Arc, time::Duration};

pub use api::*;
pub use cells::{Fetched, Needs};
pub use executor::{BackgroundJob, JobId, JobResult};
use rustc_hash::FxHashMap;
use vatline_model::{NodeId, Now, TimelineEvent, TimelineId, Timestamp, prefetch::PREFETCH_GROUP_SIZE};
pub use wire::PeerMessage;

use crate::{
    executor::{EARLY_SLICE_TIME, Executor},
    expiry::Expiry,
    leader::Leader,
    prefetch::Inputs,
    shared::Shared,
    timers::Timer,
    wire::{Body, Reply, Request, Routed},
};

/// The execution time after which [`Transactions::run`] returns, so that the node reads and writes its sockets.
const MAX_RUN_TIME: Duration = Duration::from_millis(2);
/// About a millisecond of ordinary turns. Messages that have arrived by then overtake the turns that are still queued.
const MAX_RUN_STEPS: usize = 64;

/// If turns have waited for n times this long since the last run, the next has n times the limits above. A node whose
/// sockets take most of its time would otherwise execute almost nothing.
const MAX_RUN_INTERVAL: Duration = Duration::from_millis(4);
const MAX_RUN_SCALE: u32 = 16;

pub struct Transactions {
    shared: Shared,
    leaders: FxHashMap<TimelineId, Box<Leader>>,
    executor: Executor,
    inputs: Inputs,
    /// `None` until the first call of `run`.
    expiry: Option<Expiry>,
    /// When `run` last returned with turns still ready.
    interrupted_at: Option<Duration>,
}

impl Transactions {
    /// `seed` must be secret and differ for each process.
    pub fn new(node: NodeId, settings: Settings, seed: [u8; 32]) -> Self {
        let mut random_bytes = blake3::Hasher::new_keyed(&seed).finalize_xof();
        let mut draw_integer = || {
            let mut bytes = [0; 8];
            random_bytes.fill(&mut bytes);
            u64::from_le_bytes(bytes)
        };
        let (shared, first_task) = (Shared::new(node, settings, draw_integer()), draw_integer());
        Self {
            executor: Executor::new(&shared.settings, first_task, random_bytes),
            shared,
            leaders: FxHashMap::default(),
            inputs: Inputs::default(),
            expiry: None,
            interrupted_at: None,
        }
    }

    /// Queues `message` for the next [`Self::run`].
    pub fn handle_message(&mut self, host: &mut Host, sender: NodeId, message: PeerMessage) {
        self.shared.router.set_silent(sender, false);
        self.shared.clock.observe(host.now, message.clock);
        self.inputs.messages.push(message.body);
    }

    /// Queues `request` for the next [`Self::run`].
    pub fn queue_request(&mut self, requester: Requester, request: ClientRequest) {
        self.inputs.requests.push((requester, request));
    }

    /// Never touches a timeline other than the event's, so several pending events can be delivered in order.
    pub fn handle_timeline_event(&mut self, host: &mut Host, event: TimelineEvent) {
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                let leader = Box::new(Leader::start(&mut self.shared, host, timeline, epoch, clock));
                assert!(self.leaders.insert(timeline, leader).is_none(), "timeline={timeline} was gained twice");
                let progress = self.compute_progress(host, timeline);
                self.shared.announce_takeover(host, timeline, epoch, progress);
                self.shared.announce_leadership(host, timeline);
            }
            TimelineEvent::LeadershipLost { timeline } => {
                let successor = self.find_other_leader(host, timeline);
                if let Some(leader) = self.leaders.remove(&timeline) {
                    leader.stop(&mut self.shared, successor);
                }
            }
            TimelineEvent::Committed { timeline, batch } => {
                if let Some(leader) = self.leaders.get_mut(&timeline) {
                    leader.handle_commit(&mut self.shared, host, batch);
                }
            }
        }
    }

    /// Returns a reading of the node's clock that is above `observed`, as every later one will be.
    pub fn advance_clock(&mut self, now: Now, observed: Timestamp) -> Timestamp {
        self.shared.clock.observe(now, observed);
        self.shared.clock.tick(now)
    }

    /// Returns true if this node leads `timeline`, and an attempt or an answer depends on that leader's memory.
    pub fn is_timeline_busy(&self, timeline: TimelineId) -> bool {
        self.leaders.get(&timeline).is_some_and(|leader| leader.is_busy())
    }

    pub fn handle_peer_disconnect(&mut self, _host: &mut Host, node: NodeId) {
        self.shared.router.set_silent(node, true);
    }

    /// Fires timeouts and executes queued turns, for a bounded time. Call it before each flush of replication, and
    /// again after events were delivered. Returns true if more turns are ready, and the outputs can wait for them.
    pub fn run(&mut self, host: &mut Host) -> bool {
        self.shared.node_count = host.placement.get_node_count();
        if self.expiry.is_none() {
            self.expire_results(host);
        }
        self.review_queues(host);
        self.handle_inputs(host);
        while let Some(mut timers) = self.shared.timers.pop_due(host.now.monotonic) {
            self.drain_in_groups(host, &mut timers, Self::prefetch_timers, Self::handle_timer);
        }
        let waiting_time = self.interrupted_at.map_or(Duration::ZERO, |time| host.now.monotonic - time);
        let scale = (waiting_time.div_duration_f32(MAX_RUN_INTERVAL) as u32).clamp(1, MAX_RUN_SCALE);
        self.run_steps(host, EARLY_SLICE_TIME, scale, Self::run_queue);
        // A hot row is locked while the messages of its batch wait here.
        let time_budget = if self.shared.is_relaying { MAX_RUN_TIME / 16 } else { MAX_RUN_TIME };
        let mut started_count = 0;
        self.run_steps(host, time_budget, scale, |this, host| {
            if !this.executor.has_resumed_turn() {
                if started_count % PREFETCH_GROUP_SIZE == 0 {
                    this.prefetch_transactions(host);
                }
                started_count += 1;
            }
            this.run_transaction(host)
        });
        self.interrupted_at = self.executor.has_ready_work().then_some(host.now.monotonic);
        self.shared.detour_outputs(host);
        if std::mem::take(&mut self.shared.is_relaying) || self.shared.aggregation.is_announcing() {
            self.shared.relay_outputs(host);
            return false;
        }
        self.executor.has_ready_work()
    }

    /// Returns the monotonic time at which `run` is next needed. It is zero while there is queued work.
    pub fn get_deadline(&self) -> Duration {
        let has_work = self.executor.has_ready_work() || !self.shared.loopback.is_empty() || !self.inputs.is_empty();
        let timer_deadline = self.shared.timers.get_deadline().filter(|_| !has_work).unwrap_or_default();
        timer_deadline.min(self.executor.get_review_deadline())
    }

    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, Output> {
        self.shared.outputs.append(&mut self.shared.relayed_outputs);
        self.shared.outputs.drain(..)
    }

    /// Repeats `step` until it returns false or the engine has run for `scale` times `time_budget`.
    fn run_steps(
        &mut self,
        host: &mut Host,
        time_budget: Duration,
        scale: u32,
        mut step: impl FnMut(&mut Self, &mut Host) -> bool,
    ) {
        let time_limit = host.engine.get_busy_time() + time_budget * scale;
        self.dispatch_waiting_loopback(host);
        for _ in 0..MAX_RUN_STEPS * scale as usize {
            let has_run = step(self, host);
            self.dispatch_loopback(host);
            if !has_run || host.engine.get_busy_time() > time_limit {
                break;
            }
        }
    }

    fn dispatch_loopback(&mut self, host: &mut Host) {
        while let Some(body) = self.shared.loopback.pop_front() {
            self.dispatch_own_message(host, body);
        }
    }

    fn dispatch_own_message(&mut self, host: &mut Host, body: Body) {
        tracing::trace!(?body, "received from this node");
        self.dispatch(host, body);
    }

    fn dispatch(&mut self, host: &mut Host, body: Body) {
        match body {
            Body::Request(routed) => self.serve_request(host, routed),
            Body::Reply(Reply::Fetched { task, round, timeline, result }) => {
                self.handle_fetched(host, task, round, timeline, result)
            }
            Body::Reply(Reply::Report { attempt, report }) => self.handle_report(host, attempt, report),
            Body::Reply(Reply::Refusal { attempt, timeline, refusal }) => {
                self.handle_refusal(attempt, timeline, refusal)
            }
            Body::Reply(Reply::Dequeued { task, round, result, hot_row }) => {
                self.handle_dequeued(host, task, round, result, hot_row.map(Arc::unwrap_or_clone))
            }
            Body::Reply(Reply::QueueFull { task, duration_ms }) => self.handle_queue_full(host, task, duration_ms),
            Body::Reply(Reply::Announcement(announcement)) => self.shared.handle_announcement(host, announcement),
            Body::Aggregate { leader, routed } => self.shared.aggregate_request(host, leader, routed),
            Body::Aggregated { aggregator, requests } => {
                self.shared.aggregation.record_aggregate(aggregator);
                requests.into_iter().for_each(|routed| self.serve_request(host, routed));
            }
            Body::AggregatorCheck { leader } => self.shared.answer_aggregator_check(leader),
            Body::AnnouncementRequest { timeline, origin, version } => {
                self.shared.share_announcement(host, timeline, origin, version)
            }
            Body::Gather(votes) => self.shared.gather_votes(host, *votes),
            Body::Bounce(routed) => self.shared.park_request(host, routed),
            Body::Probe { timeline, origin } => {
                self.shared.handle_probe(host, timeline, origin, self.leaders.contains_key(&timeline))
            }
            Body::Reply(Reply::LeaderReport { timeline, reporter, status, is_serving }) => {
                self.shared.handle_leader_report(host, timeline, reporter, status, is_serving);
            }
            Body::Relay(messages) => self.shared.pass_on_messages(host, messages),
        }
    }

    fn serve_request(&mut self, host: &mut Host, routed: Routed) {
        let shared = &mut self.shared;
        let Some(leader) = self.leaders.get_mut(&routed.timeline) else { return shared.redirect_request(host, routed) };
        shared.router.learn_sender(&routed);
        shared.record_arrival(host, leader.epoch, &routed);
        match routed.request {
            Request::Fetch(fetch) => leader.handle_fetch(shared, host, routed.origin, fetch),
            Request::Prepare(prepare) => leader.handle_prepare(shared, host, prepare),
            Request::Commit(message) => leader.handle_commit_message(shared, host, message),
            Request::Release { priority, round } => leader.handle_release(shared, host, priority, round),
            Request::Enqueue(member) => self.enqueue_member(host, routed.timeline, member),
            Request::Deliver { source, messages } => {
                if let Some(delivery) = leader.handle_deliver(shared, host, source, messages) {
                    let epoch = leader.epoch;
                    self.start_delivery(host, epoch, delivery);
                }
            }
            Request::Delivered { destination, position } => {
                leader.handle_delivered(shared, host, destination, position)
            }
        }
    }

    fn handle_timer(&mut self, host: &mut Host, timer: Timer) {
        match timer {
            Timer::Task(id) => self.handle_task_timer(host, id),
            Timer::Attempt(id) => self.handle_attempt_timer(host, id),
            Timer::Probe { timeline, started_at } => self.shared.handle_probe_timer(host, timeline, started_at),
            Timer::Leader { timeline, epoch, timer } => {
                if let Some(leader) = self.leaders.get_mut(&timeline).filter(|leader| leader.epoch == epoch) {
                    leader.handle_timer(&mut self.shared, host, timer);
                }
            }
            Timer::ForwardAggregates => self.shared.forward_aggregates(host),
            Timer::CheckAggregators(timeline) => {
                let progress = self.compute_progress(host, timeline);
                let epoch = self.leaders.get(&timeline).map(|leader| leader.epoch);
                self.shared.check_aggregators(host, timeline, epoch, progress)
            }
            Timer::ExpireResults => self.expire_results(host),
        }
    }
}
