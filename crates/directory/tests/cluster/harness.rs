//! A deterministic cluster of directory layers, on the production replication and log code.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::DeserializeOwned;
use vatline_directory::{Config, Directory, Event, Settings};
use vatline_model::{
    admin::{directory::*, transaction::TransactionReport},
    client::ResponseBody,
    *,
};
use vatline_replication::Replicator;
use vatline_storage::{DiskCondition, LogOptions, LogWriter, MemoryStore, SimulatedDisk, StateReader, open_log};

use crate::vat_leaders::VatLeaders;

pub const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

enum Frame {
    Replication(vatline_replication::Message),
    /// Encoded, so that every message passes through its wire format.
    Directory(Vec<u8>),
}

pub struct Process {
    pub replicator: Replicator,
    pub directory: Directory,
    writer: LogWriter,
    pub bundle: Option<(DeployNumber, Bytes)>,
    pub checked_deploys: Vec<DeployNumber>,
    pub report: TransactionReport,
    pub leaders: VatLeaders,
    pub is_paused: bool,
    /// Only the directory layer runs, so the node does not notice that it is deposed.
    pub is_replication_paused: bool,
    /// Frames that have arrived and are not handled yet.
    inbox: Vec<(NodeId, Frame)>,
    /// A test has used the process, so it must flush.
    is_touched: bool,
}

pub struct DiskImage(SimulatedDisk, MemoryStore);

struct Machine {
    disk: SimulatedDisk,
    store: Arc<MemoryStore>,
    process: Option<Process>,
    /// Nodes on different sides cannot reach each other.
    side: u8,
    cut_peers: Vec<NodeId>,
}

pub struct Cluster {
    pub time: Duration,
    pub rng: SmallRng,
    /// The fraction of directory messages that is lost, and also the fraction that is duplicated much later.
    pub fault_ratio: f64,
    /// The number of directory messages that each node has received from others.
    pub received_counts: BTreeMap<NodeId, u64>,
    settings: Settings,
    founders: Vec<Member>,
    /// Kept beside each node's configuration, so it survives the loss of the disk.
    last_known_members: BTreeMap<NodeId, Vec<Member>>,
    /// The nodes that still have their founding permit, which is also beside the configuration.
    pub permit_holders: Vec<NodeId>,
    machines: BTreeMap<NodeId, Machine>,
    /// By arrival time and a serial number: the sender, the recipient and the frame.
    network: BTreeMap<(Duration, u64), (NodeId, NodeId, Frame)>,
    next_serial: u64,
    responses: BTreeMap<u64, ResponseBody>,
}

pub fn build_member(id: u32) -> Member {
    let address = format!("host{id}:7000");
    Member { id: NodeId(id), peer_address: address.clone(), client_address: address, failure_domain: String::new() }
}

impl Cluster {
    pub fn start(node_count: u32, seed: u64) -> Self {
        Self::start_with(node_count, seed, Settings::default())
    }

    pub fn start_with(node_count: u32, seed: u64, settings: Settings) -> Self {
        Self::start_members((1..=node_count).map(build_member).collect(), seed, settings)
    }

    /// Puts each node into the failure domain `zone{id % 3}`.
    pub fn start_in_zones(node_count: u32, seed: u64) -> Self {
        let build_member = |id| Member { failure_domain: format!("zone{}", id % 3), ..build_member(id) };
        Self::start_members((1..=node_count).map(build_member).collect(), seed, Settings::default())
    }

    fn start_members(founders: Vec<Member>, seed: u64, settings: Settings) -> Self {
        let node_count = founders.len() as u32;
        let mut cluster = Self {
            time: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            fault_ratio: 0.0,
            received_counts: BTreeMap::new(),
            settings,
            founders,
            last_known_members: BTreeMap::new(),
            permit_holders: (1..=node_count).map(NodeId).collect(),
            machines: BTreeMap::new(),
            network: BTreeMap::new(),
            next_serial: 0,
            responses: BTreeMap::new(),
        };
        (1..=node_count).for_each(|id| cluster.start_node(NodeId(id)));
        cluster.wait_until_healthy(5 * SECOND);
        cluster
    }

