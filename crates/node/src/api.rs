//! The types that cross the boundary between a node and its driver.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_directory::DirectoryReport;
use vatline_model::{
    ConnectionId, DeployNumber, MemoryBudget, NodeId,
    admin::{directory::Member, replication::ReplicationReport, transaction::TransactionReport},
    client::Response,
};
use vatline_replication::{CheckpointJob, ExportJob, ReadJob};
use vatline_storage::{DiskCondition, LogBatch, LogHandle, StateStore};
use vatline_transaction::{BackgroundJob, Fetched, JobId};
use vatline_value::ClusterKey;

pub struct Config {
    pub node_id: NodeId,
    /// The founding members: the same list on every node, for the life of the cluster.
    pub initial_members: Vec<Member>,
    /// See [`vatline_directory::Config::last_known_members`].
    pub last_known_members: Vec<Member>,
    pub cluster_key: ClusterKey,
    /// The source of all randomness. It must come from a cryptographic generator, and differ for each start.
    pub seed: [u8; 32],
    pub settings: Settings,
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// The node sets its `node`, `seed` and `disk_condition`.
    pub replication: vatline_replication::Config,
    pub directory: vatline_directory::Settings,
    pub transaction: vatline_transaction::Settings,
    /// Whether the engine creates every object with [`vatline_model::ObjectId::derive_child`]. The simulator has fixed ids.
    pub are_objects_tagged: bool,
}

impl Settings {
    /// Makes all layers draw on `memory`.
    #[must_use]
    pub fn with_memory_budget(mut self, memory: &MemoryBudget) -> Self {
        self.replication.set_memory_budget(memory);
        self.directory.set_memory_budget(memory);
        self.transaction.memory = memory.clone();
        self
    }
}

impl Default for Settings {
    fn default() -> Self {
        let replication = vatline_replication::Config::new(NodeId::default(), 0);
        Self { replication, directory: Default::default(), transaction: Default::default(), are_objects_tagged: true }
    }
}

/// The opened log and state store from which a node recovers.
pub struct Storage {
    pub condition: DiskCondition,
    /// Whether this node is a founding member that has never stored a replica, on any disk. The driver keeps that
    /// outside the data directory, and ends it durably as [`crate::Node::has_stored_replica`] describes.
    pub has_founding_permit: bool,
    pub log: LogHandle,
    pub store: Arc<dyn StateStore>,
}

/// Work for the driver, from [`crate::Node::flush`].
pub enum Effect<'a> {
    /// Pass `frame` whole to [`crate::Node::handle_frame`] on `peer`, or drop it. It has no length prefix.
    SendFrame { peer: NodeId, frame: &'a [u8] },
    /// Drop the response if the connection is closed.
    Respond { connection: ConnectionId, response: Response },
    /// Commit the batches in order, and report progress to [`crate::Node::handle_log_sync`].
    AppendLog(LogBatch),
    /// Execute the job on the checkpoint thread, and then call [`crate::Node::handle_checkpoint_done`]. At most one is
    /// outstanding.
    ApplyCheckpoint(CheckpointJob),
    /// Execute the job on a thread that may wait for the disk, and pass its result to [`crate::Node::handle_read_result`].
    ReadStore(ReadJob),
    /// Execute the job on another thread, and respond with its result in JSON.
    ExportRows { connection: ConnectionId, request_id: u64, job: ExportJob },
    /// Run the job on an engine of the background lane, and pass its result to [`crate::Node::handle_job_result`]. Its
    /// `fetch` callback goes to [`crate::Node::handle_job_fetch`].
    StartJob(Box<BackgroundJob>),
    /// Return `fetched` from the pending `fetch` callback of `job`.
    ResumeJob { job: JobId, fetched: Option<Fetched> },
    /// Install this code in each background engine before its next job. The inline engine already has it.
    InstallDeploy { deploy: DeployNumber, bundle: Bytes },
    /// Replaces the address book. `peers` share timelines with this node. It precedes the frames that need it.
    UpdateMembers { members: Vec<Member>, peers: Vec<NodeId> },
    /// Call [`vatline_storage::DataDirectory::clear_copy_flag`]: the disk state is durable.
    ClearCopyFlag,
}

/// The node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Replication(#[from] vatline_replication::StartError),
    #[error(transparent)]
    Directory(#[from] vatline_directory::StartError),
}

/// The rest of the frame was ignored. The driver should close the connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("peer frame has format_version={found:?}, but this release supports format_version={supported}")]
    UnsupportedVersion { found: Option<u8>, supported: u8 },
    #[error("peer frame is malformed at offset={offset}: {source}")]
    Malformed { offset: usize, source: postcard::Error },
}

/// The answer to [`vatline_model::admin::AdminRequest::GetNodeReport`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: NodeId,
    pub is_ready: bool,
    pub frames: FrameReport,
    pub replication: ReplicationReport,
    pub directory: DirectoryReport,
    pub transactions: TransactionReport,
    pub methods: Vec<vatline_model::admin::call_times::MethodTimes>,
}

/// Peer traffic since the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FrameReport {
    pub frames_sent_total: u64,
    pub frames_received_total: u64,
    pub messages_sent_total: u64,
    pub bytes_sent_total: u64,
}
