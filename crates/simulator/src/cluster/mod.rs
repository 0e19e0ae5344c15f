//! The simulated hosts and network. It plays the part of the server: it performs each node's effects and feeds the
//! results back as inputs. It knows nothing of the workload, and injects a fault only when told to.

mod cold_store;
mod control;
mod domains;
mod jobs;
mod machine;
mod machines;
mod metered_engine;
mod network;
mod packets;
mod processor;
mod random_streams;
mod turns;

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, rngs::SmallRng};
use rustc_hash::FxHasher;
use vatline_model::{
    Engine, Lane, NodeId, TimelineId,
    admin::directory::Member,
    client::{Request, Response, ResponseBody},
};
use vatline_node::{Effect, NodeReport, Settings, select_shard_index};
use vatline_storage::DiskCondition;
use vatline_value::ClusterKey;

pub use cold_store::ColdReads;
pub use control::Crash;
pub use machine::{DataDirectory, Machine, WALL_CLOCK_ORIGIN};
pub use network::{Network, Noise};
pub use packets::{Host, PacketNetwork};
pub use processor::{Processor, ProcessorCosts, Usage};

use self::{
    machine::{Input, Process},
    machines::Machines,
    random_streams::{Component, RandomStreams},
    turns::CollectedTurns,
};
use crate::{checker::MembershipHistory, draw_duration, queue::EventQueue, workload::ProgramEngine};

/// The simulated cost of one iteration of a node's loop. Inputs that arrive within it share a flush.
const MIN_LOOP_TIME: Duration = Duration::from_micros(20);
/// A node that asks for this many flushes without waiting is in a busy loop. Flushes that follow new input do not
/// count, because a saturated node never waits. Nor do those that answer a client: a legal backlog takes more flushes.
const MAX_BUSY_RUN_COUNT: u32 = 100;
/// The assumed size of a request or a response.
const CLIENT_FRAME_BYTES: usize = 200;
/// The responses of one flush share at most this many frames.
const CLIENT_CONNECTION_COUNT: u32 = 20;
const SUPERVISOR_DELAY: Duration = Duration::from_secs(1);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub type EngineFactory = fn(Lane) -> Box<dyn Engine>;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub node_count: u32,
    /// That of each node, until [`Cluster::set_shard_count`] changes it.
    pub shard_count: u8,
    /// The number of failure domains of the founders. With 0, each is a domain of its own.
    pub domain_count: u32,
    pub settings: Settings,
    /// The mean one-way latency.
    pub network_latency: Duration,
    pub max_sync_time: Duration,
    pub max_loop_time: Duration,
    /// Whether a background job blocks for its fetches, as in the server, or is executed again.
    pub are_jobs_blocking: bool,
    /// With `None`, the whole state store is in the page cache.
    pub cold_reads: Option<ColdReads>,
}

