//! Operator requests. They travel as JSON, and each layer answers its own.

pub mod directory;
pub mod replication;
pub mod transaction;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    Directory(directory::DirectoryRequest),
    Replication(replication::ReplicationRequest),
    Transaction(transaction::TransactionRequest),
    /// Answered with the counters and gauges of every layer of the receiving node.
    GetNodeReport,
}
