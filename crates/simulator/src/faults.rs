//! Draws faults and injects them. Each seed enables its own subset of the kinds.
//!
//! The only limit is that of promise 1: at most one node loses data for good. Any number may be down or cut off at once.

use std::time::Duration;

use rand::{
    Rng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatline_model::{
    NodeId, TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest},
};

use crate::{
    Simulation,
    checker::{Promise, Violation, ensure},
    clients::Route,
    cluster::{Cluster, Crash, DataDirectory, Noise, WALL_CLOCK_ORIGIN, get_member},
    draw_duration,
    queue::EventQueue,
    simulation::get_deploy_request,
};

pub const MAX_SHARD_COUNT: u8 = 4;
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    ProcessCrash,
    CrashWithinFlush,
    PowerLoss,
    PowerLossOfAllNodes,
    GracefulStop,
    Pause,
    Isolation,
    /// Only the peers see a reset, so they elect new leaders while the node still believes that it leads.
    UnnoticedIsolation,
    OneWayIsolation,
    PartialPartition,
    SplitPartition,
    ConnectionReset,
    NetworkNoise,
    StalledDisk,
    FullDisk,
    FailedSync,
    FailedWrite,
    EmptyDisk,
    CopiedDisk,
    DamagedDisk,
    /// An old disk or a damaged log tail that passes every local check. Only peers can detect it, so it is never
    /// combined with faults that make them unreachable.
    RolledBackDisk,
    /// Two nodes return to copies of their disks, and at least one later gets its current disk back.
    TwoOldCopies,
    ClockJump,
    Move,
    Drain,
    AddNode,
    Deploy,
    /// A node restarts with another number of shards.
    ShardCountChange,
}

use FaultKind::*;

const COMBINABLE_KINDS: [FaultKind; 25] = [
    ProcessCrash,
    CrashWithinFlush,
    PowerLoss,
    PowerLossOfAllNodes,
    GracefulStop,
    Pause,
    Isolation,
    UnnoticedIsolation,
    OneWayIsolation,
    PartialPartition,
    SplitPartition,
    ConnectionReset,
    NetworkNoise,
    StalledDisk,
    FullDisk,
    FailedSync,
    FailedWrite,
    EmptyDisk,
    CopiedDisk,
    DamagedDisk,
    ClockJump,
    Move,
    Drain,
    AddNode,
    Deploy,
];

/// Changes of membership, and the faults that interrupt them most severely.
pub const MEMBERSHIP_KINDS: [FaultKind; 12] = [
    Move,
    Move,
    Move,
    Move,
    Drain,
    EmptyDisk,
    EmptyDisk,
    CopiedDisk,
    CrashWithinFlush,
    CrashWithinFlush,
    UnnoticedIsolation,
    NetworkNoise,
];

pub fn draw_fault_kinds(rng: &mut SmallRng) -> Vec<FaultKind> {
    if rng.random_bool(0.02) {
        return vec![RolledBackDisk];
    }
    let kind_count = *[0, 1, 2, 2, 3, 3, 4, 6, 8, 12, 25].choose(rng).expect("the list is not empty");
    COMBINABLE_KINDS.choose_multiple(rng, kind_count).copied().collect()
}

/// Like [`draw_fault_kinds`], with [`TwoOldCopies`] as the only loss of data.
pub fn draw_kinds_with_two_old_copies(rng: &mut SmallRng) -> Vec<FaultKind> {
    let mut kinds = draw_fault_kinds(rng);
    kinds.retain(|kind| !matches!(kind, EmptyDisk | CopiedDisk | DamagedDisk | RolledBackDisk));
    kinds.extend(vec![TwoOldCopies; 1 + kinds.len() / 2]);
    kinds
}

enum Action {
    Inject(FaultKind),
    HealNode(NodeId),
    UnblockLinks(Vec<(NodeId, NodeId)>),
    EndNoise,
    RestoreDisk(NodeId, Vec<DataDirectory>),
    RestoreTwoCopies(Vec<(NodeId, Vec<DataDirectory>)>),
    ReturnCurrentDisks,
}

struct CurrentDisk {
    node: NodeId,
    disk: Vec<DataDirectory>,
    /// That of the node's machine when it got the copy.
    start_count: u32,
}