    pub fn now(&self) -> Now {
        Now { monotonic: self.time, wall: self.time }
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.start_process(node, DiskCondition::Intact);
    }

    pub fn start_node_on_copy(&mut self, node: NodeId) {
        self.start_process(node, DiskCondition::Copied);
    }

    pub fn start_process(&mut self, node: NodeId, disk_condition: DiskCondition) {
        let now = self.now();
        let machine = self.machines.entry(node).or_insert_with(|| Machine {
            disk: SimulatedDisk::new(self.rng.random()),
            store: Arc::new(MemoryStore::new()),
            process: None,
            side: 0,
            cut_peers: Vec::new(),
        });
        let options = LogOptions::for_simulation(node.0.into());
        let writer = open_log(machine.disk.share(), options, machine.store.get_log_start().unwrap()).unwrap();
        let config =
            vatline_replication::Config { disk_condition, ..vatline_replication::Config::new(node, self.rng.random()) };
        let mut replicator = Replicator::open(now, config, machine.store.clone(), &writer.get_handle()).unwrap();
        if self.permit_holders.contains(&node) {
            replicator.cover_directory();
        }
        let config = Config {
            node_id: node,
            initial_members: self.founders.clone(),
            last_known_members: self.last_known_members.get(&node).cloned().unwrap_or_default(),
            settings: self.settings.clone(),
            seed: self.rng.random(),
            root_object: ObjectId(self.rng.random()),
            sign_reference: Box::new(|reference| Token { reference, mac: [7; 16] }),
        };
        let directory = Directory::new(now, config, &mut replicator).unwrap();
        machine.process = Some(Process {
            replicator,
            directory,
            writer,
            bundle: None,
            checked_deploys: Vec::new(),
            report: TransactionReport::default(),
            leaders: VatLeaders::default(),
            is_paused: false,
            is_replication_paused: false,
            inbox: Vec::new(),
            is_touched: true,
        });
    }

