//! One node without I/O: replication, the directory and transactions behind one interface. Entry point: [`Node`].
//!
//! The server and the simulator both run this loop:
//!
//! 1. Pass every available input to a `handle_*` method.
//! 2. Call [`Node::flush`], and perform its [`Effect`]s.
//! 3. Wait for an input, or until [`Node::get_deadline`].
//!
//! # Invariants
//! - Tokens exist only on the client's side of this crate, and references only on the other.
//! - After each call into replication, its events are delivered before any other call into an upper layer.
//! - No input from a client or a peer causes a panic here.

mod api;
mod backup_relay;
mod frame;
mod held_outputs;
mod keys;
mod node;
mod request;

pub use api::*;
pub use node::Node;
pub use vatline_directory::{CredentialId, NodeProfile, ShardCounts, select_shard_index};
pub use vatline_replication::{
    ArchiveCapture, ArchiveCursor, CheckpointJob, ExportJob, HistoryRun, ReadJob, ReadResult, Replicator,
};
pub use vatline_transaction::{BackgroundJob, Fetched, JobId, JobResult, Needs};
