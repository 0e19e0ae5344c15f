//! Many Raft groups on one log. Entry point: [`Replicator`].
#![allow(unused)]

mod config;
mod membership;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
pub use config::Config;
pub use membership::{Incarnation, Member, Membership, ReplicaId};
use serde::{Deserialize, Serialize};
use vatline_model::{admin::replication::*, *};
use vatline_storage::{LogBatch, LogHandle, LogSequence, StateStore, StorageError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message(());

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Work for the checkpoint thread. At most one is outstanding.
pub struct CheckpointJob(());

impl CheckpointJob {
    /// Writes the state store and truncates the log. Then call [`Replicator::handle_checkpoint_done`].
    pub fn execute(self, store: &dyn StateStore, log: &LogHandle) -> Result<(), StorageError> {
        todo!()
    }
}

/// What the local replica of a timeline knows.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaStatus<'a> {
    pub timeline: TimelineId,
    /// The latest committed membership that the replica has applied.
    pub membership: &'a Membership,
    /// Whether the replica leads the timeline and serves it.
    pub is_leader: bool,
    /// Whether the replica is a voter with complete rows.
    pub is_voter: bool,
    /// Whether the members are at their target. A leader also requires that no change is pending and that no member
    /// has lost its disk.
    pub is_settled: bool,
    pub turn_count: u64,
}

pub struct Replicator(());

impl Replicator {
    /// Recovers from the last checkpoint in `store` and the tail of `log`, which is not used afterwards.
    pub fn open(now: Now, config: Config, store: Arc<dyn StateStore>, log: &LogHandle) -> Result<Self, StartError> {
        todo!()
    }
    pub fn handle_message(&mut self, now: Now, sender: NodeId, message: Message) {
        todo!()
    }
    /// Reports a new connection to `node`. Optional: it only shortens the handshake.
    pub fn handle_connect(&mut self, now: Now, node: NodeId) {
        todo!()
    }
    /// Reports that the connection to `node` was reset or refused. The node is suspected at once.
    pub fn handle_disconnect(&mut self, now: Now, node: NodeId) {
        todo!()
    }
    pub fn handle_log_sync(&mut self, now: Now, durable: LogSequence) {
        todo!()
    }
    pub fn handle_checkpoint_done(&mut self, now: Now) {
        todo!()
    }
    /// Answers an operator's request with JSON.
    pub fn handle_request(&self, request: &ReplicationRequest) -> Result<serde_json::Value, Failure> {
        todo!()
    }
    /// Handles timeouts and proposes the open batches. It is an input: it can raise events.
    pub fn flush(&mut self, now: Now) {
        todo!()
    }
    /// Returns the monotonic time at which `flush` is next due. It can be in the past.
    pub fn get_next_timeout(&self) -> Duration {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<TimelineEvent> {
        todo!()
    }
    /// Returns the next message to send. The recipient is never this node.
    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        todo!()
    }
    /// Returns the records for the sync thread. Call it after `flush`. Several batches can be outstanding.
    pub fn poll_log_batch(&mut self) -> Option<LogBatch> {
        todo!()
    }
    /// Returns a job for the checkpoint thread. Every log record that it depends on is durable.
    pub fn poll_checkpoint_job(&mut self) -> Option<CheckpointJob> {
        todo!()
    }
    /// Creates the local initial replica of `timeline`, once all `nodes` have confirmed that this is safe. Idempotent,
    /// cheap, and safe on any disk. The first of `nodes` campaigns first.
    pub fn create_replica(&mut self, timeline: TimelineId, nodes: &[NodeId]) {
        todo!()
    }
    /// On the leader, starts to move `timeline` to `nodes`, unless it has a `generation` at least as high.
    pub fn reconfigure(&mut self, timeline: TimelineId, generation: u64, nodes: &[NodeId]) {
        todo!()
    }
    /// Deletes the local replica, given that a membership of `generation` is settled without this node. It has no
    /// effect if the replica was added in that generation or a later one. Replicas usually learn of their removal themselves.
    pub fn remove_replica(&mut self, timeline: TimelineId, generation: u64) {
        todo!()
    }
    /// Starts a transfer and returns true, if this node leads and `node` is a healthy voter that is caught up.
    pub fn transfer_leadership(&mut self, timeline: TimelineId, node: NodeId) -> bool {
        todo!()
    }
    /// Hands over all leaderships and takes no new ones.
    pub fn begin_shutdown(&mut self) {
        todo!()
    }
    /// Returns true if no leadership is left that another node could take.
    pub fn is_handover_complete(&self) -> bool {
        todo!()
    }
    /// Returns true once the node has checked its disk with its peers. The copy flag can then be cleared.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    pub fn get_replica_status(&self, timeline: TimelineId) -> Option<ReplicaStatus<'_>> {
        todo!()
    }
    /// Iterates over all hosted replicas.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaStatus<'_>> {
        std::iter::empty()
    }
    pub fn suspected_peers(&self) -> impl Iterator<Item = NodeId> {
        std::iter::empty()
    }
    /// Returns the led timelines that had writes since the last call, each with its number of writes.
    pub fn take_write_counts(&mut self) -> Vec<(TimelineId, u64)> {
        todo!()
    }
    /// Stores a value of this node alone, or deletes it. It becomes durable in order with the other calls, and
    /// atomically with the other values of the same flush.
    pub fn put_node_value(&mut self, key: Key, value: Option<Bytes>) {
        todo!()
    }
    /// Returns the values that existed at startup, in ascending order of key. Later calls return nothing.
    pub fn take_recovered_node_values(&mut self) -> Vec<(Key, Bytes)> {
        todo!()
    }
    pub fn get_report(&self) -> ReplicationReport {
        todo!()
    }
}

impl Timelines for Replicator {
    fn read_row(&mut self, timeline: TimelineId, key: &Key) -> Row {
        todo!()
    }
    fn scan_rows(&mut self, timeline: TimelineId, scan: &Scan) -> Vec<(Key, Row)> {
        todo!()
    }
    fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        todo!()
    }
    fn record_turn(&mut self, timeline: TimelineId, record: TurnRecord) {
        todo!()
    }
    fn request_commit(&mut self, timeline: TimelineId, clock: Timestamp, urgency: Urgency) -> BatchNumber {
        todo!()
    }
    fn get_leader_status(&self, timeline: TimelineId) -> LeaderStatus {
        todo!()
    }
    fn is_backlogged(&self, timeline: TimelineId) -> bool {
        todo!()
    }
    fn is_suspected(&self, node: NodeId) -> bool {
        todo!()
    }
}
