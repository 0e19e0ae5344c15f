//! Transactions over replicated timelines, without I/O.
//!
//! [`Transactions`] is one node's part of the layer. Its parts talk only by messages even on one node:
//!
//! - `leader`: one for each timeline that the node serves. It holds the locks, serves fetches, takes part in Paxos
//!   Commit and ships messages.
//! - `executor`: runs the transactions whose root is served here.
//! - `tallies`: counts the votes of the attempts that have chosen this process as a holder.
//! - `stream`: the sequencers, the mirror and the witness, through which transactions on hot rows commit.
//! - `router` and `relay`: find the leader of a timeline, and the way to its node.
//!
//! The one exception is the common case. A transaction that stays within its root is executed on the leader's rows and
//! applied to them in one step.

mod admin;
mod admission;
mod api;
mod cells;
mod claim;
mod clock;
mod codec;
mod executor;
mod expiry;
mod large_commits;
mod leader;
mod outcomes;
mod prefetch;
mod processes;
mod relay;
mod reversals;
mod router;
mod shared;
mod snapshot;
mod stream;
mod tallies;
mod timers;
mod wire;

use std::time::Duration;

pub use api::*;
pub use cells::{Fetched, Needs};
pub use executor::{BackgroundJob, JobId, JobResult};

use vatline_commit::{Process, stream::MirrorMessage};
use vatline_model::{NodeId, Now, TimelineEvent, TimelineId, Timestamp, prefetch::PREFETCH_GROUP_SIZE};
pub use wire::PeerMessage;