    /// Cuts the power, so that peers notice only by silence.
    pub fn crash_node(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).unwrap();
        let process = machine.process.take().expect("the node is running");
        self.last_known_members.insert(node, process.directory.get_members().cloned().collect());
        self.permit_holders.retain(|&holder| holder != node || !process.replicator.has_stored_replica());
        drop(process);
        machine.disk.lose_power();
    }

    pub fn erase_disk(&mut self, node: NodeId) {
        self.machines.remove(&node);
    }

    /// Returns an image of the disk of `node`. A node that starts on it cannot tell that it is a copy.
    /// Gives `node` a file system of 100 GiB, which it fills alone.
    pub fn set_free_gibibytes(&mut self, node: NodeId, free_gibibytes: u64) {
        let (total_bytes, free_bytes) = (100 << 30, free_gibibytes << 30);
        let space = vatline_storage::StoreSpace {
            total_bytes,
            free_bytes,
            stored_bytes: total_bytes - free_bytes,
            compaction_bytes: 1 << 30,
        };
        self.machines[&node].store.set_space(Some(space));
    }

    pub fn save_disk(&self, node: NodeId) -> DiskImage {
        DiskImage(self.machines[&node].disk.duplicate(), self.machines[&node].store.duplicate())
    }

    pub fn restore_disk(&mut self, node: NodeId, DiskImage(disk, store): DiskImage) {
        self.machines
            .insert(node, Machine { disk, store: Arc::new(store), process: None, side: 0, cut_peers: Vec::new() });
    }

    /// Cuts `nodes` off from all others. An empty list heals the network.
    pub fn partition(&mut self, nodes: &[NodeId]) {
        self.machines.iter_mut().for_each(|(node, machine)| machine.side = nodes.contains(node).into());
    }

    pub fn cut_link(&mut self, first: NodeId, second: NodeId) {
        self.machines.get_mut(&first).unwrap().cut_peers.push(second);
        self.machines.get_mut(&second).unwrap().cut_peers.push(first);
    }

    pub fn restore_links(&mut self) {
        self.machines.values_mut().for_each(|machine| machine.cut_peers.clear());
    }

    pub fn get_process(&mut self, node: NodeId) -> &mut Process {
        let process = self.machines.get_mut(&node).unwrap().process.as_mut().expect("the node is running");
        process.is_touched = true;
        process
    }

    pub fn get_running_nodes(&self) -> Vec<NodeId> {
        let is_running = |machine: &Machine| machine.process.as_ref().is_some_and(|process| !process.is_paused);
        self.machines.iter().filter(|(_, machine)| is_running(machine)).map(|(&node, _)| node).collect()
    }

    /// Returns a running node on the larger side of any partition.
    pub fn get_gateway(&self) -> NodeId {
        self.get_running_nodes().into_iter().find(|node| self.machines[node].side == 0).unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.time < end {
            self.run_step(end);
        }
    }

    /// Checks `condition` every 100 ms, and returns the time that passed.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.time;
        while !condition(self) {
            assert!(self.time < start + timeout, "condition is false after {timeout:?}: {}", self.describe());
            self.run_for(100 * MILLISECOND);
        }
        self.time - start
    }

    #[track_caller]
    pub fn wait_until_healthy(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, |cluster| {
            let status = cluster.get_status();
            status.under_replicated_timelines.is_empty()
                && status.leaderless_timeline_count + status.moving_timeline_count == 0
        })
    }

    fn describe(&mut self) -> String {
        let mut status = self.get_status();
        status.under_replicated_timelines.truncate(20);
        status.unavailable_timelines.truncate(20);
        let nodes = std::mem::take(&mut status.nodes).into_iter();
        let nodes = nodes.map(|node| (node.member.id.0, node.state, node.replica_count, node.leader_count));
        format!("{status:?}, nodes={:?}", nodes.collect::<Vec<_>>())
    }

    /// Runs every process that has something to do, and advances the time to the next event, at most to `end`.
    fn run_step(&mut self, end: Duration) {
        while let Some(entry) = self.network.first_entry().filter(|entry| entry.key().0 <= self.time) {
            let (sender, recipient, frame) = entry.remove();
            let sender_side = self.machines.get(&sender).map(|machine| machine.side);
            if let Some(machine) = self.machines.get_mut(&recipient).filter(|machine| Some(machine.side) == sender_side)
                && !machine.cut_peers.contains(&sender)
                && let Some(process) = &mut machine.process
            {
                if sender != recipient && matches!(frame, Frame::Directory(_)) {
                    *self.received_counts.entry(recipient).or_default() += 1;
                }
                process.inbox.push((sender, frame));
            }
        }
        let (now, mut next_time, mut frames) = (self.now(), end, Vec::new());
        for (&node, machine) in &mut self.machines {
            let Some(process) = machine.process.as_mut().filter(|process| !process.is_paused) else { continue };
            if process.get_next_timeout() <= now.monotonic {
                process.run(now, &machine.store, &mut self.responses);
                let replication = std::iter::from_fn(|| process.replicator.poll_message());
                frames.extend(replication.map(|(recipient, message)| (node, recipient, Frame::Replication(message))));
                while let Some((recipient, message)) = process.directory.poll_message() {
                    frames.push((node, recipient, Frame::Directory(postcard::to_stdvec(&message).unwrap())));
                }
            }
            next_time = next_time.min(process.get_next_timeout());
        }
        for (sender, recipient, frame) in frames {
            if let Frame::Directory(encoded) = &frame {
                if self.rng.random_bool(self.fault_ratio) {
                    let delay = MILLISECOND * self.rng.random_range(1..5000);
                    self.send_frame(delay, sender, recipient, Frame::Directory(encoded.clone()));
                }
                if self.rng.random_bool(self.fault_ratio) {
                    continue;
                }
            }
            self.send_frame(MILLISECOND, sender, recipient, frame);
        }
        let next_arrival = self.network.first_key_value().map_or(end, |(key, _)| key.0);
        self.time = next_time.min(next_arrival).max(self.time + MILLISECOND);
    }

    fn send_frame(&mut self, delay: Duration, sender: NodeId, recipient: NodeId, frame: Frame) {
        self.next_serial += 1;
        self.network.insert((self.time + delay, self.next_serial), (sender, recipient, frame));
    }

    /// Returns the request's id.
    pub fn send_request(&mut self, node: NodeId, request: DirectoryRequest) -> u64 {
        self.next_serial += 1;
        let (now, request_id) = (self.now(), self.next_serial);
        let request = serde_json::from_str(&serde_json::to_string(&request).unwrap()).unwrap();
        self.get_process(node).directory.handle_request(now, ConnectionId(1), request_id, Default::default(), request);
        request_id
    }

    pub fn wait_for_reply<Reply: DeserializeOwned>(&mut self, request_id: u64) -> Result<Reply, Failure> {
        let deadline = self.time + 30 * SECOND;
        loop {
            match self.responses.remove(&request_id) {
                Some(ResponseBody::Admin(json)) => return Ok(serde_json::from_str(&json).unwrap()),
                Some(ResponseBody::Refused(failure)) => return Err(failure),
                Some(body) => panic!("unexpected response: {body:?}"),
                None => assert!(self.time < deadline, "request_id={request_id} has no response"),
            }
            self.run_for(MILLISECOND);
        }
    }

    pub fn ask<Reply: DeserializeOwned>(&mut self, request: DirectoryRequest) -> Result<Reply, Failure> {
        let request_id = self.send_request(self.get_gateway(), request);
        self.wait_for_reply(request_id)
    }

    /// Sends the requests of `vatline node drain` once.
    pub fn drain_node(&mut self, node: NodeId) -> Result<Progress, Failure> {
        let id = self.ask(DirectoryRequest::AllocateRequestId)?;
        self.ask::<Progress>(DirectoryRequest::StartDrain { id, nodes: vec![node] })?;
        self.ask(DirectoryRequest::DrainNode { node })
    }

    pub fn get_status(&mut self) -> ClusterStatus {
        self.ask(DirectoryRequest::GetStatus).unwrap()
    }

    pub fn locate(&mut self, timeline: TimelineId) -> Location {
        self.ask(DirectoryRequest::Locate { timeline }).unwrap()
    }

    pub fn get_replicas(&mut self, timeline: TimelineId) -> Vec<NodeId> {
        self.get_process(self.get_gateway()).directory.get_replicas(timeline).to_vec()
    }

    /// Returns the running node that serves `timeline`.
    pub fn find_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        self.machines.iter().find_map(|(&node, machine)| {
            let process = machine.process.as_ref().filter(|process| !process.is_paused && machine.side == 0)?;
            (process.replicator.get_replica_status(timeline)?.is_leader && !process.is_replication_paused)
                .then_some(node)
        })
    }

    /// Proposes a write. Returns false if the timeline has no leader.
    pub fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row) -> bool {
        let Some(leader) = self.find_leader(timeline) else { return false };
        let replicator = &mut self.get_process(leader).replicator;
        replicator.write_row(timeline, key, row);
        replicator.request_commit(timeline, Timestamp::default(), Urgency::Immediate);
        true
    }

    pub fn read_row(&mut self, timeline: TimelineId, key: &Key) -> Row {
        self.wait_until(5 * SECOND, |cluster| cluster.find_leader(timeline).is_some());
        self.get_process(self.find_leader(timeline).unwrap()).replicator.read_row(timeline, key)
    }

    /// Takes spares on `node` as fast as it has them, and claims each with a row that holds its id.
    pub fn create_vats(&mut self, node: NodeId, count: usize, replica_count: Option<u8>) -> Vec<TimelineId> {
        let (mut vats, deadline) = (Vec::new(), self.time + 30 * SECOND);
        while vats.len() < count {
            assert!(self.time < deadline, "created vat_count={} of {count}", vats.len());
            match self.get_process(node).directory.take_spare_vat(replica_count) {
                Some(vat) => {
                    assert!(self.read_row(vat, &Key::new(KeySpace::VatClaim)).is_empty(), "timeline={vat} is claimed");
                    assert!(self.write_row(vat, Key::new(KeySpace::VatClaim), Row::from_value(&vat.0.to_le_bytes())));
                    vats.push(vat);
                }
                None => self.run_for(MILLISECOND),
            }
        }
        self.run_for(100 * MILLISECOND);
        vats
    }

    /// Checks that each vat has its claim row, and replicas on exactly the nodes that the map names.
    #[track_caller]
    pub fn check_vats(&mut self, vats: &[TimelineId]) {
        self.run_for(3 * SECOND);
        let members = self.get_status().nodes;
        for &vat in vats {
            assert_eq!(self.read_row(vat, &Key::new(KeySpace::VatClaim)), Row::from_value(&vat.0.to_le_bytes()));
            let mut expected = self.get_replicas(vat);
            expected.sort_unstable();
            let mut hosts = self.get_running_nodes();
            hosts.retain(|&node| members.iter().any(|member| member.member.id == node));
            hosts.retain(|&node| self.get_process(node).replicator.get_replica_status(vat).is_some());
            assert_eq!(hosts, expected, "timeline={vat}");
        }
    }
}

