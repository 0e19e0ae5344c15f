//! Replicators on a simulated network, disk and clock. Every `LeadershipGained` is checked against the model and
//! against the acknowledged steps and confirmed fences. Every `Confirmed` is checked against the later leaders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{
    admin::replication::*,
    admin::rollback::{Acceptance, HistoryId},
    *,
};
use vatline_replication::{
    CheckpointJob, Config, HistoryRun, ReadJob, ReadResult, ReplicaStatus, Replicator, RollbackPlan,
};
use vatline_storage::{
    DiskCondition, LogBatch, LogOptions, LogWriter, MemoryStore, RowReader, SimulatedDisk, StateReader, open_log,
};

use crate::workload::{Model, get_workload_range};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn get_nodes(ids: &[u32]) -> Vec<NodeId> {
    ids.iter().copied().map(NodeId).collect()
}

pub struct Disk {
    log: SimulatedDisk,
    pub store: Arc<MemoryStore>,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self { log: SimulatedDisk::new(seed), store: Arc::new(MemoryStore::new()) }
    }

    pub fn append_record(&self, record: &[u8]) {
        let mut writer =
            open_log(self.log.share(), LogOptions::for_simulation(1), self.store.get_log_start().unwrap()).unwrap();
        let mut batch = LogBatch::new(writer.get_handle().get_durable_sequence().next());
        batch.append_bytes(record);
        writer.commit_batches(&[batch]).unwrap();
    }

    pub fn duplicate(&self) -> Self {
        Self { log: self.log.duplicate(), store: Arc::new(self.store.duplicate()) }
    }
}

struct Leadership {
    model: Model,
    /// The step count of each batch that is not yet committed.
    pending: BTreeMap<LogEntryNumber, u64>,
    epoch: Epoch,
    /// The first fence that it has requested after a later leader began to serve.
    stale_fence: Option<Timestamp>,
}

struct Process {
    replicator: Replicator,
    writer: LogWriter,
    batches: Vec<LogBatch>,
    job: Option<CheckpointJob>,
    /// A job is in the state store, and the replicator has not been told.
    has_unreported_job: bool,
    read_jobs: Vec<ReadJob>,
    read_results: Vec<ReadResult>,
    leaderships: BTreeMap<TimelineId, Leadership>,
}

pub struct Machine {
    pub disk: Disk,
    pub is_disk_copied: bool,
    has_run_on_copy: bool,
    pub is_disk_stalled: bool,
    pub is_checkpoint_stalled: bool,
    pub is_paused: bool,
    /// How far the wall clock is behind when the node starts.
    pub start_clock_lag: Duration,
    /// What the checkpoint jobs have passed to the record and the archive.
    pub recorded_runs: Vec<(TimelineId, HistoryRun)>,
    process: Option<Process>,
}

/// What has been observed of one timeline.
#[derive(Default)]
pub struct History {
    pub acknowledged_step_count: u64,
    pub last_commit_time: Duration,
    pub longest_commit_gap: Duration,
    pub confirmed_fence: Timestamp,
    initial_nodes: Vec<NodeId>,
    epoch: Epoch,
    election_clocks: BTreeMap<Epoch, Timestamp>,
}

impl History {
    pub fn roll_back(&mut self, step_count: u64) {
        let initial_nodes = std::mem::take(&mut self.initial_nodes);
        *self = Self { acknowledged_step_count: step_count, initial_nodes, ..Self::default() };
    }
}

pub struct Cluster {
    pub now: Duration,
    pub rng: SmallRng,
    pub machines: BTreeMap<NodeId, Machine>,
    pub timelines: BTreeMap<TimelineId, History>,
    /// `(sender, recipient)`.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    /// The probability of each of loss, duplication and a delay of seconds.
    pub message_fault_probability: f64,
    /// The probability that a leader takes a step in a millisecond.
    pub step_probability: f64,
    /// The probability that a leader requests a confirmation in a millisecond.
    pub confirmation_probability: f64,
    /// Whether each step attaches its number to its entry.
    pub is_attaching: bool,
    /// If present, it collects every message as `(sender, recipient, bytes)`.
    pub recorded_messages: Option<Vec<(NodeId, NodeId, Vec<u8>)>>,
    /// Whether the state store shows a checkpoint for a while before its job has finished, as a real one does.
    pub is_checkpoint_visible_early: bool,
    pub frame_count: u64,
    pub sent_bytes: u64,
    /// That of the nodes that start from now on.
    pub config: Config,
    in_flight: BTreeMap<(Duration, u64), (NodeId, NodeId, Vec<u8>)>,
    message_count: u64,
    last_fence: Timestamp,
}