use crate::{
    executor::Executor,
    expiry::Expiry,
    leader::{Leader, Leaders},
    prefetch::Inputs,
    shared::Shared,
    stream::{Sequencers, StreamMirror, StreamWitness},
    tallies::Tallies,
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
    leaders: Leaders,
    sequencers: Sequencers,
    tallies: Tallies,
    mirror: StreamMirror,
    /// `None` unless this node leads the directory.
    witness: Option<StreamWitness>,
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
            tallies: Tallies::new(shared.process),
            mirror: StreamMirror::new(shared.process),
            shared,
            leaders: Leaders::default(),
            sequencers: Sequencers::default(),
            witness: None,
            inputs: Inputs::default(),
            expiry: None,
            interrupted_at: None,
        }
    }

    /// Queues `message` for the next [`Self::run`].
    pub fn handle_message(&mut self, host: &mut Host, sender: NodeId, message: PeerMessage) {
        self.shared.router.set_silent(sender, false);
        self.shared.router.set_degraded(sender, message.is_degraded);
        self.shared.clock.observe(host.now, message.clock);
        let process = Process { node: sender, incarnation: message.incarnation };
        self.shared.processes.record_message(host.now.monotonic, process);
        let Shared { relays, router, counters, .. } = &mut self.shared;
        counters.aggregated_requests_total +=
            relays.handle_packet(host.now.monotonic, sender, message.packet, router, |router, source, body| {
                router.set_silent(source, false);
                if let Body::Mirror(MirrorMessage::Fence(_)) = body {
                    // Nothing here waits for the witness, so nothing else would correct the route of the answer.
                    router.suggest_leader(TimelineId::DIRECTORY, source);
                }
                self.inputs.messages.push(body);
            });
    }

    /// Queues `request` for the next [`Self::run`].
    pub fn queue_request(&mut self, requester: Requester, request: ClientRequest) {
        self.inputs.requests.push((requester, request));
    }

    /// Never touches a timeline other than the event's, so several pending events can be delivered in order.
    pub fn handle_timeline_event(&mut self, host: &mut Host, event: TimelineEvent) {
        if event.get_timeline() == TimelineId::DIRECTORY {
            return self.handle_directory_event(host, event);
        }
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                let mut leader = Box::new(Leader::start(&mut self.shared, host, timeline, epoch, clock));
                self.sequencers.handle_leadership_gain(&mut leader, &mut self.shared, host);
                assert!(self.leaders.insert(timeline, leader).is_none(), "timeline={timeline} was gained twice");
                self.shared.announce_leadership(host, timeline);
            }
            TimelineEvent::LeadershipLost { timeline } => {
                let successor = self.find_other_leader(host, timeline);
                self.sequencers.handle_leadership_loss(&mut self.shared, timeline);
                if let Some(leader) = self.leaders.remove(&timeline) {
                    leader.stop(&mut self.shared, successor);
                }
            }
            TimelineEvent::Committed { timeline, batch } => {
                if let Some(leader) = self.leaders.get_mut(&timeline) {
                    leader.handle_commit(&mut self.shared, host, batch);
                }
            }
            TimelineEvent::Confirmed { timeline, fence } => {
                if let Some(leader) = self.leaders.get_mut(&timeline) {
                    leader.handle_confirmation(&mut self.shared, fence);
                }
            }
        }
    }

    fn handle_directory_event(&mut self, host: &mut Host, event: TimelineEvent) {
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                self.witness = Some(StreamWitness::start(&mut self.shared, host, epoch, clock));
                self.shared.announce_leadership(host, timeline);
            }
            TimelineEvent::LeadershipLost { .. } => self.witness = None,
            TimelineEvent::Confirmed { .. } => {}
            TimelineEvent::Committed { batch, .. } => {
                self.witness.iter_mut().for_each(|witness| witness.handle_commit(&mut self.shared, host, batch));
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
        self.shared.router.detours.remove_relay(node);
        self.shared.relays.handle_disconnect(node);
        self.shared.processes.remove_node(node);
    }

    /// Fires timeouts and executes queued turns, for a bounded time. Call it before each flush of replication, and
    /// again after events were delivered. Returns true if more turns are ready, and the outputs can wait for them.
    pub fn run(&mut self, host: &mut Host) -> bool {
        self.shared.node_count = host.placement.get_node_count();
        self.shared.is_degraded = host.timelines.get_degradation().is_some();
        host.timelines.set_cut_link_count(self.shared.router.detours.count_cut_links());
        if self.expiry.is_none() {
            self.expire_results(host);
        }
        self.shared.relays.advance_time(host, &mut self.shared.router);
        self.review_queues(host);
        self.handle_inputs(host);
        self.shared.discover_processes(host);
        while let Some(mut timers) = self.shared.timers.pop_due(host.now.monotonic) {
            self.drain_in_groups(host, &mut timers, Self::prefetch_timers, Self::handle_timer);
        }
        let waiting_time = self.interrupted_at.map_or(Duration::ZERO, |time| host.now.monotonic - time);
        let scale = (waiting_time.div_duration_f32(MAX_RUN_INTERVAL) as u32).clamp(1, MAX_RUN_SCALE);
        self.run_steps(host, MAX_RUN_TIME, scale, |this, host| {
            this.sequencers.run_batch(&mut this.leaders, &mut this.shared, host)
        });
        let mut started_count = 0;
        self.run_steps(host, MAX_RUN_TIME, scale, |this, host| {
            if !this.executor.has_resumed_turn() {
                if started_count % PREFETCH_GROUP_SIZE == 0 {
                    this.prefetch_transactions(host);
                }
                started_count += 1;
            }
            this.run_transaction(host)
        });
        let has_backlog = self.executor.has_ready_work() || self.sequencers.has_ready_work();
        self.interrupted_at = has_backlog.then_some(host.now.monotonic);
        self.shared.detour_outputs(host);
        self.executor.has_ready_work()
    }

    /// Returns the monotonic time at which `run` is next needed. It is zero while there is queued work.
    pub fn get_deadline(&self) -> Duration {
        let has_work = self.executor.has_ready_work()
            || self.sequencers.has_ready_work()
            || !self.shared.loopback.is_empty()
            || !self.inputs.is_empty();
        let timer_deadline = self.shared.timers.get_deadline().filter(|_| !has_work).unwrap_or_default();
        timer_deadline
            .min(self.executor.get_review_deadline())
            .min(self.shared.relays.get_deadline().unwrap_or(Duration::MAX))
    }

    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, Output> {
        self.shared.flush_relays();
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
            Body::Holder { origin, incarnation, message } => {
                self.tallies.handle_message(&mut self.shared, host, origin, incarnation, message)
            }
            Body::Reply(Reply::Concluded { attempt, conclusion }) => self.conclude_attempt(host, attempt, conclusion),
            Body::Reply(Reply::Refusal { attempt, timeline, refusal }) => {
                self.handle_refusal(attempt, timeline, refusal)
            }
            Body::Reply(Reply::BranchPrepared { attempt, timeline, reply }) => {
                self.handle_branch_vote(host, attempt, timeline, reply)
            }
            Body::Reply(Reply::StreamRefusal { attempt, timeline, refusal }) => {
                self.handle_stream_refusal(host, attempt, timeline, refusal)
            }
            Body::Reply(Reply::Executed { attempt, verdict }) => self.handle_sequenced_verdict(attempt, verdict),
            Body::Reply(Reply::Learner { attempt, message }) => self.handle_learner_message(host, attempt, message),
            Body::Reply(Reply::CurrentStream(stream)) => self.executor.hot_hints.update_stream(stream),
            Body::Mirror(message) => self.mirror.handle_message(&mut self.shared, host, message),
            Body::MirrorInvitation { sequencer, leader } => {
                self.mirror.handle_invitation(&mut self.shared, sequencer, leader)
            }
            Body::MirrorOffer { sequencer, process } => {
                if let Some(leader) = self.leaders.get_mut(&sequencer) {
                    self.sequencers.handle_mirror_offer(leader, &mut self.shared, host, process);
                }
            }
            Body::Bounce(routed) => self.shared.park_request(host, routed),
            Body::Probe { timeline, origin } => {
                let is_witness = timeline == TimelineId::DIRECTORY && self.witness.is_some();
                self.shared.handle_probe(host, timeline, origin, is_witness || self.leaders.contains_key(&timeline))
            }
            Body::Reply(Reply::LeaderReport { timeline, reporter, status, is_serving }) => {
                self.shared.handle_leader_report(host, timeline, reporter, status, is_serving);
            }
        }
    }

    fn serve_request(&mut self, host: &mut Host, routed: Routed) {
        let shared = &mut self.shared;
        if let Some(witness) = self.witness.as_mut().filter(|_| routed.timeline == TimelineId::DIRECTORY) {
            shared.router.learn_sender(&routed);
            if let Request::Witness(message) = routed.request {
                witness.handle_message(shared, host, message);
            }
            return;
        }
        let Some(leader) = self.leaders.get_mut(&routed.timeline) else { return shared.redirect_request(host, routed) };
        shared.router.learn_sender(&routed);

        match routed.request {
            Request::Fetch(fetch) => leader.handle_fetch(shared, host, routed.origin, fetch),
            Request::Prepare(prepare) => leader.handle_prepare(shared, host, prepare),
            Request::Commit(message) => leader.handle_commit_message(shared, host, message),
            Request::Legacy(message) => leader.handle_legacy_message(shared, host, *message),
            Request::Release { priority, round } => leader.handle_release(shared, host, priority, round),
            Request::PrepareBranch(request) => leader.handle_branch_request(shared, host, request),
            Request::Branch(message) => leader.handle_branch_message(shared, host, message),
            Request::Sequencer(request) => self.sequencers.handle_request(leader, shared, host, request),
            Request::Witness(_) => {}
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
            Timer::Sequencer { timeline, epoch } => {
                if let Some(leader) = self.leaders.get_mut(&timeline).filter(|leader| leader.epoch == epoch) {
                    self.sequencers.handle_timer(leader, &mut self.shared, host);
                }
            }
            Timer::Mirror => self.mirror.handle_timer(&mut self.shared, host),
            Timer::Witness(epoch) => {
                if let Some(witness) = self.witness.as_mut().filter(|witness| witness.epoch == epoch) {
                    witness.handle_timer(&mut self.shared, host);
                }
            }
            Timer::ExpireTallies(horizon) => self.tallies.expire_tallies(horizon),
            Timer::ExpireResults => self.expire_results(host),
        }
    }
}
