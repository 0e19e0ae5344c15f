//! The composition of the layers.
#![allow(unused_variables)]

use std::time::Duration;

use vatline_model::{ConnectionId, Engine, NodeId, Now, client::Request};
use vatline_storage::{LogSequence, StorageError};
use vatline_transaction::{JobId, JobResult, Needs};

use crate::{Config, Effect, FrameError, NodeReport, StartError, Storage};

pub struct Node {}

impl Node {
    /// Recovers from `storage`. `engine` runs in [`vatline_model::Lane::Inline`].
    pub fn recover(now: Now, config: Config, storage: Storage, engine: Box<dyn Engine>) -> Result<Self, StartError> {
        todo!()
    }

    /// `sender` must be authenticated by the transport.
    pub fn handle_frame(&mut self, now: Now, sender: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        todo!()
    }

    /// Reports that the connection to `peer` was reset or refused.
    pub fn handle_peer_disconnect(&mut self, now: Now, peer: NodeId) {
        todo!()
    }

    /// `is_operator` says that the connection presented the operator's credential.
    pub fn handle_request(&mut self, now: Now, connection: ConnectionId, is_operator: bool, request: Request) {
        todo!()
    }

    /// Reports that all records up to and including `durable_sequence` are on disk.
    pub fn handle_log_sync(&mut self, now: Now, durable_sequence: LogSequence) {
        todo!()
    }

    /// Reports that the checkpoint of the last [`Effect::ApplyCheckpoint`] is durable.
    pub fn handle_checkpoint_done(&mut self, now: Now) {
        todo!()
    }

    pub fn handle_job_fetch(&mut self, now: Now, job: JobId, needs: Needs) {
        todo!()
    }

    pub fn handle_job_result(&mut self, now: Now, result: JobResult) {
        todo!()
    }

    /// Fires timeouts, runs queued turns for a bounded time, and passes all resulting work to `perform`. After an
    /// error, the node must stop.
    pub fn flush(&mut self, now: Now, perform: impl FnMut(Effect<'_>)) -> Result<(), StorageError> {
        todo!()
    }

    /// Returns the monotonic time at which [`Self::flush`] is due if no input arrives. It can be in the past.
    pub fn get_deadline(&self) -> Duration {
        todo!()
    }

    /// Begins to hand over this node's leaderships. The node keeps working.
    pub fn begin_shutdown(&mut self, now: Now) {
        todo!()
    }

    /// Returns true when [`Self::begin_shutdown`] has handed over everything that another node can take.
    pub fn is_shutdown_complete(&self) -> bool {
        todo!()
    }

    /// Returns true once the node has joined the cluster and can route requests.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub fn get_report(&self, now: Now) -> NodeReport {
        todo!()
    }
}