impl Cluster {
    pub fn new(seed: u64, node_count: u32, configure: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(NodeId(1), 0);
        configure(&mut config);
        let mut cluster = Self {
            now: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            machines: BTreeMap::new(),
            timelines: BTreeMap::new(),
            cut_links: BTreeSet::new(),
            message_fault_probability: 0.0,
            step_probability: 0.05,
            confirmation_probability: 0.0,
            is_attaching: false,
            recorded_messages: None,
            is_checkpoint_visible_early: false,
            frame_count: 0,
            sent_bytes: 0,
            config,
            in_flight: BTreeMap::new(),
            message_count: 0,
            last_fence: Timestamp::default(),
        };
        (1..=node_count).for_each(|id| cluster.add_node(NodeId(id)));
        cluster
    }

    pub fn add_node(&mut self, node: NodeId) {
        let machine = Machine {
            disk: Disk::new(self.rng.random()),
            is_disk_copied: false,
            has_run_on_copy: false,
            is_disk_stalled: false,
            is_checkpoint_stalled: false,
            is_paused: false,
            start_clock_lag: Duration::ZERO,
            recorded_runs: Vec::new(),
            process: None,
        };
        self.machines.insert(node, machine);
        self.start_node(node);
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic: self.now, wall: self.now }
    }

    pub fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).unwrap()
    }

    pub fn get_replicator(&mut self, node: NodeId) -> &mut Replicator {
        &mut self.get_machine(node).process.as_mut().unwrap().replicator
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.machines[&node].process.is_some()
    }

    pub fn replicators(&self) -> impl Iterator<Item = (NodeId, &Replicator)> {
        self.machines.iter().filter_map(|(node, machine)| Some((*node, &machine.process.as_ref()?.replicator)))
    }

    /// Creates `count` timelines on `nodes`. Like the directory, each node repeats the calls at every start.
    pub fn create_timelines(&mut self, count: u32, nodes: &[NodeId]) {
        for _ in 0..count {
            let timeline = TimelineId(self.timelines.len() as u32);
            self.timelines.insert(timeline, History { initial_nodes: nodes.to_vec(), ..History::default() });
            for process in self.machines.values_mut().filter_map(|machine| machine.process.as_mut()) {
                process.replicator.create_replica(timeline, nodes);
            }
        }
    }

    pub fn start_node(&mut self, node: NodeId) {
        let (now, seed) = (self.get_now(), self.rng.random());
        let machine = self.machines.get_mut(&node).unwrap();
        let now = Now { wall: now.wall.saturating_sub(machine.start_clock_lag), ..now };
        let log_start = machine.disk.store.get_log_start().unwrap();
        let writer = open_log(machine.disk.log.share(), LogOptions::for_simulation(seed), log_start).unwrap();
        let disk_condition = if machine.is_disk_copied { DiskCondition::Copied } else { DiskCondition::Intact };
        let config = Config { node, seed, disk_condition, ..self.config.clone() };
        let mut replicator = Replicator::open(now, config, machine.disk.store.clone(), &writer.get_handle()).unwrap();
        // No test of this layer loses all disks of a timeline, so the replicas that exist must prevent a second creation.
        // The directory registers a copy as a disk that covers no existing timeline.
        machine.has_run_on_copy |= machine.is_disk_copied;
        if !machine.has_run_on_copy {
            replicator.cover_directory();
        }
        let first_covered_vat = TimelineId(if machine.has_run_on_copy { u32::MAX } else { 1 });
        replicator.set_covered_vats(Some(first_covered_vat..TimelineId(u32::MAX)));
        for (timeline, history) in &self.timelines {
            replicator.create_replica(*timeline, &history.initial_nodes);
        }
        machine.process = Some(Process {
            replicator,
            writer,
            batches: Vec::new(),
            job: None,
            has_unreported_job: false,
            read_jobs: Vec::new(),
            read_results: Vec::new(),
            leaderships: BTreeMap::new(),
        });
    }

    /// Cuts the power, possibly in the middle of a log write. The peers are not told.
    pub fn crash_node(&mut self, node: NodeId) {
        let machine = self.get_machine(node);
        let Some(mut process) = machine.process.take() else { return };
        if !process.batches.is_empty() {
            process.writer.write_batches(&process.batches).unwrap();
        }
        drop(process);
        machine.disk.log.lose_power();
    }

    /// Like [`Self::crash_node`], but the peers see their connections reset.
    pub fn kill_node(&mut self, node: NodeId) {
        self.crash_node(node);
        self.in_flight.retain(|_, message| message.0 != node);
        let now = self.get_now();
        for peer in self.machines.keys().copied().collect::<Vec<_>>() {
            self.give_input(peer, |process| process.replicator.handle_disconnect(now, node));
        }
    }

    /// Does what `vatline node accept-rollback` does, without the nodes that are down.
    pub fn accept_rollback(&mut self) {
        let acceptance = self.plan_acceptance();
        self.send_acceptance(&acceptance, &acceptance.nodes);
    }

    pub fn plan_acceptance(&mut self) -> Acceptance {
        self.plan_rollback().acceptance
    }

    pub fn plan_rollback(&mut self) -> RollbackPlan {
        // Later histories get lower ids, so that a test fails if it depends on their order.
        let history = HistoryId(u64::MAX - self.now.as_micros() as u64);
        let mut plan = None;
        self.run_until(ms(5_000), |cluster| {
            let disks = Vec::from_iter(cluster.replicators().map(|(_, replicator)| replicator.describe_disk()));
            let is_ready = cluster.replicators().all(|(_, replicator)| replicator.is_ready());
            plan = RollbackPlan::new(history, &disks).filter(|_| is_ready);
            plan.is_some()
        });
        plan.unwrap()
    }

    pub fn send_acceptance(&mut self, acceptance: &Acceptance, nodes: &[NodeId]) {
        let mut nodes = nodes.to_vec();
        self.run_until(ms(5_000), |cluster| {
            nodes.retain(|&node| cluster.get_replicator(node).accept_rollback(acceptance).is_err());
            nodes.is_empty()
        });
    }

    pub fn cut_node(&mut self, node: NodeId) {
        self.cut_links.extend(self.machines.keys().flat_map(|&other| [(node, other), (other, node)]));
    }

    pub fn heal_faults(&mut self) {
        self.cut_links.clear();
        self.message_fault_probability = 0.0;
        for node in self.machines.keys().copied().collect::<Vec<_>>() {
            let machine = self.get_machine(node);
            (machine.is_paused, machine.is_disk_stalled) = (false, false);
            if machine.process.is_none() {
                self.start_node(node);
            }
        }
    }

    fn give_input(&mut self, node: NodeId, input: impl FnOnce(&mut Process)) {
        let Some(process) = &mut self.machines.get_mut(&node).unwrap().process else { return };
        let incarnation = process.replicator.get_incarnation();
        input(process);
        if process.replicator.get_incarnation() != incarnation {
            // The directory registers a disk that has turned out to be old as one that covers no existing timeline.
            process.replicator.set_covered_vats(Some(TimelineId(self.timelines.len() as u32)..TimelineId(u32::MAX)));
        }
        while let Some(event) = process.replicator.poll_event() {
            match event {
                TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                    let model = Model::from_leader(&mut process.replicator, timeline);
                    let history = self.timelines.get_mut(&timeline).unwrap();
                    assert!(clock.0 == model.step_count || (self.last_fence.0 > 0 && clock.0 > model.step_count));
                    history.election_clocks.insert(epoch, clock);
                    // A leader can learn of its first commit after a later leader has begun to serve.
                    if epoch > history.epoch {
                        history.epoch = epoch;
                        assert!(clock >= history.confirmed_fence, "lost a fence: timeline={timeline}");
                        assert!(model.step_count >= history.acknowledged_step_count, "lost steps: timeline={timeline}");
                    }
                    let leadership = Leadership { model, pending: BTreeMap::new(), epoch, stale_fence: None };
                    assert!(process.leaderships.insert(timeline, leadership).is_none());
                }
                TimelineEvent::Confirmed { timeline, fence } => {
                    let Leadership { epoch, stale_fence, .. } = process.leaderships[&timeline];
                    let history = self.timelines.get_mut(&timeline).unwrap();
                    assert!(
                        stale_fence.is_none_or(|stale| fence < stale),
                        "confirmed a deposed leader: timeline={timeline}"
                    );
                    let mut later_clocks = history.election_clocks.range(Epoch(epoch.0 + 1)..);
                    assert!(
                        later_clocks.all(|(_, clock)| *clock >= fence),
                        "confirmed a lost fence: timeline={timeline}"
                    );
                    history.confirmed_fence = history.confirmed_fence.max(fence);
                }
                TimelineEvent::LeadershipLost { timeline } => drop(process.leaderships.remove(&timeline).unwrap()),
                TimelineEvent::Committed { timeline, entry: batch } => {
                    let pending = &mut process.leaderships.get_mut(&timeline).unwrap().pending;
                    let history = self.timelines.get_mut(&timeline).unwrap();
                    while let Some(entry) = pending.first_entry().filter(|entry| *entry.key() <= batch) {
                        history.acknowledged_step_count = history.acknowledged_step_count.max(entry.remove());
                        history.longest_commit_gap =
                            history.longest_commit_gap.max(self.now - history.last_commit_time);
                        history.last_commit_time = self.now;
                    }
                }
            }
        }
    }

    fn run_one_millisecond(&mut self) {
        self.now += ms(1);
        let now = self.get_now();
        let later = self.in_flight.split_off(&(self.now + ms(1), 0));
        for ((_, number), (sender, recipient, encoded)) in std::mem::replace(&mut self.in_flight, later) {
            if self.machines[&recipient].is_paused {
                self.in_flight.insert((self.now + ms(1), number), (sender, recipient, encoded));
            } else if !self.cut_links.contains(&(sender, recipient)) {
                let message = postcard::from_bytes(&encoded).unwrap();
                self.give_input(recipient, |process| process.replicator.handle_message(now, sender, message));
            }
        }
        let running = self.machines.iter().filter(|(_, machine)| machine.process.is_some() && !machine.is_paused);
        for node in running.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.run_disk(node);
            self.run_workload(node);
            self.give_input(node, |process| process.replicator.flush(now));
            self.drain_outputs(node);
        }
    }

    fn run_disk(&mut self, node: NodeId) {
        let (now, store) = (self.get_now(), self.machines[&node].disk.store.clone());
        if self.machines[&node].is_disk_stalled {
            return;
        }
        let (is_synced, is_checkpointed) = (self.rng.random_bool(0.7), self.rng.random_bool(0.1));
        let is_checkpointed = is_checkpointed && !self.machines[&node].is_checkpoint_stalled;
        self.give_input(node, |Process { replicator, writer, batches, .. }| {
            if is_synced && !batches.is_empty() {
                replicator.handle_log_sync(now, writer.commit_batches(&std::mem::take(batches)).unwrap());
            }
        });
        let (is_visible_early, mut recorded_runs) = (self.is_checkpoint_visible_early, Vec::new());
        self.give_input(node, |Process { replicator, writer, job, has_unreported_job, .. }| {
            if let Some(job) = job.take_if(|_| is_checkpointed || is_visible_early) {
                recorded_runs.extend(job.history_runs());
                job.execute(&*store, &writer.get_handle()).unwrap();
                *has_unreported_job = true;
            }
            if is_checkpointed && std::mem::take(has_unreported_job) {
                replicator.handle_checkpoint_done(now);
            }
        });
        self.get_machine(node).recorded_runs.extend(recorded_runs);
        // A checkpoint can finish before a read, and between the read and its result.
        self.give_input(node, |Process { replicator, read_jobs, read_results, .. }| {
            read_results.drain(..).for_each(|result| _ = replicator.handle_read_result(now, result));
            read_results.extend(read_jobs.drain(..).map(ReadJob::execute));
        });
    }

    fn run_workload(&mut self, node: NodeId) {
        let leaderships = &self.machines[&node].process.as_ref().unwrap().leaderships;
        for timeline in leaderships.keys().copied().collect::<Vec<_>>() {
            while self.rng.random_bool(self.step_probability) {
                let urgency = if self.rng.random_bool(0.2) { Urgency::Deferred } else { Urgency::Immediate };
                self.run_step(node, timeline, urgency);
            }
            if self.confirmation_probability > 0.0 && self.rng.random_bool(self.confirmation_probability) {
                self.request_confirmation(node, timeline);
            }
        }
    }

    /// Returns the fence, which is far above the clock of any step.
    pub fn request_confirmation(&mut self, node: NodeId, timeline: TimelineId) -> Timestamp {
        let Process { replicator, leaderships, .. } = self.machines.get_mut(&node).unwrap().process.as_mut().unwrap();
        let leadership = leaderships.get_mut(&timeline).unwrap();
        self.last_fence = Timestamp((self.last_fence.0 + 1).max(self.now.as_nanos() as u64));
        if leadership.epoch < self.timelines[&timeline].epoch {
            leadership.stale_fence.get_or_insert(self.last_fence);
        }
        replicator.request_confirmation(timeline, self.last_fence);
        let follower = replicator.choose_quorum_follower(timeline).filter(|_| leadership.stale_fence.is_some());
        if let Some(follower) = follower.filter(|follower| self.is_running(follower.node)) {
            let is_following = self.get_replicator(follower.node).is_following(timeline, follower);
            assert!(!is_following, "follower={follower:?} confirms a deposed leader: timeline={timeline}");
        }
        self.last_fence
    }

    #[track_caller]
    pub fn wait_for_confirmation(&mut self, node: NodeId, timeline: TimelineId, timeout: Duration) {
        let fence = self.request_confirmation(node, timeline);
        self.run_until(timeout, |cluster| cluster.timelines[&timeline].confirmed_fence >= fence);
    }

    pub fn run_step(&mut self, node: NodeId, timeline: TimelineId, urgency: Urgency) {
        let Process { replicator, leaderships, .. } = self.machines.get_mut(&node).unwrap().process.as_mut().unwrap();
        let Leadership { model, pending, .. } = leaderships.get_mut(&timeline).unwrap();
        model.run_step(replicator, timeline, &mut self.rng);
        pending.insert(replicator.request_commit(timeline, Timestamp(model.step_count), urgency), model.step_count);
        if self.is_attaching {
            replicator.attach_message(timeline, &|output| append_encoded(output, &(timeline, model.step_count)));
        }
    }

    fn drain_outputs(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).unwrap();
        let process = machine.process.as_mut().unwrap();
        machine.is_disk_copied &= !process.replicator.is_ready();
        process.replicator.drain_attachments(|clock, messages| {
            for (timeline, step_count) in decode_sequence::<(TimelineId, u64)>(messages) {
                assert!(clock.0 >= step_count, "clock={clock:?} precedes the entry of step_count={step_count}");
                let history = self.timelines.get_mut(&timeline).unwrap();
                history.acknowledged_step_count = history.acknowledged_step_count.max(step_count);
            }
        });
        process.batches.extend(process.replicator.poll_log_batch());
        process.read_jobs.extend(std::iter::from_fn(|| process.replicator.poll_read_job()));
        if let Some(job) = process.replicator.poll_checkpoint_job() {
            assert!(process.job.replace(job).is_none(), "two checkpoint jobs are outstanding");
        }
        let mut recipients = BTreeSet::new();
        while let Some((recipient, message)) = process.replicator.poll_message() {
            assert_ne!(recipient, node);
            recipients.insert(recipient);
            let encoded = postcard::to_stdvec(&message).unwrap();
            self.sent_bytes += encoded.len() as u64;
            if let Some(messages) = &mut self.recorded_messages {
                messages.push((node, recipient, encoded.clone()));
            }
            let [is_lost, is_duplicated, is_late] =
                [(); 3].map(|()| self.rng.random_bool(self.message_fault_probability));
            for copy_index in u32::from(is_lost)..=u32::from(is_duplicated) {
                let delay = if is_late || copy_index == 1 { 1 << self.rng.random_range(0..14) } else { 1 };
                self.message_count += 1;
                self.in_flight.insert((self.now + ms(delay), self.message_count), (node, recipient, encoded.clone()));
            }
        }
        self.frame_count += recipients.len() as u64;
    }

    /// Delivers the recorded messages once more.
    pub fn replay_messages(&mut self) {
        for message in self.recorded_messages.take().unwrap() {
            self.message_count += 1;
            self.in_flight.insert((self.now + ms(1), self.message_count), message);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_one_millisecond());
    }

    /// Panics unless `is_done` holds within `timeout` of simulated time.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + timeout;
        while !is_done(self) {
            assert!(self.now < deadline, "timeout={timeout:?} has passed: {}", self.describe_replicas());
            self.run_one_millisecond();
        }
    }

    /// Describes the replicas of the timelines that are not settled.
    fn describe_replicas(&self) -> String {
        let mut text = String::new();
        for &timeline in self.timelines.keys().filter(|timeline| !self.is_settled(**timeline)).take(3) {
            for (node, replicator) in self.replicators() {
                let Some(ReplicaStatus { membership, is_voter, .. }) = replicator.get_replica_status(timeline) else {
                    continue;
                };
                let (replica, version, target) =
                    (self.describe_replica(node, timeline), membership.version, &membership.target);
                text += &format!("\n{replica:?} is_voter={is_voter} version={version} target={target:?}");
            }
        }
        text
    }

    pub fn describe_replica(&self, node: NodeId, timeline: TimelineId) -> ReplicaDescription {
        let replicator = &self.machines[&node].process.as_ref().unwrap().replicator;
        serde_json::from_value(replicator.handle_request(&ReplicationRequest::DescribeReplica { timeline }).unwrap())
            .unwrap()
    }

    /// Waits until every timeline has committed a step that began after the call.
    #[track_caller]
    pub fn wait_for_commits(&mut self, timeout: Duration) {
        let start = self.now + ms(10);
        self.run_until(timeout, |cluster| cluster.timelines.values().all(|history| history.last_commit_time > start));
    }

    pub fn find_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        let leads =
            |replicator: &Replicator| replicator.get_replica_status(timeline).is_some_and(|status| status.is_leader);
        self.replicators().find(|(_, replicator)| leads(replicator)).map(|(node, _)| node)
    }

    /// Returns true if the timeline is hosted on its target nodes only, and all are settled voters.
    pub fn is_settled(&self, timeline: TimelineId) -> bool {
        let statuses: Vec<_> =
            self.replicators().filter_map(|(_, replicator)| replicator.get_replica_status(timeline)).collect();
        statuses.iter().any(|status| status.is_leader)
            && statuses.iter().all(|status| {
                status.is_voter
                    && status.is_settled
                    && status.membership.version == statuses[0].membership.version
                    && status.membership.target.len() == statuses.len()
            })
    }

    #[track_caller]
    pub fn wait_until_settled(&mut self, timeout: Duration) {
        self.run_until(timeout, |cluster| cluster.timelines.keys().all(|timeline| cluster.is_settled(*timeline)));
    }

    pub fn sum_counter(&self, get_counter: impl Fn(ReplicationReport) -> u64) -> u64 {
        self.replicators().map(|(_, replicator)| get_counter(replicator.get_report())).sum()
    }

    /// Stops the workload, and checks that every replica has the same digest and stores the model's rows.
    #[track_caller]
    pub fn verify_replicas(&mut self) {
        self.wait_until_settled(ms(20_000));
        self.wait_for_commits(ms(3_000));
        let step_probability = std::mem::take(&mut self.step_probability);
        self.run_for(ms(2_000) + self.config.checkpoint_interval);
        // A large log extends the interval.
        if self.replicators().any(|(_, replicator)| replicator.get_report().uncheckpointed_bytes >= 16 << 20) {
            self.run_for(2 * self.config.checkpoint_interval);
        }
        self.step_probability = step_probability;
        for (&timeline, history) in &self.timelines {
            let leader = self.find_leader(timeline).unwrap();
            let model = &self.machines[&leader].process.as_ref().unwrap().leaderships[&timeline].model;
            let expected = self.describe_replica(leader, timeline);
            assert_eq!((expected.turn_count, history.acknowledged_step_count), (model.step_count, model.step_count));
            for &node in &expected.voters {
                assert_eq!(self.describe_replica(node, timeline), ReplicaDescription { node, ..expected.clone() });
                self.verify_stored_rows(node, timeline);
            }
        }
    }

    /// Checks the state store of `node` against the model. Its replica must have checkpointed all applied entries.
    #[track_caller]
    pub fn verify_stored_rows(&self, node: NodeId, timeline: TimelineId) {
        let model = Model::from_step_count(self.describe_replica(node, timeline).turn_count);
        let range = get_workload_range();
        // One of the two slots has the rows, and the other must be empty.
        let (store, scan) = (&self.machines[&node].disk.store, Scan::forward(range, u32::MAX));
        let slots = [0, 1 << 31].map(|offset| store.scan_rows(TimelineId(timeline.0 + offset), &scan).unwrap());
        assert!(slots.iter().any(Vec::is_empty), "obsolete rows remain: node={node}, timeline={timeline}");
        assert!(slots.into_iter().flatten().eq(model.rows), "wrong stored rows: node={node}, timeline={timeline}");
    }
}
