//! Transactions over replicated timelines, without I/O.
//!
//! [`Transactions`] is one node's part of the layer. It only hands each input to its owner. The owners keep their own
//! state, and talk by messages even on one node:
//!
//! - `leader`: one for each timeline that the node serves. It holds the locks, serves fetches, takes part in Paxos
//!   Commit and ships messages.
//! - `executor`: runs the transactions whose root is served here.
//! - `witness`: recovers attempts that lack a participant, while the node leads the directory.
//! - `stream`: the sequencers, the mirrors and the witness, through which transactions on hot rows commit.
//! - `migration`: the backfill and the dry run of a deploy. Each is a `scan` of the led vats, whose tasks the executor runs.
//! - `live`: holds the requests of live queries, and has the executor repeat each query when its reads change.
//! - `router` and `relay`: find the leader of a timeline, and the way to its node.
//!
//! The one exception is the common case. A small transaction that stays within its root is executed on the leader's rows
//! and applied to them in one step.

mod admin;
mod admission;
mod api;
mod call_times;
mod cells;
mod channel;
mod claim;
mod clock;
mod codec;
mod context;
mod executor;
mod expiry;
mod fetch_backlog;
mod field_names;
mod idle_vats;
mod leader;
mod live;
mod migration;
mod outcomes;
mod prefetch;
mod prepared_turns;
mod read_order;
mod record;
mod relay;
mod router;
mod scan;
mod services;
mod snapshot;
mod store_reads;
mod stream;
mod timeouts;
mod timers;
mod wire;
mod witness;

use std::time::Duration;

pub use api::*;
pub use cells::{Fetched, Needs};
pub use codec::decode_stored_message;
pub use executor::{BackgroundJob, JobId, JobResult, TokenKeys};
pub use leader::{CommittedTurns, CutRows, decide_salvaged_attempts, remove_branches_after_gaps};
pub use live::WatchRequest;
pub use prepared_turns::{PreparedTurn, decode_prepared_turns};
pub use stream::recover_lost_batches;

use vatline_commit::Process;
use vatline_model::{
    Engine, NodeId, Now, TimelineEvent, TimelineId, Timestamp, admin::backup::CutStatus,
    admin::call_times::MethodTimes, admin::transaction::TransactionReport, migration::MigrationCommand,
    prefetch::PREFETCH_GROUP_SIZE,
};
pub use wire::PeerMessage;