pub struct FaultInjector {
    rng: SmallRng,
    actions: EventQueue<Action>,
    /// The one node that may lose its data.
    data_loss_node: Option<NodeId>,
    /// The disks that [`TwoOldCopies`] has taken away for a while.
    current_disks: Vec<CurrentDisk>,
}

impl FaultInjector {
    pub fn new(rng: SmallRng) -> Self {
        Self { rng, actions: EventQueue::new(), data_loss_node: None, current_disks: Vec::new() }
    }

    pub fn schedule_fault(&mut self, time: Duration, kind: FaultKind) {
        self.actions.push(time, Action::Inject(kind));
    }

    /// Runs `simulation` until `end_time`. Faults that are active then stay active, unless they keep [`TwoOldCopies`] from ending.
    pub fn run(&mut self, simulation: &mut Simulation, end_time: Duration) -> Result<(), Violation> {
        while let Some((time, action)) = self.actions.pop_until(end_time) {
            simulation.run_for(time.saturating_sub(simulation.time()))?;
            let cluster = &mut simulation.cluster;
            match action {
                Action::Inject(kind) => self.inject_fault(simulation, kind),
                Action::HealNode(node) => {
                    tracing::info!(?time, %node, "heal");
                    cluster.heal_node(node);
                }
                Action::UnblockLinks(links) => {
                    tracing::info!(?time, ?links, "unblock");
                    links.into_iter().for_each(|(sender, receiver)| cluster.network.unblock_link(sender, receiver));
                }
                Action::EndNoise => cluster.network.noise = Noise::default(),
                Action::RestoreDisk(node, copy) => {
                    tracing::info!(?time, %node, "restore an old disk");
                    cluster.crash_node(node, Crash::Process);
                    cluster.replace_disk(node, copy);
                    self.schedule_end(time, Action::HealNode(node));
                }
                Action::RestoreTwoCopies(copies) => {
                    for (node, copy) in copies {
                        tracing::info!(?time, %node, "restore one of two old copies");
                        cluster.crash_node(node, Crash::Process);
                        let (disk, start_count) = (cluster.replace_disk(node, copy), cluster.get_start_count(node));
                        self.current_disks.push(CurrentDisk { node, disk, start_count });
                        self.schedule_end(time, Action::HealNode(node));
                    }
                    self.schedule_end(time + Duration::from_secs(2), Action::ReturnCurrentDisks);
                }
                Action::ReturnCurrentDisks if self.return_current_disks(cluster) => {}
                Action::ReturnCurrentDisks => self.schedule_end(time, Action::ReturnCurrentDisks),
            }
        }
        simulation.run_for(end_time.saturating_sub(simulation.time()))?;
        if !self.return_current_disks(&mut simulation.cluster) {
            simulation.end_faults();
            simulation.retry_check(|simulation| {
                let has_returned = self.return_current_disks(&mut simulation.cluster);
                ensure!(has_returned, Promise::Progress, "a timeline with a trusted majority is not repaired");
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns how many of `current_disks`, from the last, can be put back now without the loss of a majority.
    ///
    /// A return discards the replicas that the node has received on its copy. If both nodes have run on their copies, only one
    /// returns, and only when the other has a replica again of each timeline that they share.
    fn count_returnable_disks(&self, cluster: &Cluster) -> Option<usize> {
        let [kept, returned] = &self.current_disks[..] else { return Some(0) };
        if self.current_disks.iter().any(|disk| cluster.get_start_count(disk.node) == disk.start_count) {
            return Some(2);
        }
        let other = cluster.get_node(kept.node)?.replicator();
        let mut shared = (cluster.get_node(returned.node)?.replicator().replicas())
            .filter(|status| status.is_voter && status.membership.voters().any(|node| node == kept.node));
        shared
            .all(|status| other.get_replica_status(status.timeline).is_some_and(|status| status.is_voter))
            .then_some(1)
    }

    /// Returns false if that must wait.
    fn return_current_disks(&mut self, cluster: &mut Cluster) -> bool {
        let Some(count) = self.count_returnable_disks(cluster) else { return false };
        for CurrentDisk { node, disk, .. } in self.current_disks.drain(..).rev().take(count) {
            tracing::info!(%node, "return the current disk");
            cluster.crash_node(node, Crash::Process);
            cluster.replace_disk(node, disk);
            cluster.heal_node(node);
        }
        true
    }

    /// Crashes nodes while they found the cluster, and may give one an empty disk.
    pub fn inject_founding_faults(&mut self, simulation: &mut Simulation) -> Result<(), Violation> {
        let nodes: Vec<NodeId> = simulation.cluster.list_nodes().collect();
        for _ in 0..self.rng.random_range(1..=4) {
            simulation.run_for(draw_duration(&mut self.rng, Duration::from_micros(500), Duration::from_millis(100)))?;
            let node = *nodes.choose(&mut self.rng).expect("a cluster has a node");
            simulation.cluster.crash_node(node, Crash::PowerLoss);
            if nodes.len() >= 3 && self.rng.random() && *self.data_loss_node.get_or_insert(node) == node {
                simulation.cluster.replace_disk(node, vec![DataDirectory::new(self.rng.random())]);
            }
            simulation.cluster.start_node(node);
        }
        Ok(())
    }

    fn inject_fault(&mut self, simulation: &mut Simulation, kind: FaultKind) {
        let time = simulation.time();
        let nodes: Vec<NodeId> = simulation.cluster.list_nodes().collect();
        let timeline = simulation.generator.draw_timeline();
        let random_node = *nodes.choose(&mut self.rng).expect("a cluster has a node");
        let leader = simulation.clients.get_leader_hint(timeline).filter(|_| self.rng.random());
        let mut node = leader.map_or(random_node, NodeId::host);
        if matches!(kind, EmptyDisk | CopiedDisk | DamagedDisk | RolledBackDisk | TwoOldCopies) {
            if simulation.clients.placement.iter().any(|replicas| replicas.len() < 3) {
                return;
            }
            if kind == TwoOldCopies && self.data_loss_node.is_some() {
                return;
            }
            node = *self.data_loss_node.get_or_insert(node);
        }
        // The one that a fault of a single log or flush hits.
        let shard = leader.filter(|leader| leader.host() == node).unwrap_or(node);
        tracing::info!(?time, %shard, ?kind, "fault");

        let (cluster, rng) = (&mut simulation.cluster, &mut self.rng);
        let all_links = nodes.iter().flat_map(|&sender| nodes.iter().map(move |&receiver| (sender, receiver)));
        match kind {
            ProcessCrash => cluster.crash_node(node, Crash::Process),
            CrashWithinFlush => cluster.crash_node_after(shard, rng.random_range(0..40)),
            PowerLoss => cluster.crash_node(node, Crash::PowerLoss),
            PowerLossOfAllNodes => {
                for node in nodes {
                    cluster.crash_node(node, Crash::PowerLoss);
                    self.schedule_end(time, Action::HealNode(node));
                }
                return;
            }
            GracefulStop => cluster.stop_node(node),
            Pause => cluster.set_paused(node, true),
            Isolation | UnnoticedIsolation | OneWayIsolation | PartialPartition | SplitPartition => {
                if kind == UnnoticedIsolation {
                    cluster.report_disconnect_to_peers(node);
                }
                let (is_outgoing, side_size) = (rng.random(), rng.random_range(1..=nodes.len().div_ceil(2)));
                let side: Vec<NodeId> = nodes.choose_multiple(rng, side_size).copied().collect();
                let is_blocked = |&(sender, receiver): &(NodeId, NodeId)| match kind {
                    Isolation | UnnoticedIsolation => sender == node || receiver == node,
                    OneWayIsolation => node == if is_outgoing { sender } else { receiver },
                    PartialPartition => rng.random_bool(0.25),
                    _ => side.contains(&sender) != side.contains(&receiver),
                };
                let links: Vec<_> =
                    all_links.filter(|(sender, receiver)| sender != receiver).filter(is_blocked).collect();
                tracing::info!(?links, "block");
                links.iter().for_each(|&(sender, receiver)| cluster.network.block_link(sender, receiver));
                return self.schedule_end(time, Action::UnblockLinks(links));
            }
            ConnectionReset if node != random_node => return cluster.reset_connection(node, random_node),
            ConnectionReset => return,
            NetworkNoise => {
                let [loss, duplication, lateness] = [(); 3].map(|()| [0.0, 0.01, 0.05, 0.25][rng.random_range(0..4)]);
                cluster.network.noise = Noise { loss, duplication, lateness };
                return self.schedule_end(time, Action::EndNoise);
            }
            StalledDisk => cluster.set_disk_stalled(node, true),
            FullDisk => cluster.get_machine(shard).data_directory.log_disk.set_full(true),
            FailedSync => cluster.get_machine(shard).data_directory.log_disk.fail_next_sync(),
            FailedWrite => cluster.get_machine(shard).data_directory.log_disk.fail_after(rng.random_range(0..20)),
            EmptyDisk => {
                cluster.crash_node(node, Crash::PowerLoss);
                cluster.replace_disk(node, vec![DataDirectory::new(rng.random())]);
            }
            DamagedDisk => {
                cluster.crash_node(node, Crash::PowerLoss);
                let machine = cluster.get_machine(shard);
                machine.may_be_damaged = true;
                machine.data_directory.log_disk.flip_random_bit();
                machine.data_directory = machine.data_directory.duplicate(false);
            }
            RolledBackDisk if rng.random_bool(0.3) => {
                cluster.crash_node(node, Crash::PowerLoss);
                let machine = cluster.get_machine(shard);
                machine.may_be_damaged = true;
                machine.data_directory.log_disk.flip_random_bit();
            }
            CopiedDisk | RolledBackDisk => {
                let copy = cluster.duplicate_disk(node, kind == RolledBackDisk);
                return self.schedule_end(time, Action::RestoreDisk(node, copy));
            }
            TwoOldCopies => {
                let mut others = nodes.iter().copied().filter(|&other| other != node).choose_multiple(rng, 2);
                others.rotate_left(rng.random_range(0..2));
                // No node has then witnessed a write that the copies lack.
                nodes.iter().for_each(|&node| cluster.crash_node(node, Crash::Process));
                let copies = [node, others[0]].map(|node| (node, cluster.duplicate_disk(node, false)));
                let restore_time = time + draw_duration(rng, Duration::from_millis(500), Duration::from_secs(4));
                nodes.iter().filter(|&&node| node != others[1]).for_each(|&node| cluster.heal_node(node));
                self.actions.push(restore_time, Action::RestoreTwoCopies(copies.into()));
                return self.actions.push(restore_time, Action::HealNode(others[1]));
            }
            ClockJump => {
                let max_step = if rng.random() { YEAR } else { Duration::from_secs(60) };
                let step = draw_duration(rng, Duration::from_millis(1), max_step);
                let origin = if rng.random() { WALL_CLOCK_ORIGIN + step } else { WALL_CLOCK_ORIGIN - step };
                tracing::info!(?origin, "set the wall clock");
                simulation.set_wall_clock_origin(node, origin);
                return;
            }
            Move => {
                let timeline = if rng.random_bool(0.15) { TimelineId::DIRECTORY } else { timeline };
                let replica_count = match simulation.clients.placement[timeline.0 as usize].len() {
                    3 if nodes.len() >= 5 && rng.random_bool(0.2) => 5,
                    replica_count => replica_count,
                };
                let replicas = nodes.choose_multiple(rng, replica_count).copied().collect();
                return submit_directory_request(simulation, DirectoryRequest::MoveTimeline { timeline, replicas });
            }
            Drain if nodes.len() > 5 => return simulation.start_drain(node),
            Drain => return,
            AddNode if nodes.len() < 12 => {
                node = cluster.add_machine();
                submit_directory_request(simulation, DirectoryRequest::AddNode(get_member(node)));
            }
            AddNode => return,
            ShardCountChange => {
                cluster.crash_node(node, Crash::Process);
                cluster.set_shard_count(node, rng.random_range(1..=MAX_SHARD_COUNT));
            }
            Deploy => {
                simulation.submit_admin(Route::AnyNode, &get_deploy_request(rng.random()));
                return;
            }
        }
        self.schedule_end(time, Action::HealNode(node));
    }

    fn schedule_end(&mut self, time: Duration, action: Action) {
        let max_duration = *[300, 2000, 2000, 8000].iter().choose(&mut self.rng).expect("the list is not empty");
        let max_duration = Duration::from_millis(max_duration);
        self.actions.push(time + draw_duration(&mut self.rng, max_duration / 16, max_duration), action);
    }
}

fn submit_directory_request(simulation: &mut Simulation, request: DirectoryRequest) {
    tracing::info!(?request, "operator request");
    simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request));
}
