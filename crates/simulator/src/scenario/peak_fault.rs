//! The one fault of a peak scenario.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{NodeId, TimelineId};

use crate::{Simulation, cluster::Crash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PeakFault {
    KillHotLeader,
    PauseHotLeader,
    StallHotLeaderDisk,
    /// One in a hundred nodes, none with a replica of the hot timeline, loses power.
    CutPowerOfOthers,
    /// Two replicas of another timeline lose power.
    LoseOtherMajority,
    LoseHotMajority,
    /// The hot leader and one in 60 nodes are cut off from the others and from the clients. Every timeline keeps its majority.
    PartitionHotLeader,
    /// As many nodes are paused as leave every timeline its majority, beginning with the hot leader and the directory's.
    PauseHotZone,
    /// The leader of the hot stream's mirror is paused.
    PauseMirrorLeader,
}

pub(super) struct FaultInjector {
    fault: PeakFault,
    nodes: Vec<NodeId>,
    /// For each node, how late it applies the start and the end of a partition. A link works while neither end applies it.
    delays: Vec<[Duration; 2]>,
}

impl FaultInjector {
    pub fn new(
        simulation: &mut Simulation,
        fault: PeakFault,
        (hot, hot_leader): (TimelineId, NodeId),
        max_delay: Duration,
    ) -> Self {
        let Simulation { rng, clients, cluster, .. } = simulation;
        let hot_replicas = &clients.placement[hot.0 as usize];
        let is_unrelated = |node: &NodeId| !hot_replicas.contains(node);
        let others: Vec<_> = cluster.list_nodes().filter(is_unrelated).collect();
        let mut delays = Vec::new();
        let nodes = match fault {
            PeakFault::KillHotLeader | PeakFault::PauseHotLeader | PeakFault::StallHotLeaderDisk => vec![hot_leader],
            PeakFault::CutPowerOfOthers => others.choose_multiple(rng, others.len().div_ceil(100)).copied().collect(),
            PeakFault::LoseOtherMajority => {
                let candidates: Vec<_> =
                    clients.placement[1..].iter().filter(|nodes| nodes.iter().all(is_unrelated)).collect();
                candidates.choose(rng).expect("a timeline shares no node with the hot one")[..2].to_vec()
            }
            PeakFault::PauseHotZone => {
                let mut zone = BTreeSet::new();
                for node in [hot_leader.host(), clients.placement[0][0].host()].into_iter().chain(cluster.list_nodes())
                {
                    zone.insert(node);
                    let is_lost = |replicas: &Vec<NodeId>| {
                        2 * replicas.iter().filter(|replica| zone.contains(&replica.host())).count() >= replicas.len()
                    };
                    if clients.placement.iter().any(is_lost) {
                        zone.remove(&node);
                    }
                }
                zone.into_iter().collect()
            }
            PeakFault::PauseMirrorLeader => {
                let shards = cluster.list_nodes().flat_map(|node| cluster.list_shards(node));
                let count_batches =
                    |&node: &NodeId| cluster.get_report(node).map(|report| report.transactions.mirrored_batches_total);
                shards.max_by_key(count_batches).into_iter().collect()
            }
            PeakFault::LoseHotMajority => hot_replicas[..2].to_vec(),
            PeakFault::PartitionHotLeader => {
                let mut group = vec![hot_leader];
                for &node in others.choose_multiple(rng, others.len()) {
                    let shares_timeline = |replicas: &Vec<NodeId>| {
                        replicas.contains(&node) && replicas.iter().any(|replica| group.contains(replica))
                    };
                    if group.len() <= others.len().div_ceil(60) && !clients.placement.iter().any(shares_timeline) {
                        group.push(node);
                    }
                }
                let mut draw_delay = || rng.random_range(Duration::ZERO..=max_delay);
                delays = cluster.list_nodes().map(|_| [draw_delay(), draw_delay()]).collect();
                group
            }
        };
        Self { fault, nodes, delays }
    }

    /// `age` is the time since the fault began. It is zero in the first call, and `duration` in the call that ends it.
    pub fn update_cluster(&self, simulation: &mut Simulation, age: Duration, duration: Option<Duration>) {
        let cluster = &mut simulation.cluster;
        let is_applying = |node: NodeId| {
            let [start, end] = self.delays[node.0 as usize - 1];
            age >= start && duration.is_none_or(|duration| age < duration + end)
        };
        for &node in &self.nodes {
            match self.fault {
                PeakFault::PartitionHotLeader => {
                    cluster.get_machine(node).is_unreachable_by_clients = is_applying(node);
                    for peer in cluster.list_nodes().filter(|peer| !self.nodes.contains(peer)) {
                        for (sender, receiver) in [(node, peer), (peer, node)] {
                            if is_applying(node) || is_applying(peer) {
                                cluster.network.block_link(sender, receiver);
                            } else {
                                cluster.network.unblock_link(sender, receiver);
                            }
                        }
                    }
                }
                _ if Some(age) == duration => cluster.heal_node(node),
                _ if !age.is_zero() => {}
                PeakFault::KillHotLeader => cluster.crash_node(node, Crash::Process),
                PeakFault::PauseHotLeader | PeakFault::PauseHotZone | PeakFault::PauseMirrorLeader => {
                    cluster.set_paused(node, true)
                }
                PeakFault::StallHotLeaderDisk => cluster.set_disk_stalled(node, true),
                PeakFault::CutPowerOfOthers | PeakFault::LoseOtherMajority | PeakFault::LoseHotMajority => {
                    cluster.crash_node(node, Crash::PowerLoss)
                }
            }
        }
    }
}
