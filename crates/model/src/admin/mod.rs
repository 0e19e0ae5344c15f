//! Operator requests. They travel as JSON, and each layer answers its own.

pub mod backup;
mod base64_encoding;
pub mod call_times;
pub mod deploy;
pub mod directory;
pub mod hardware_probe;
pub mod record;
pub mod replication;
pub mod rollback;
pub mod server;
pub mod stage_times;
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
    /// Answered with a `vatline_replication::DiskDescription`.
    DescribeDisk,
    /// Trusts the node's disk as it is, so that its withheld replicas vote again. Send it to every running node, trusted
    /// or not: all other disks become stale when they return. Answered with `null`.
    AcceptRollback(rollback::Acceptance),
    Transaction(transaction::TransactionRequest),
    /// Answered with the counters and gauges of every layer of the receiving node.
    GetNodeReport,
    /// Answered by the server, which does not pass it to the node.
    Server(server::ServerRequest),
    /// Also answered by the server.
    Record(record::RecordRequest),
}
