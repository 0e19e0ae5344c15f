//! Operator requests. They travel as JSON, and each layer answers its own.

pub mod backup;
mod base64_encoding;
pub mod call_times;
pub mod deploy;
pub mod directory;
pub mod record;
pub mod replication;
pub mod server;
pub mod transaction;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    Backup(backup::BackupRequest),
    /// The receiving node passes `request` to `node`, and returns its answer. Rows cannot be read in this way.
    RelayBackup {
        node: crate::NodeId,
        request: backup::BackupRequest,
    },
    Directory(directory::DirectoryRequest),
    Replication(replication::ReplicationRequest),
    /// Trusts the node's disk as it is, so that its withheld replicas vote again. The disks of `absent_nodes` may have
    /// commits that are thereby abandoned, so they become stale when they return. Send it to every other node, trusted or
    /// not. Answered with `null`.
    AcceptRollback {
        /// The time of the command, which is the same for all nodes. It orders the rollbacks of a cluster.
        rollback_time_ms: u64,
        /// All recipients. No reinstated replica votes before it has compared its log with theirs.
        accepting_nodes: Vec<crate::NodeId>,
        absent_nodes: Vec<crate::NodeId>,
    },
    Transaction(transaction::TransactionRequest),
    /// Answered with the counters and gauges of every layer of the receiving node.
    GetNodeReport,
    /// Answered by the server, which does not pass it to the node.
    Server(server::ServerRequest),
    /// Also answered by the server.
    Record(record::RecordRequest),
}
