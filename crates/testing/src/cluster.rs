//! Nodes in one thread, with simulated disks, a network without loss, and virtual clocks.
//!
//! The monotonic clock advances as the nodes need it. The wall clock stands still unless it is set, so that
//! `Date.now()` and the application's timers depend on the test alone.

use std::{cell::RefCell, mem, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{
    ConnectionId, Lane, NodeId, Now,
    admin::directory::Member,
    client::{Request, Response},
};
use vatline_node::{Config, Effect, JobResult, Node, NodeReport, Settings, Storage};
use vatline_script::{ConsoleLine, ConsoleSink, ScriptEngine};
use vatline_storage::{DiskCondition, LogOptions, LogWriter, MemoryStore, SimulatedDisk, StateReader, open_log};
use vatline_value::ClusterKey;

use crate::jobs::{JobCommand, JobProgress, Jobs};

/// The virtual duration of a step in which a node has input.
const STEP_DURATION: Duration = Duration::from_millis(1);
const MAX_NODE_COUNT: u32 = 9;

/// The console output of the application and of the test, in order.
pub(crate) type Output = Rc<RefCell<Vec<String>>>;

enum Input {
    Frame { sender: NodeId, frame: Bytes },
    PeerDisconnect(NodeId),
    Request(Request),
    LogSync,
    CheckpointDone,
    StoreRead(vatline_node::ReadResult),
    JobResult(Box<JobResult>),
}

struct Process {
    node: Node,
    log: LogWriter,
    jobs: Jobs,
    inputs: Vec<Input>,
}

struct Machine {
    disk: SimulatedDisk,
    store: Arc<MemoryStore>,
    condition: DiskCondition,
    process: Option<Process>,
}

pub(crate) struct Cluster {
    pub now: Now,
    pub rng: SmallRng,
    machines: Vec<Machine>,
    key: ClusterKey,
    output: Output,
}

impl Cluster {
    pub fn start(node_count: u32, seed: u64, wall: Duration, output: Output) -> anyhow::Result<Self> {
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&node_count),
            "nodeCount={node_count} must be from 1 to {MAX_NODE_COUNT}"
        );
        let mut rng = SmallRng::seed_from_u64(seed);
        let machines = (0..node_count).map(|_| Machine {
            disk: SimulatedDisk::new(rng.random()),
            store: Arc::default(),
            condition: DiskCondition::Fresh,
            process: None,
        });
        let machines = machines.collect();
        let (now, key) = (Now { monotonic: Duration::ZERO, wall }, ClusterKey::new(rng.random()));
        let mut cluster = Self { now, rng, machines, key, output };
        (1..=node_count).try_for_each(|id| cluster.start_node(NodeId(id)))?;
        Ok(cluster)
    }

    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        (1..).zip(&self.machines).filter(|(_, machine)| machine.process.is_some()).map(|(id, _)| NodeId(id)).collect()
    }

    pub fn has_crashed_node(&self) -> bool {
        self.machines.iter().any(|machine| machine.process.is_none())
    }

    pub fn list_reports(&self) -> impl Iterator<Item = NodeReport> {
        self.machines.iter().flat_map(|machine| &machine.process).map(|process| process.node.get_report(self.now))
    }

    pub fn start_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        let describe_member = |id| {
            let address = format!("node-{id}.invalid:1");
            Member {
                id: NodeId(id),
                peer_address: address.clone(),
                client_address: address,
                failure_domain: String::new(),
            }
        };
        let mut settings = Settings::default();
        settings.transaction.is_time_virtual = true;
        // All nodes share one wall clock, whose steps must take effect before the next heartbeat.
        settings.replication.max_clock_error = Duration::MAX;
        // No vat becomes idle, because only its leader reports its timers, messages and dead letters.
        settings.replication.min_active_replica_count = u32::MAX as usize;
        settings.replication.max_active_replica_count = u32::MAX as usize;
        let config = Config {
            node_id: id,
            initial_members: (1..=self.machines.len() as u32).map(describe_member).collect(),
            last_known_members: Vec::new(),
            cluster_key: self.key.clone(),
            seed: self.rng.random(),
            settings,
        };
        let (now, log_options) = (self.now, LogOptions::for_simulation(self.rng.random()));
        let (mut inline_engine, jobs) = (ScriptEngine::new(Lane::Inline), Jobs::default());
        inline_engine.set_console_sink(self.create_console_sink());
        let machine = self.get_machine(id)?;
        ensure!(machine.process.is_none(), "node {id} is already running");
        let log = open_log(machine.disk.share(), log_options, machine.store.get_log_start()?)?;
        let condition = mem::replace(&mut machine.condition, DiskCondition::Intact);
        // These disks are never lost.
        let storage =
            Storage { condition, has_founding_permit: true, log: log.get_handle(), store: machine.store.clone() };
        let node = Node::recover(now, config, storage, Box::new(inline_engine))?;
        machine.process = Some(Process { node, log, jobs, inputs: Vec::new() });
        Ok(())
    }

    pub fn crash_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        let machine = self.get_machine(id)?;
        machine.process.take().with_context(|| format!("node {id} has already crashed"))?;
        machine.disk.lose_power();
        for peer in self.list_running_nodes() {
            self.queue_input(peer, Input::PeerDisconnect(id));
        }
        Ok(())
    }

    /// The request is lost if the node is not running.
    pub fn send_request(&mut self, node: NodeId, request: Request) {
        self.queue_input(node, Input::Request(request));
    }

    /// Advances to the next time at which a node has work, but not beyond `limit`, and runs those nodes once.
    pub fn step(&mut self, limit: Duration) -> anyhow::Result<Vec<Response>> {
        let processes = self.machines.iter().flat_map(|machine| &machine.process);
        let due_time = processes.map(Process::get_due_time).fold(limit, Duration::min);
        self.now.monotonic = due_time.max(self.now.monotonic + STEP_DURATION);

        let (mut frames, mut responses) = (Vec::new(), Vec::new());
        for (id, machine) in (1..).zip(&mut self.machines) {
            if let Some(process) =
                machine.process.as_mut().filter(|process| process.get_due_time() <= self.now.monotonic)
            {
                let send_frame = |peer, frame| frames.push((peer, Input::Frame { sender: NodeId(id), frame }));
                process.run(self.now, &machine.store, send_frame, &mut responses)?;
            }
        }
        frames.into_iter().for_each(|(peer, input)| self.queue_input(peer, input));
        Ok(responses)
    }

    fn create_console_sink(&self) -> ConsoleSink {
        let output = self.output.clone();
        Box::new(move |ConsoleLine { class_name, text, .. }| output.borrow_mut().push(format!("{class_name}: {text}")))
    }

    fn get_machine(&mut self, id: NodeId) -> anyhow::Result<&mut Machine> {
        let node_count = self.machines.len();
        let machine = (id.0 as usize).checked_sub(1).and_then(|index| self.machines.get_mut(index));
        machine.with_context(|| format!("nodeId={id} must be from 1 to {node_count}"))
    }

    fn queue_input(&mut self, id: NodeId, input: Input) {
        if let Some(process) = &mut self.machines[id.0 as usize - 1].process {
            process.inputs.push(input);
        }
    }
}

