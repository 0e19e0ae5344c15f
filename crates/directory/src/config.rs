//! What a node is told at startup.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{MemoryBudget, NodeId, ObjectId, Reference, SupportedVersions, Token, admin::directory::Member};

/// The highest node id. It bounds the tables that are indexed by id.
pub const MAX_NODE_ID: u32 = 1_000_000;

/// The heap of an idle replica, with its share of the map and of the indexes.
const IDLE_REPLICA_BYTES: usize = 240;

pub struct Config {
    pub node_id: NodeId,
    /// The founding members: the same list on every node, for the life of the cluster. A node that is not in it joins
    /// through these members, after an operator has added it.
    pub initial_members: Vec<Member>,
    /// The members when this node last ran, if that is recorded outside its data directory; otherwise empty. With them
    /// a node that has lost its disk finds the cluster even if all other founders have left it.
    pub last_known_members: Vec<Member>,
    pub settings: Settings,
    /// Seeds choices that need not be secret. It must differ between starts of a node.
    pub seed: u64,
    /// The id of the root object, should this node perform the first deploy. It must be random.
    pub root_object: ObjectId,
    /// Turns the root reference into the token of a deploy's reply.
    pub sign_reference: Box<dyn Fn(Reference) -> Token + Send>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long a node is unreachable before its replicas are rebuilt elsewhere. Default 45 s, at least 1 s.
    pub repair_delay: Duration,
    /// How long a node keeps a spare vat. The directory reclaims it after twice this time. Default 30 s, at least 1 s.
    pub spare_lifetime: Duration,
    /// The number of timelines that one leader moves at a time. Default 64, at least 1.
    pub max_concurrent_moves: usize,
    /// A node that leads less than this many writes per second keeps its leaderships. Default 1,000.
    pub min_shedding_load: u32,
    /// No vat is added once the nodes have this many replicas on average. See [`Self::set_memory_budget`].
    pub max_replica_count: usize,
    /// Those of the binary. Only tests change them.
    pub supported_versions: SupportedVersions,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            repair_delay: Duration::from_secs(45),
            spare_lifetime: Duration::from_secs(30),
            max_concurrent_moves: 64,
            min_shedding_load: 1000,
            max_replica_count: usize::MAX,
            supported_versions: SupportedVersions::THIS_RELEASE,
        }
    }
}

impl Settings {
    /// Idle replicas may take a quarter of `memory`.
    pub fn set_memory_budget(&mut self, memory: &MemoryBudget) {
        self.max_replica_count = memory.get_shard_bytes() / 4 / IDLE_REPLICA_BYTES;
    }
}

/// The node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("initial_members is empty")]
    NoMembers,
    #[error("node id={0} must be between 1 and {MAX_NODE_ID}")]
    InvalidNodeId(NodeId),
    #[error("node id={0} appears twice in initial_members")]
    DuplicateNodeId(NodeId),
    #[error("{name}={value:?} must be at least 1s")]
    DurationTooShort { name: &'static str, value: Duration },
    #[error("max_concurrent_moves=0 must be at least 1")]
    NoConcurrentMoves,
    #[error("cannot read the stored cluster map: {0}")]
    UnreadableMap(String),
}

pub(crate) fn check_node_id(id: NodeId) -> Result<(), StartError> {
    if (1..=MAX_NODE_ID).contains(&id.0) { Ok(()) } else { Err(StartError::InvalidNodeId(id)) }
}

impl Config {
    pub(crate) fn validate(&self) -> Result<(), StartError> {
        if self.initial_members.is_empty() {
            return Err(StartError::NoMembers);
        }
        check_node_id(self.node_id.host())?;
        let mut ids = BTreeSet::new();
        for member in &self.initial_members {
            check_node_id(member.id)?;
            if !ids.insert(member.id) {
                return Err(StartError::DuplicateNodeId(member.id));
            }
        }
        let Settings { repair_delay, spare_lifetime, max_concurrent_moves, .. } = self.settings;
        for (name, value) in [("repair_delay", repair_delay), ("spare_lifetime", spare_lifetime)] {
            if value < Duration::from_secs(1) {
                return Err(StartError::DurationTooShort { name, value });
            }
        }
        if max_concurrent_moves == 0 { Err(StartError::NoConcurrentMoves) } else { Ok(()) }
    }
}
