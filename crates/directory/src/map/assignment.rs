//! Where one timeline is, and where it is going.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::NodeId;

pub type Nodes = SmallVec<[NodeId; 6]>;

/// Counts the moves that were started for one timeline. A timeline refuses the destination of an earlier move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// # Invariants
/// - Every node that can be in the timeline's Raft configuration is in `hosts`, whatever step a move has reached.
/// - One generation has one set of destination nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// The settled replicas, preferred leader first, and then the destinations of all moves since they settled.
    hosts: Nodes,
    settled_count: u8,
    /// Empty unless the timeline is moving.
    destination: Nodes,
    generation: Generation,
    has_finished_move: bool,
    /// The replica count that the timeline gets when the cluster has enough nodes.
    pub requested_replica_count: u8,
    /// An operator chose the replicas, so balancing leaves them alone.
    pub is_pinned: bool,
    /// A spare that has not started, because a founding node failed first. Nothing waits for it, and nothing is deleted.
    pub is_abandoned: bool,
}

impl Assignment {
    pub fn new(replicas: Nodes, requested_replica_count: u8) -> Self {
        Self {
            settled_count: replicas.len() as u8,
            hosts: replicas,
            destination: Nodes::new(),
            generation: Generation(0),
            has_finished_move: false,
            requested_replica_count,
            is_pinned: false,
            is_abandoned: false,
        }
    }

    pub fn is_well_formed(&self) -> bool {
        (1..=self.hosts.len()).contains(&usize::from(self.settled_count))
    }

    pub fn hosts(&self) -> &[NodeId] {
        &self.hosts
    }

    pub fn is_on_host(&self, host: NodeId) -> bool {
        self.hosts.iter().any(|node| node.host() == host)
    }

    /// Returns the assignment as plans see it, with each shard replaced by its host.
    pub fn without_shards(&self) -> Self {
        Self { hosts: NodeId::list_hosts(&self.hosts), destination: NodeId::list_hosts(&self.destination), ..*self }
    }

    /// The replicas before the move in progress, if there is one.
    pub fn replicas(&self) -> &[NodeId] {
        &self.hosts[..self.settled_count.into()]
    }

    /// The nodes that create the timeline, until a finished move has proved that it exists.
    pub fn founding_replicas(&self) -> Option<&[NodeId]> {
        (!self.has_finished_move).then(|| self.replicas())
    }

    pub fn destination(&self) -> Option<&[NodeId]> {
        (!self.destination.is_empty()).then_some(&self.destination)
    }

    /// The replicas after the move in progress, if there is one.
    pub fn goal(&self) -> &[NodeId] {
        self.destination().unwrap_or(self.replicas())
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Starts or redirects a move, unless `goal` differs from the present goal only in its order.
    #[must_use]
    pub fn with_goal(&self, goal: &[NodeId]) -> Self {
        let mut changed = self.clone();
        if !is_same_set(goal, self.goal()) {
            changed.generation.0 += 1;
            changed.hosts.extend(goal.iter().copied().filter(|node| !self.hosts.contains(node)));
            changed.destination = goal.into();
        } else if self.destination().is_some() {
            changed.destination = goal.into();
        } else {
            changed.hosts = goal.into();
        }
        changed
    }

    /// Returns the assignment in which `leader`, a node of the goal, is the preferred leader.
    #[must_use]
    pub fn with_preferred_leader(&self, leader: NodeId) -> Self {
        self.with_goal(&put_first(self.goal(), leader))
    }

    #[must_use]
    pub fn with_move_finished(&self) -> Self {
        let hosts = Nodes::from(self.goal());
        Self { settled_count: hosts.len() as u8, hosts, destination: Nodes::new(), has_finished_move: true, ..*self }
    }
}

/// Compares two lists without duplicates.
pub fn is_same_set(left: &[NodeId], right: &[NodeId]) -> bool {
    left.len() == right.len() && left.iter().all(|node| right.contains(node))
}

/// Returns `nodes` rotated to start with `first`, if that is one of them.
pub fn put_first(nodes: &[NodeId], first: NodeId) -> Nodes {
    let mut rotated = Nodes::from(nodes);
    rotated.rotate_left(nodes.iter().position(|&node| node == first).unwrap_or(0));
    rotated
}

pub fn get_majority(replica_count: usize) -> usize {
    replica_count / 2 + 1
}