impl ClusterOptions {
    pub fn new(node_count: u32) -> Self {
        Self {
            node_count,
            shard_count: 1,
            domain_count: 0,
            settings: Settings::default(),
            network_latency: Duration::from_micros(600),
            max_sync_time: Duration::from_millis(1),
            max_loop_time: Duration::from_micros(200),
            are_jobs_blocking: true,
            cold_reads: None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Frame {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub bytes: Bytes,
}

enum Event {
    Frame(Frame),
    Response(Response),
    Restart(NodeId),
    Packet((Host, Host), Box<packets::PacketEvent>),
    /// An event of the process that was start number `start_count` of `node`.
    Process {
        node: NodeId,
        start_count: u32,
        event: ProcessEvent,
    },
}

enum ProcessEvent {
    Input(Input),
    Run,
    SyncLog,
    ApplyCheckpoint,
    ReadStore(Box<vatline_node::ReadJob>),
}

pub struct Cluster {
    pub network: Network,
    /// While it is `None`, frames are lost, repeated and reordered whole, which is the harder test of safety and runs faster.
    /// Set it to study latency under packet loss and delay; see `journal/decisions/network/transport.md`.
    pub packets: Option<PacketNetwork>,
    pub key: ClusterKey,
    /// While it is `Some`, every frame that is sent is also added here.
    pub captured_frames: Option<Vec<Frame>>,
    /// While it is `Some`, every membership that a node applies is added here.
    pub membership_history: Option<MembershipHistory>,
    /// The size of all log records that nodes have written.
    pub logged_bytes: u64,
    /// The size of all frames that nodes have sent.
    pub sent_bytes: u64,
    /// Must call its argument once, which runs one iteration of a node's event loop and none of its disk's work.
    pub measure_iteration: fn(&mut dyn FnMut()),
    /// Whether the requests that wait for one iteration of a node share `CLIENT_CONNECTION_COUNT` frames.
    pub are_requests_pipelined: bool,
    create_engine: EngineFactory,
    options: ClusterOptions,
    initial_members: Vec<Member>,
    machines: Machines,
    turns: CollectedTurns,
    events: EventQueue<Event>,
    streams: RandomStreams,
    time: Duration,
    last_arrival: Duration,
    event_count: u64,
    trace_hasher: FxHasher,
}

pub fn get_member(node: NodeId) -> Member {
    let address = format!("node-{node}.invalid:1");
    Member { id: node, peer_address: address.clone(), client_address: address, failure_domain: String::new() }
}

impl Cluster {
    /// Starts all nodes, with the engine of the randomized workload.
    pub fn new(rng: SmallRng, options: ClusterOptions) -> Self {
        Self::with_engine(rng, options, |lane| Box::new(ProgramEngine::new(lane)))
    }

    pub fn with_engine(mut rng: SmallRng, options: ClusterOptions, create_engine: EngineFactory) -> Self {
        let get_founder =
            |node| Member { failure_domain: domains::get_domain_label(node, options.domain_count), ..get_member(node) };
        let mut cluster = Self {
            network: Network::new(options.network_latency),
            key: ClusterKey::new(rng.random()),
            captured_frames: None,
            membership_history: None,
            logged_bytes: 0,
            sent_bytes: 0,
            measure_iteration: |run_iteration| run_iteration(),
            packets: None,
            are_requests_pipelined: false,
            create_engine,
            initial_members: (1..=options.node_count).map(NodeId).map(get_founder).collect(),
            machines: Machines::default(),
            turns: CollectedTurns::default(),
            options,
            events: EventQueue::new(),
            streams: RandomStreams::new(rng.random()),
            time: Duration::ZERO,
            last_arrival: Duration::ZERO,
            event_count: 0,
            trace_hasher: FxHasher::default(),
        };
        (0..cluster.options.node_count).for_each(|_| _ = cluster.add_machine());
        cluster.list_nodes().for_each(|node| cluster.start_node(node));
        cluster
    }

    pub fn time(&self) -> Duration {
        self.time
    }

    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    /// Returns a hash of every frame and response so far, with its time.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Returns the time at which the last of the frames that have been sent so far arrives.
    pub fn get_last_arrival(&self) -> Duration {
        self.last_arrival
    }

    /// Iterates over the hosts.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.machines.get_host_count()).map(NodeId)
    }

    /// Iterates over the shards of the host of `node`.
    pub fn list_shards(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.machines.get_shard_counts(node).running).map(move |shard_index| node.with_shard(shard_index))
    }

    /// Returns the shard to which the host of `node` passes a request for `timeline`, as the server does.
    pub fn route_request(&self, node: NodeId, timeline: TimelineId) -> NodeId {
        let shard = node.with_shard(select_shard_index(timeline, self.machines.get_shard_counts(node).active));
        self.machines[shard]
            .process
            .as_ref()
            .and_then(|process| process.node.find_serving_shard(timeline))
            .unwrap_or(shard)
    }

    pub fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node]
    }

    /// Returns `None` if the node is not running.
    pub fn get_report(&self, node: NodeId) -> Option<NodeReport> {
        let machine = &self.machines[node];
        Some(machine.process.as_ref()?.node.get_report(machine.read_clocks(self.time)))
    }

    /// Returns `None` if the node is not running.
    pub fn get_node(&self, node: NodeId) -> Option<&vatline_node::Node> {
        Some(&self.machines[node].process.as_ref()?.node)
    }

    /// Returns the indexes of the turns that have committed so far.
    pub fn collect_turn_indexes(&mut self) -> crate::checker::TurnIndexes {
        self.machines.iter().filter_map(Machine::get_node).for_each(|node| self.turns.collect_turns(node));
        self.turns.list_turn_indexes()
    }

    pub fn count_blocked_jobs(&self) -> usize {
        self.machines.iter().flat_map(|machine| &machine.process).map(|process| process.jobs.blocked_count()).sum()
    }

    /// Returns false, as for a refused connection, if the node is not running.
    pub fn send_request(&mut self, node: NodeId, is_operator: bool, request: Request) -> bool {
        if self.get_machine(node).is_unreachable_by_clients {
            return true;
        }
        let route = (Host::from_request_id(request.request_id), Host::Node(node));
        let event = ProcessEvent::Input(Input::Request { is_operator, request: Box::new(request) });
        let event = Event::Process { node, start_count: self.get_machine(node).start_count, event };
        match self.packets {
            Some(_) => self.events.push(self.time, event.into_packet(route, CLIENT_FRAME_BYTES)),
            None => self.events.push(
                self.time + self.network.draw_latency(self.streams.get_rng(Component::Link(route.0, route.1))),
                event,
            ),
        }
        self.get_machine(node).is_running()
    }

    /// Delivers `frame` after `delay`, whatever the state of the network.
    pub fn inject_frame(&mut self, delay: Duration, frame: Frame) {
        self.last_arrival = self.last_arrival.max(self.time + delay);
        self.events.push(self.time + delay, Event::Frame(frame));
    }

    /// Handles one event and returns its response, if it is one. Without an event up to `limit`, it moves to `limit`.
    pub fn step(&mut self, limit: Duration) -> Option<Response> {
        let Some((time, event)) = self.events.pop_until(limit) else {
            self.time = limit;
            return None;
        };
        self.time = time;
        self.event_count += 1;
        match event {
            Event::Response(response) => {
                (time, postcard::to_stdvec(&response).expect("a response is serializable"))
                    .hash(&mut self.trace_hasher);
                return Some(response);
            }
            Event::Frame(frame) => self.deliver_frame(frame),
            Event::Packet(route, event) => self.handle_packet_event(route, *event),
            Event::Restart(node) => self.start_node(node),
            Event::Process { node, start_count, event } => {
                let machine = self.get_machine(node);
                if machine.is_running() && machine.start_count == start_count {
                    self.handle_process_event(node, event);
                }
            }
        }
        None
    }

    fn get_process(&mut self, node: NodeId) -> &mut Process {
        self.get_machine(node).process.as_mut().expect("the node is running")
    }

    fn schedule(&mut self, node: NodeId, delay: Duration, event: ProcessEvent) {
        let start_count = self.get_machine(node).start_count;
        self.events.push(self.time + delay, Event::Process { node, start_count, event });
    }

    fn deliver_frame(&mut self, Frame { sender, receiver, bytes }: Frame) {
        (self.time, sender, receiver, &bytes[..]).hash(&mut self.trace_hasher);
        let Some(machine) = self.machines.get_mut(receiver) else { return };
        if machine.is_running() {
            self.queue_input(receiver, Input::Frame { sender, frame: bytes });
        } else if machine.is_powered && self.streams.get_rng(Component::peer_link(sender, receiver)).random_bool(0.25) {
            self.report_disconnect(sender, receiver);
        }
    }

    /// Reports to the shard `observer` alone that its connection to `peer` has ended, unless that link is blocked.
    pub fn report_disconnect(&mut self, observer: NodeId, peer: NodeId) {
        if !self.network.is_blocked(peer, observer) && peer.host() != observer.host() {
            let latency = self.network.draw_latency(self.streams.get_rng(Component::peer_link(peer, observer)));
            self.schedule(observer, latency, ProcessEvent::Input(Input::PeerDisconnect(peer)));
        }
    }

    fn handle_process_event(&mut self, node: NodeId, event: ProcessEvent) {
        match event {
            ProcessEvent::Input(input) => self.queue_input(node, input),
            ProcessEvent::Run => {
                let mut is_complete = false;
                (self.measure_iteration)(&mut || is_complete = self.run_loop_iteration(node));
                if is_complete {
                    self.record_memberships(node);
                    self.write_log(node);
                }
            }
            _ if self.get_machine(node).is_disk_stalled => self.schedule(node, STALL_POLL_INTERVAL, event),
            ProcessEvent::SyncLog => {
                let process = self.get_process(node);
                process.is_syncing = false;
                let Ok(sequence) = process.log.sync_writes() else { return self.handle_disk_error(node) };
                self.queue_input(node, Input::LogSync(sequence));
                self.write_log(node);
            }
            ProcessEvent::ReadStore(job) => {
                let delay = self.draw_read_time(node);
                self.schedule(node, delay, ProcessEvent::Input(Input::StoreRead(job.execute())));
            }
            ProcessEvent::ApplyCheckpoint => {
                self.machines[node].get_node().inspect(|node| self.turns.collect_turns(node));
                self.get_machine(node).apply_checkpoint();
                let delay = self.draw_sync_time(Component::WorkerThreads(node));
                self.schedule(node, delay, ProcessEvent::Input(Input::CheckpointDone));
            }
        }
    }

    fn queue_input(&mut self, node: NodeId, input: Input) {
        let (now, are_requests_pipelined) = (self.time, self.are_requests_pipelined);
        if let Machine { processor: Some(processor), process: Some(process), .. } = self.get_machine(node) {
            let mut waiting_requests = process.inputs.iter().filter(|input| matches!(input, Input::Request { .. }));
            match &input {
                Input::Frame { frame, .. } => processor.receive_frame(now, frame.len()),
                Input::Request { .. }
                    if are_requests_pipelined
                        && waiting_requests.nth(CLIENT_CONNECTION_COUNT as usize - 1).is_some() =>
                {
                    processor.receive_bytes(now, CLIENT_FRAME_BYTES);
                }
                Input::Request { .. } => processor.receive_frame(now, CLIENT_FRAME_BYTES),
                Input::LogSync(_) => processor.sync_log(now),
                _ => {}
            }
        }
        self.get_process(node).inputs.push_back(input);
        let delay =
            self.streams.get_rng(Component::EventLoop(node)).random_range(MIN_LOOP_TIME..=self.options.max_loop_time);
        self.request_run(node, self.time + delay);
    }

    fn request_run(&mut self, node: NodeId, time: Duration) {
        let time = self.get_machine(node).processor.as_ref().map_or(time, |processor| time.max(processor.busy_until()));
        let process = self.get_process(node);
        if time < process.next_run_at && !process.is_paused {
            process.next_run_at = time;
            self.schedule(node, time - self.time, ProcessEvent::Run);
        }
    }

    /// Returns false if the iteration is not due, or if the process ends in it.
    fn run_loop_iteration(&mut self, node: NodeId) -> bool {
        let machine = &mut self.machines[node];
        let now = machine.read_clocks(self.time);
        let Some(process) = machine.process.as_mut().filter(|process| process.next_run_at == self.time) else {
            return false;
        };
        process.next_run_at = Duration::MAX;
        let _span = tracing::info_span!("node", id = node.0, time = ?self.time).entered();
        let is_run_without_input = process.inputs.is_empty();
        let execution_time = machine.processor.as_ref().map(|processor| processor.costs.execution_time);
        process.meter.time_per_execution.set(execution_time.unwrap_or_default());
        process.handle_inputs(now);
        machine.has_founding_permit &= !process.node.has_stored_replica();

        let (mut events, mut response_count, mut response_departure) = (Vec::new(), 0, self.time);
        let charge_executions = |processor: &mut Option<Processor>| {
            let time = process.meter.uncharged_time.take();
            if let Some(processor) = processor.as_mut().filter(|_| !time.is_zero()) {
                processor.add_work(self.time, time);
            }
        };
        let mut get_departure = |byte_count| {
            charge_executions(&mut machine.processor);
            machine.processor.as_mut().map_or(self.time, |processor| processor.send_frame(self.time, byte_count))
        };
        process.node.flush(now, |effect| {
            match &mut process.remaining_effect_count {
                Some(0) => return,
                Some(count) => *count -= 1,
                None => {}
            }
            match effect {
                Effect::SendFrame { peer, frame } => {
                    let departure = get_departure(frame.len());
                    self.sent_bytes += frame.len() as u64;
                    let frame = Frame { sender: node, receiver: peer, bytes: Bytes::copy_from_slice(frame) };
                    self.captured_frames.iter_mut().for_each(|frames| frames.push(frame.clone()));
                    if self.packets.is_some() && !self.network.is_blocked(node, peer) {
                        let (route, byte_count) = ((Host::Node(node), Host::Node(peer)), frame.bytes.len());
                        return self.events.push(departure, Event::Frame(frame).into_packet(route, byte_count));
                    }
                    let rng = self.streams.get_rng(Component::peer_link(node, peer));
                    for arrival in self.network.draw_arrivals(rng, departure, node, peer).into_iter().flatten() {
                        self.last_arrival = self.last_arrival.max(arrival);
                        self.events.push(arrival, Event::Frame(frame.clone()));
                    }
                }
                Effect::Respond { response, .. } => {
                    response_count += 1;
                    if response_count <= CLIENT_CONNECTION_COUNT {
                        response_departure = get_departure(CLIENT_FRAME_BYTES);
                    }
                    if self.packets.is_some() {
                        let route = (Host::Node(node), Host::from_request_id(response.request_id));
                        let event = Event::Response(response).into_packet(route, CLIENT_FRAME_BYTES);
                        return self.events.push(response_departure, event);
                    }
                    let rng = self.streams.get_rng(Component::response_link(node, response.request_id));
                    let arrival = response_departure + self.network.draw_latency(rng);
                    self.events.push(arrival, Event::Response(response));
                }
                Effect::ExportRows { request_id, job, .. } => {
                    let body =
                        ResponseBody::Admin(serde_json::to_string(&job.execute()).expect("a page is serializable"));
                    let rng = self.streams.get_rng(Component::response_link(node, request_id));
                    let arrival = self.time + self.network.draw_latency(rng);
                    self.events.push(arrival, Event::Response(Response { request_id, body }));
                }
                Effect::AppendLog(batch) => {
                    self.logged_bytes += batch.byte_count() as u64;
                    process.unwritten_batches.push(batch);
                }
                Effect::ApplyCheckpoint(checkpoint) => {
                    assert!(process.checkpoint.replace(checkpoint).is_none(), "two checkpoints are outstanding");
                    events.push(ProcessEvent::ApplyCheckpoint);
                }
                Effect::ReadStore(job) => events.push(ProcessEvent::ReadStore(Box::new(job))),
                Effect::StartJob(job) => {
                    events.push(ProcessEvent::Input(Input::Job(
                        process.jobs.start(*job, self.options.are_jobs_blocking),
                    )));
                }
                Effect::ResumeJob { job, fetched } => {
                    events.push(ProcessEvent::Input(Input::Job(process.jobs.resume(job, fetched))));
                }
                Effect::InstallDeploy { deploy, bundle } => process.jobs.deploy = Some((deploy, bundle)),
                Effect::UpdateMembers { .. } => {}
                Effect::ClearCopyFlag => machine.data_directory.condition = DiskCondition::Intact,
            }
        });
        charge_executions(&mut machine.processor);
        let busy_until = machine.processor.as_ref().map_or(self.time, Processor::busy_until);
        process.node.record_step_time(busy_until.saturating_sub(self.time));

        if process.remaining_effect_count == Some(0) || (process.is_stopping && process.node.is_shutdown_complete()) {
            let crash =
                if self.streams.get_rng(Component::Machine(node)).random() { Crash::Process } else { Crash::PowerLoss };
            self.crash_node(node, crash);
            return false;
        }
        let deadline = process.started_at.saturating_add(process.node.get_deadline());
        let is_idle_run = is_run_without_input && response_count == 0;
        process.busy_run_count =
            if deadline <= self.time { process.busy_run_count + u32::from(is_idle_run) } else { 0 };
        assert!(process.busy_run_count < MAX_BUSY_RUN_COUNT, "node={node} spins at time={:?}", self.time);
        self.request_run(node, deadline.max(self.time + MIN_LOOP_TIME));
        for event in events {
            let delay = match event {
                ProcessEvent::ReadStore(_) => self.draw_read_time(node),
                _ => draw_duration(
                    self.streams.get_rng(Component::WorkerThreads(node)),
                    MIN_LOOP_TIME,
                    Duration::from_millis(50),
                ),
            };
            self.schedule(node, delay, event);
        }
        true
    }

    /// Writes the waiting batches, unless a sync is in progress. A crash before their sync can tear them.
    fn write_log(&mut self, node: NodeId) {
        let process = self.get_process(node);
        if process.is_syncing || process.unwritten_batches.is_empty() {
            return;
        }
        process.is_syncing = true;
        if process.log.write_batches(&process.unwritten_batches).is_err() {
            return self.handle_disk_error(node);
        }
        process.unwritten_batches.clear();
        let delay = self.draw_sync_time(Component::Log(node)) + self.get_machine(node).sync_delay;
        self.schedule(node, delay, ProcessEvent::SyncLog);
    }

    /// The process exits, and a supervisor starts it again.
    fn handle_disk_error(&mut self, node: NodeId) {
        self.crash_node(node, Crash::Process);
        self.events.push(self.time + SUPERVISOR_DELAY, Event::Restart(node));
    }

    fn draw_read_time(&mut self, node: NodeId) -> Duration {
        let rng = self.streams.get_rng(Component::WorkerThreads(node));
        self.options.cold_reads.map_or(Duration::ZERO, |reads| draw_duration(rng, MIN_LOOP_TIME, reads.max_read_time))
    }

    fn draw_sync_time(&mut self, component: Component) -> Duration {
        draw_duration(self.streams.get_rng(component), self.options.max_sync_time / 8, self.options.max_sync_time)
    }
}