impl Process {
    fn get_due_time(&self) -> Duration {
        if self.inputs.is_empty() { self.node.get_deadline() } else { Duration::ZERO }
    }

    fn run(
        &mut self,
        now: Now,
        store: &MemoryStore,
        mut send_frame: impl FnMut(NodeId, Bytes),
        responses: &mut Vec<Response>,
    ) -> anyhow::Result<()> {
        let Self { node, log, jobs, inputs } = self;
        for input in inputs.drain(..) {
            match input {
                Input::Frame { sender, frame } => node.handle_frame(now, sender, &frame)?,
                Input::PeerDisconnect(peer) => node.handle_peer_disconnect(now, peer),
                Input::Request(request) => node.handle_request(now, ConnectionId(1), Some(Default::default()), request),
                // A batch is synced one step after it was written, so that a crash can lose it.
                Input::LogSync => node.handle_log_sync(now, log.sync_writes()?),
                Input::CheckpointDone => node.handle_checkpoint_done(now),
                Input::StoreRead(result) => node.handle_read_result(now, result),
                Input::JobResult(result) => node.handle_job_result(now, *result),
            }
        }
        let (mut batches, mut checkpoint) = (Vec::new(), None);
        let mut has_fetch = true;
        // A job gets the rows of its own node without a virtual delay.
        while mem::take(&mut has_fetch) {
            let mut job_commands = Vec::new();
            node.flush(now, |effect| match effect {
                Effect::SendFrame { peer, frame } => send_frame(peer, Bytes::copy_from_slice(frame)),
                Effect::Respond { response, .. } => responses.push(response),
                Effect::AppendLog(batch) => batches.push(batch),
                Effect::ApplyCheckpoint(job) => checkpoint = Some(job),
                Effect::ReadStore(job) => inputs.push(Input::StoreRead(job.execute())),
                Effect::StartJob(job) => job_commands.push(JobCommand::Start(job)),
                Effect::ResumeJob { job, fetched } => job_commands.push(JobCommand::Resume(job, Box::new(fetched))),
                Effect::InstallDeploy { deploy, bundle } => jobs.deploy = Some((deploy, bundle)),
                Effect::ExportRows { .. } | Effect::UpdateMembers { .. } | Effect::ClearCopyFlag => {}
            });
            for command in job_commands {
                match jobs.run_job(command)? {
                    JobProgress::Fetching(job, needs) => {
                        node.handle_job_fetch(now, job, *needs);
                        has_fetch = true;
                    }
                    JobProgress::Finished(result) => inputs.push(Input::JobResult(result)),
                }
            }
        }
        if !batches.is_empty() {
            log.write_batches(&batches)?;
            inputs.push(Input::LogSync);
        }
        if let Some(job) = checkpoint {
            job.execute(store, &log.get_handle())?;
            inputs.push(Input::CheckpointDone);
        }
        Ok(())
    }
}
