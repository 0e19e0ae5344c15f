//! Operator requests about the replicas of the receiving node.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ErrorCode, LeaderStatus, NodeId, TimelineId, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicationRequest {
    /// Answered with a [`ReplicaDescription`].
    DescribeReplica { timeline: TimelineId },
    /// Answered with a [`TurnPage`] of at most `limit` turns. `from_index` defaults to the oldest retained turn.
    ReadTurns { timeline: TimelineId, from_index: Option<u64>, limit: u32 },
}

pub const UNTRUSTED_DISK_REMEDY: &str = "Such a replica keeps its data, and votes again when it has caught up from a \
    trusted majority. If a timeline has none, start its other nodes, put the current data directory back, or run \
    `vatline node accept-rollback`, which loses the commits that no running node has";

/// Whether the replicas that a node found on its disk may vote. The order of the variants, also of the reasons, is part of
/// the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    #[default]
    Trusted,
    /// The disk may lack synced writes.
    Unverified(UnverifiedReason),
    /// The disk is known not to be current.
    Stale(StaleReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnverifiedReason {
    Copied,
    AttributesChanged,
    CorruptTail,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StaleReason {
    LogWitness,
    Peer(NodeId),
    MissedRollback,
}

impl fmt::Display for DiskState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let description = match self {
            Self::Trusted => "trusted",
            Self::Unverified(UnverifiedReason::Copied) => {
                "unverified: the data directory is a copy that may lack commits"
            }
            Self::Unverified(UnverifiedReason::AttributesChanged) => {
                "unverified: the files changed owner or mode while the node was stopped, or were restored in place"
            }
            Self::Unverified(UnverifiedReason::CorruptTail) => {
                "unverified: the last write of the log was corrupt, and may have been acknowledged"
            }
            Self::Stale(StaleReason::LogWitness) => "stale: the log lacks writes that its witness has recorded",
            Self::Stale(StaleReason::Peer(node)) => &format!("stale: the log lacks writes that node={node} has seen"),
            Self::Stale(StaleReason::MissedRollback) => "stale: a rollback was accepted while the node was unreachable",
        };
        formatter.write_str(description)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaDescription {
    pub timeline: TimelineId,
    pub node: NodeId,
    pub leader: LeaderStatus,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub term: u64,
    pub last_index: u64,
    pub applied_index: u64,
    /// The index of the last applied turn. Turns count from 1.
    pub turn_count: u64,
    /// Covers all turns and row writes up to `applied_index`. 32 hexadecimal digits.
    pub digest: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TurnPage {
    pub turns: Vec<TurnDescription>,
    /// The oldest turn that this replica can return.
    pub first_retained_index: u64,
    /// Where the retained entries start, and so where an archive must end in order to continue with them.
    pub retained_after: ChainPosition,
    /// The index of the last turn that this replica has applied.
    pub turn_count: u64,
}

/// A timeline's digest chain after the log entry `entry_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPosition {
    pub entry_index: u64,
    pub turn_count: u64,
    #[serde(with = "hexadecimal_encoding")]
    pub digest: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnDescription {
    pub index: u64,
    /// Covers this turn, all earlier ones and their row writes. 32 hexadecimal digits.
    pub digest: String,
    pub timestamp: Timestamp,
    pub root: TimelineId,
    /// The object's id in hexadecimal.
    pub object: String,
    pub method: String,
    pub error: Option<ErrorCode>,
}

/// The replication layer's part of a node report. Fields that end in `_total` count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicationReport {
    pub replica_count: u64,
    pub leader_count: u64,
    /// It omits idle replicas.
    pub leaderless_replica_count: u64,
    /// When the latest complete backup that the node knows began, in milliseconds since the Unix epoch, or else 0.
    #[serde(default)]
    pub last_backup_time_ms: u64,
    #[serde(default)]
    pub idle_replica_count: u64,
    /// The timelines that this node has made idle as their leader.
    #[serde(default)]
    pub deactivations_total: u64,
    pub peer_count: u64,
    pub suspected_peer_count: u64,
    /// 1 while this node has a [`crate::Degradation`], and otherwise 0.
    pub degraded: u64,
    pub cut_link_count: u64,
    /// See [`crate::ProcessorScore`].
    pub processor_speed: u64,
    pub processor_steal_percent: u64,
    pub background_bytes_per_second: u64,
    pub catch_up_bytes_total: u64,
    /// The index of the [`crate::DiskPressure`].
    pub disk_pressure: u64,
    pub cache_bytes: u64,
    /// Log records that wait for a sync.
    pub unsynced_bytes: u64,
    /// Log records that a restart would replay.
    pub uncheckpointed_bytes: u64,
    /// Committed turns that the record and the archive's spool may not have yet. A removed replica's entries without a turn
    /// count as one.
    #[serde(default)]
    pub uncheckpointed_turn_count: u64,
    /// Checkpointed entries that stay in memory for lagging followers and for readers of turns.
    pub retained_entry_bytes: u64,
    pub campaigns_total: u64,
    /// Elections that this node won, including transfers to it.
    pub elections_total: u64,
    pub leadership_transfers_total: u64,
    pub suspicions_total: u64,
    pub degradations_total: u64,
    pub entries_proposed_total: u64,
    pub entry_bytes_proposed_total: u64,
    pub entries_applied_total: u64,
    pub retransmissions_total: u64,
    pub cache_hits_total: u64,
    pub cache_misses_total: u64,
    /// Reads of the state store that were passed to another thread.
    #[serde(default)]
    pub background_reads_total: u64,
    /// Reads of a cold state store's files on the protocol thread.
    #[serde(default)]
    pub blocking_reads_total: u64,
    pub checkpoints_total: u64,
    pub snapshots_sent_total: u64,
    /// Snapshots that this node has continued from the position of an earlier transfer.
    #[serde(default)]
    pub snapshots_resumed_total: u64,
    pub snapshots_installed_total: u64,
    pub membership_changes_total: u64,
    /// How often a peer proved that this node's disk was old.
    pub old_disk_detections_total: u64,
}

mod hexadecimal_encoding {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(digest: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format!("{digest:032x}"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        u128::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(de::Error::custom)
    }
}