use crate::{
    context::Context,
    executor::Executor,
    expiry::Expiry,
    leader::{Leader, Leaders},
    live::{LiveQueries, ReadRegistry},
    migration::Migrations,
    prefetch::Inputs,
    services::Services,
    store_reads::LeaderStep,
    stream::{Sequencers, StreamMirrors, StreamWitness},
    timers::Timer,
    wire::{Body, FetchResult, Reply, Request, Routed},
    witness::AttemptWitness,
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
    services: Services,
    leaders: Leaders,
    sequencers: Sequencers,
    mirrors: StreamMirrors,
    /// `None` unless this node leads the directory.
    witness: Option<StreamWitness>,
    /// Likewise.
    attempt_witness: Option<AttemptWitness>,
    executor: Executor,
    migrations: Migrations,
    live_queries: LiveQueries,
    inputs: Inputs,
    held_requests: idle_vats::HeldRequests,
    /// `None` until the first call of `run`.
    expiry: Option<Expiry>,
    /// When `run` last returned with turns still ready.
    interrupted_at: Option<Duration>,
    next_bulk_step_at: Duration,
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
        let (services, first_task) = (Services::new(node, settings, draw_integer()), draw_integer());
        Self {
            executor: Executor::new(&services.settings, first_task, random_bytes),
            mirrors: StreamMirrors::default(),
            services,
            leaders: Leaders::default(),
            sequencers: Sequencers::default(),
            witness: None,
            attempt_witness: None,
            migrations: Migrations::new(&seed),
            live_queries: LiveQueries::default(),
            inputs: Inputs::default(),
            held_requests: Default::default(),
            expiry: None,
            interrupted_at: None,
            next_bulk_step_at: Duration::ZERO,
        }
    }

    /// Queues `message` for the next [`Self::run`].
    pub fn handle_message(&mut self, host: &mut Host, sender: NodeId, message: PeerMessage) {
        let Services { clock, known_clocks, router, counters, .. } = &mut self.services;
        clock.observe(host.now, message.clock);
        known_clocks.record_reading(Process { node: sender, incarnation: message.incarnation }, message.clock);
        counters.aggregated_requests_total += router.handle_message(host, sender, message, &mut self.inputs.messages);
    }

    /// Takes the wall time of the driver's last step: from reading its inputs to the departure of its outputs.
    pub fn record_step_time(&mut self, duration: Duration) {
        self.services.thread_load.record_step(duration);
    }

    /// Queues `request` for the next [`Self::run`].
    pub fn queue_request(&mut self, requester: Requester, request: ClientRequest) {
        self.inputs.requests.push((requester, request));
    }

    /// Never touches a timeline other than the event's, so several pending events can be delivered in order.
    pub fn handle_timeline_event(&mut self, host: &mut Host, event: TimelineEvent) {
        self.mirrors.handle_timeline_event(&mut self.services, host, event);
        if event.get_timeline() == TimelineId::DIRECTORY {
            return self.handle_directory_event(host, event);
        }
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                let mut leader = Box::new(Leader::start(&mut self.services, host, timeline, epoch, clock));
                self.sequencers.handle_leadership_gain(&mut leader, &mut self.services, host);
                assert!(self.leaders.insert(timeline, leader).is_none(), "timeline={timeline} was gained twice");
                self.migrations.handle_leadership_gain(timeline);
                self.inputs.requests.splice(..0, self.held_requests.take_requests(host.now.monotonic, timeline));
                self.services.router.announce_leadership(host, timeline);
            }
            TimelineEvent::LeadershipLost { timeline } => {
                let successor = self.call_executor(host, |_, context| context.find_other_leader(timeline));
                self.sequencers.handle_leadership_loss(&mut self.services, timeline);
                self.migrations.handle_leadership_loss(&mut self.executor, timeline);
                self.live_queries.handle_leadership_loss(&mut self.services, timeline, successor);
                if let Some(leader) = self.leaders.remove(&timeline) {
                    leader.stop(&mut self.services, successor);
                }
            }
            TimelineEvent::Committed { timeline, entry } => {
                if let Some(leader) = self.leaders.get_mut(&timeline) {
                    leader.handle_commit(&mut self.services, host, entry);
                }
            }
            TimelineEvent::Confirmed { timeline, fence } => {
                if let Some(leader) = self.leaders.get_mut(&timeline) {
                    leader.handle_confirmation(&mut self.services, fence);
                }
            }
        }
    }

    fn handle_directory_event(&mut self, host: &mut Host, event: TimelineEvent) {
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                self.witness = Some(StreamWitness::start(&mut self.services, host, epoch, clock));
                self.attempt_witness = Some(AttemptWitness::start(&mut self.services, host, epoch));
                self.services.router.announce_leadership(host, timeline);
            }
            TimelineEvent::LeadershipLost { .. } => (self.witness, self.attempt_witness) = (None, None),
            TimelineEvent::Confirmed { .. } => {}
            TimelineEvent::Committed { entry, .. } => {
                self.witness.iter_mut().for_each(|witness| witness.handle_commit(&mut self.services, host, entry));
                if let Some(witness) = &mut self.attempt_witness {
                    witness.handle_commit(&mut self.services, host, entry);
                }
            }
        }
    }

    /// Returns a reading of the node's clock that is above `observed`, as every later one will be.
    pub fn advance_clock(&mut self, now: Now, observed: Timestamp) -> Timestamp {
        self.services.clock.observe(now, observed);
        self.services.clock.tick(now)
    }

    /// Returns `None` unless this node has led `timeline` since `cut`. The result is valid once this leader has committed
    /// an entry above `cut`, because a later leader then adds nothing to the cut.
    pub fn check_cut(&self, now: Now, timeline: TimelineId, cut: Timestamp) -> Option<CutStatus> {
        self.leaders.get(&timeline)?.check_cut(now, cut)
    }

    /// Returns true if this node leads `timeline`, and an attempt or an answer depends on that leader's memory.
    pub fn is_timeline_busy(&self, timeline: TimelineId) -> bool {
        self.leaders.get(&timeline).is_some_and(|leader| leader.is_busy())
    }

    /// Iterates over the timelines that this node serves, each with the starts of its prepared attempts.
    pub fn iter_prepared_starts(&self) -> impl Iterator<Item = (TimelineId, impl Iterator<Item = Timestamp>)> {
        let leaders = self.leaders.values();
        leaders.map(|leader| (leader.timeline, leader.iter_unapplied_attempts().map(|attempt| attempt.start)))
    }

    /// See [`vatline_model::admin::record::LeaderEnds::earliest_running_time`].
    pub fn find_earliest_running_time(&self, agreed_time: Duration) -> Timestamp {
        let time_ms =
            self.executor.find_earliest_call_time_ms().unwrap_or(u64::MAX).min(agreed_time.as_millis() as u64);
        Timestamp(time_ms.saturating_mul(1_000_000))
    }

    pub fn handle_peer_disconnect(&mut self, host: &mut Host, node: NodeId) {
        self.services.router.handle_disconnect(host, node);
        self.live_queries.handle_disconnect(host.now.monotonic, node);
    }

    pub fn handle_job_fetch(&mut self, host: &mut Host, job: JobId, needs: Needs) {
        self.call_executor(host, |executor, context| executor.handle_job_fetch(context, job, needs));
    }

    pub fn handle_job_result(&mut self, host: &mut Host, result: JobResult) {
        self.call_executor(host, |executor, context| executor.handle_job_result(context, result));
    }

    /// Continues a transaction after [`Output::CheckDeploy`].
    pub fn handle_deploy_check(&mut self, ticket: u64) {
        self.executor.handle_deploy_check(ticket);
    }

    pub fn handle_migration_command(&mut self, now: Now, command: MigrationCommand) {
        self.migrations.handle_command(&mut self.executor, now.monotonic, command);
    }

    pub fn get_report(&self, now: Now, engine: &dyn Engine) -> TransactionReport {
        let mut report = admin::create_report(&self.services, &self.leaders, &self.executor, now);
        field_names::hide_undeclared_fields(&mut report.contended_cells, |column| engine.is_field_declared(column));
        report.acceptor_record_count +=
            self.attempt_witness.as_ref().map_or(0, AttemptWitness::get_record_count) as u64;
        self.live_queries.extend_report(&self.services, &mut report);
        report
    }

    pub fn list_method_times(&self, engine: &dyn Engine) -> Vec<MethodTimes> {
        self.services.call_times.list_methods(engine, false)
    }

    /// Fires timeouts and executes queued turns, for a bounded time. Call it before each flush of replication, and
    /// again after events were delivered. Returns true if more turns are ready, and the outputs can wait for them.
    pub fn run(&mut self, host: &mut Host) -> bool {
        if self.expiry.is_none() {
            self.expire_results(host);
        }
        self.services.fetch_backlog.start_run();
        self.services.router.advance_time(host, &self.services.settings);
        self.call_executor(host, Executor::review_queues);
        self.poll_held_requests(host);
        let waiting_time = self.interrupted_at.map_or(Duration::ZERO, |time| host.now.monotonic - time);
        self.handle_inputs(host, waiting_time < MAX_RUN_INTERVAL);
        self.services.router.fire_timers(host);
        while let Some(timers) = self.services.timers.pop_due(host.now.monotonic) {
            let is_cold = host.timelines.is_store_cold();
            timers.into_iter().for_each(|timer| match is_cold {
                true => self.run_step_after_loads(host, LeaderStep::Timer(timer)),
                false => self.handle_timer(host, timer),
            });
        }
        self.run_bulk_step(host);
        let scale = (waiting_time.div_duration_f32(MAX_RUN_INTERVAL) as u32).clamp(1, MAX_RUN_SCALE);
        self.run_steps(host, MAX_RUN_TIME, scale, |this, host| {
            this.sequencers.run_batch(&mut this.leaders, &mut this.services, host)
        });
        // New turns themselves lengthen the next wait, so a proportional limit on them would grow to its maximum.
        let (mut started_count, max_started_count) =
            (0, MAX_RUN_STEPS * scale.isqrt() as usize - self.executor.direct_turns.count);
        self.run_steps(host, MAX_RUN_TIME.saturating_sub(self.executor.direct_turns.busy_time), scale, |this, host| {
            if !this.executor.has_resumed_turn() {
                if started_count == max_started_count {
                    return false;
                }
                if started_count % PREFETCH_GROUP_SIZE == 0 && this.executor.has_queued_turn() {
                    this.prefetch_transactions(host);
                }
                started_count += 1;
            }
            this.call_executor(host, Executor::run_transaction)
        });
        // New fetches have had the budget first, so that small ones do not wait behind a wide round.
        while let Some(routed) = self.services.fetch_backlog.pop_fetch() {
            self.serve_admitted_request(host, routed);
        }
        while let Some((source, channel)) = self.services.channel_memory.pop_channel(&self.services.settings) {
            if let Some(leader) = self.leaders.get_mut(&source) {
                leader.ship_queued_messages(&mut self.services, host, channel);
            }
        }
        let has_deferred_requests = !self.inputs.requests.is_empty();
        let has_sequencer_backlog = self.sequencers.has_ready_work(&self.leaders);
        if has_sequencer_backlog {
            self.services.router.record_sequencer_backlog(host.now.monotonic);
        }
        let has_backlog = has_deferred_requests || self.executor.has_ready_work() || has_sequencer_backlog;
        self.interrupted_at = has_backlog.then_some(host.now.monotonic);
        let mut context = Context { host, services: &mut self.services, leaders: &mut self.leaders };
        self.migrations.run_step(&mut self.executor, &mut context, has_backlog);
        self.live_queries.run_step(&mut self.executor, &mut context);
        self.services.router.detour_packets(host);
        has_deferred_requests || self.executor.has_ready_work()
    }

    /// Returns the monotonic time at which `run` is next needed. It is zero while there is queued work.
    pub fn get_deadline(&self) -> Duration {
        let has_work = self.executor.has_ready_work()
            || self.sequencers.has_ready_work(&self.leaders)
            || !self.inputs.is_empty()
            || !self.services.fetch_backlog.is_empty();
        let has_bulk_work = self.executor.has_bulk_work() || !self.services.stepping_leaders.is_empty();
        let bulk_deadline = if has_bulk_work { self.next_bulk_step_at } else { Duration::MAX };
        let timer_deadline = match has_work || self.expiry.is_none() {
            true => Duration::ZERO,
            false => self.services.timers.get_deadline().unwrap_or(Duration::MAX),
        };
        timer_deadline
            .min(bulk_deadline)
            .min(self.executor.get_review_deadline())
            .min(self.migrations.get_deadline(&self.executor))
            .min(self.live_queries.get_deadline(&self.services))
            .min(self.held_requests.get_deadline())
            .min(self.services.router.get_deadline())
    }

    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        let Services { outputs, router, clock, .. } = &mut self.services;
        outputs.drain(..).chain(router.drain_outputs(clock.get_latest()))
    }

    fn call_executor<T>(&mut self, host: &mut Host, call: impl FnOnce(&mut Executor, &mut Context) -> T) -> T {
        call(&mut self.executor, &mut Context { host, services: &mut self.services, leaders: &mut self.leaders })
    }

    /// Does a bounded part of the work of large transactions.
    fn run_bulk_step(&mut self, host: &mut Host) {
        self.next_bulk_step_at = host.now.monotonic + vatline_model::MIN_STEP_TIME;
        if self.executor.has_bulk_work() {
            self.call_executor(host, Executor::run_bulk_step);
        }
        if let Some(timeline) = self.services.stepping_leaders.pop_front()
            && let Some(leader) = self.leaders.get_mut(&timeline)
        {
            leader.run_part_step(&mut self.services, host);
        }
    }

    fn expire_results(&mut self, host: &mut Host) {
        let expiry = self.expiry.get_or_insert_with(|| Expiry::new(host.now));
        expiry.expire_results(&mut self.leaders, &mut self.services, host);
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
        while let Some(body) = self.services.router.loopback.pop_front() {
            self.dispatch_own_message(host, body);
        }
    }

    fn dispatch_own_message(&mut self, host: &mut Host, body: Body) {
        tracing::trace!(?body, "received from this node");
        self.dispatch(host, body);
    }

    fn dispatch(&mut self, host: &mut Host, body: Body) {
        match body {
            Body::Request(routed) if host.timelines.is_store_cold() => {
                self.run_step_after_loads(host, LeaderStep::Request(routed))
            }
            Body::Request(routed) => self.serve_request(host, routed),
            Body::Bounce(routed) => self.services.router.park_request(host, routed),
            Body::Live(message) => self.live_queries.handle_message(&mut self.services, host.now.monotonic, *message),
            Body::RetainHistory => self.services.history.extend_retention(host.now),
            Body::Probe { timeline, origin } => {
                let is_witness = timeline == TimelineId::DIRECTORY && self.witness.is_some();
                self.services.router.handle_probe(
                    host,
                    timeline,
                    origin,
                    is_witness || self.leaders.contains_key(&timeline),
                )
            }
            Body::LeaderReport { timeline, reporter, status, is_serving } => {
                self.services.router.handle_leader_report(host, timeline, reporter, status, is_serving);
            }
            Body::CheckFollower { origin, task, round, timeline, follower } => {
                let result =
                    FetchResult::FollowerChecked { is_following: host.timelines.is_following(timeline, follower) };
                self.services.router.reply(origin, Reply::Fetched { task, round, timeline, result });
            }
            Body::Reply(reply) | Body::AttachedReply(reply) => {
                self.call_executor(host, |executor, context| executor.handle_reply(context, reply))
            }
        }
    }

    fn serve_request(&mut self, host: &mut Host, routed: Routed) {
        if let Some(routed) = self.services.fetch_backlog.admit_request(routed) {
            self.serve_admitted_request(host, routed);
        }
    }

    fn serve_admitted_request(&mut self, host: &mut Host, routed: Routed) {
        let services = &mut self.services;
        if let Some(witness) = self.witness.as_mut().filter(|_| routed.timeline == TimelineId::DIRECTORY) {
            services.router.learn_sender(host, &routed);
            match routed.request {
                Request::Witness(message) => witness.handle_message(services, host, message),
                Request::Commit(message) => {
                    let witness = self.attempt_witness.as_mut().expect("both witnesses start together");
                    witness.handle_message(services, host, message)
                }
                Request::Mirror(request) => self.mirrors.handle_request(
                    services,
                    host,
                    (routed.timeline, witness.epoch),
                    routed.origin,
                    request,
                ),
                _ => {}
            }
            return;
        }
        let Some(leader) = self.leaders.get_mut(&routed.timeline) else {
            return services.router.redirect_request(host, routed);
        };
        services.router.learn_sender(host, &routed);
        services.record_request(host, &routed);

        match routed.request {
            Request::Fetch(fetch) => leader.handle_fetch(services, host, routed.origin, fetch),
            Request::Prepare(prepare) => leader.handle_prepare(services, host, prepare),
            Request::PreparePart { attempt, index, part } => {
                leader.handle_prepare_part(services, host, attempt, index, *part)
            }
            Request::Commit(message) => leader.handle_commit_message(services, host, message),
            Request::Legacy(message) => leader.handle_legacy_message(services, host, *message),
            Request::Renew { priority, duration_ms } => leader.renew_reservation(services, host, priority, duration_ms),
            Request::Release { priority, round } => leader.handle_release(services, host, priority, round),
            Request::PrepareBranch(request) => leader.handle_branch_request(services, host, request),
            Request::Branch(message) => leader.handle_branch_message(services, host, message),
            Request::Sequencer(request) => self.sequencers.handle_request(leader, services, host, request),
            Request::Mirror(request) => {
                self.mirrors.handle_request(services, host, (routed.timeline, leader.epoch), routed.origin, request)
            }
            Request::Watch(registration) => {
                ReadRegistry::handle_registration(services, host.now.monotonic, leader, *registration)
            }
            Request::Witness(_) => {}
            Request::Deliver { source, messages } => {
                if let Some(delivery) = leader.handle_deliver(services, host, source, messages) {
                    let epoch = leader.epoch;
                    self.call_executor(host, |executor, context| executor.start_delivery(context, epoch, delivery));
                }
            }
            Request::Delivered { destination, position, needs_lost_timeline } => {
                leader.handle_delivered(services, host, destination, position, needs_lost_timeline)
            }
        }
    }

    fn handle_timer(&mut self, host: &mut Host, timer: Timer) {
        match timer {
            Timer::RenewReservations(id) => {
                self.call_executor(host, |executor, context| executor.renew_reservations(context, id))
            }
            Timer::RetainHistory => self.call_executor(host, Executor::renew_history_retention),
            Timer::Task(id) => self.call_executor(host, |executor, context| executor.handle_task_timer(context, id)),
            Timer::Attempt(id) => {
                self.call_executor(host, |executor, context| executor.handle_attempt_timer(context, id))
            }
            Timer::Leader { timeline, epoch, timer } => {
                if let Some(leader) = self.leaders.get_mut(&timeline).filter(|leader| leader.epoch == epoch) {
                    leader.handle_timer(&mut self.services, host, timer);
                }
            }
            Timer::Sequencer { timeline, epoch } => {
                if let Some(leader) = self.leaders.get_mut(&timeline).filter(|leader| leader.epoch == epoch) {
                    self.sequencers.handle_timer(leader, &mut self.services, host);
                }
            }
            Timer::Mirror { timeline, epoch } => self.mirrors.handle_timer(&mut self.services, host, timeline, epoch),
            Timer::Witness(epoch) => {
                if let Some(witness) = self.witness.as_mut().filter(|witness| witness.epoch == epoch) {
                    witness.handle_timer(&mut self.services, host);
                }
            }
            Timer::InquireWitnessed { epoch, attempt } => {
                if let Some(witness) = self.attempt_witness.as_mut().filter(|witness| witness.epoch == epoch) {
                    witness.inquire_attempt(&mut self.services, host, attempt);
                }
            }
            Timer::SendAppliedReports => self.services.send_applied_reports(host),
            Timer::ExpireResults => self.expire_results(host),
        }
    }
}