impl Process {
    fn get_next_timeout(&self) -> Duration {
        if self.is_touched || !self.inbox.is_empty() {
            return Duration::ZERO;
        }
        self.replicator.get_next_timeout().min(self.directory.get_next_timeout())
    }

    fn run(&mut self, now: Now, store: &MemoryStore, responses: &mut BTreeMap<u64, ResponseBody>) {
        self.is_touched = false;
        for (sender, frame) in std::mem::take(&mut self.inbox) {
            match frame {
                Frame::Replication(_) if self.is_replication_paused => {}
                Frame::Replication(message) => self.replicator.handle_message(now, sender, message),
                Frame::Directory(encoded) => {
                    let message = postcard::from_bytes(&encoded).unwrap();
                    self.directory.handle_message(now, &mut self.replicator, sender, message);
                }
            }
            self.deliver_events(now, responses);
        }
        let decode_message: vatline_directory::MessageDecoder = |_, row| postcard::from_bytes(row.get_value()?).ok();
        self.directory.flush(
            now,
            &mut self.replicator,
            || self.report.clone(),
            decode_message,
            &self.leaders,
            |_| false,
        );
        self.deliver_events(now, responses);
        if self.is_replication_paused {
            return;
        }
        self.replicator.flush(now);
        let batches: Vec<_> = std::iter::from_fn(|| self.replicator.poll_log_batch()).collect();
        if !batches.is_empty() {
            self.replicator.handle_log_sync(now, self.writer.commit_batches(&batches).unwrap());
            self.is_touched = true;
        }
        while let Some(job) = self.replicator.poll_read_job() {
            self.replicator.handle_read_result(now, job.execute());
            self.is_touched = true;
        }
        if let Some(job) = self.replicator.poll_checkpoint_job() {
            job.execute(store, &self.writer.get_handle()).unwrap();
            self.replicator.handle_checkpoint_done(now);
            self.is_touched = true;
        }
        self.deliver_events(now, responses);
    }

    fn deliver_events(&mut self, now: Now, responses: &mut BTreeMap<u64, ResponseBody>) {
        while let Some(event) = self.replicator.poll_event() {
            self.leaders.handle_timeline_event(event);
            self.directory.handle_timeline_event(now, &mut self.replicator, event);
        }
        while let Some(event) = self.directory.poll_event() {
            match event {
                Event::Respond { response, .. } => drop(responses.insert(response.request_id, response.body)),
                Event::InstallDeploy { deploy, bundle } if bundle == "invalid" => {
                    self.directory.handle_install_failure(deploy, Failure::new(ErrorCode::InvalidRequest, "no syntax"));
                }
                Event::InstallDeploy { deploy, bundle } => self.bundle = Some((deploy, bundle)),
                Event::DeployChecked { deploy } => self.checked_deploys.push(deploy),
                Event::Migration(command) => self.leaders.handle_command(now.monotonic, command),
                Event::MembersChanged => {}
            }
        }
    }
}
