//! The directory: members, placement, spare vats, deploys and repair. Entry point: [`Directory`].

#![allow(unused)]

mod config;

use std::time::Duration;

use bytes::Bytes;
pub use config::{Config, MAX_NODE_ID, Settings, StartError};
use serde::{Deserialize, Serialize};
use vatline_model::{
    ConnectionId, DeployNumber, Failure, NodeId, Now, Placement, TimelineEvent, TimelineId, Timelines,
    admin::{
        directory::{DirectoryRequest, Member},
        transaction::TransactionReport,
    },
    client::{Response, Topology},
};

/// What the directory needs from replication. This crate implements it for the `Replicator`.
pub trait Replicas: Timelines {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Ping,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Answers a [`Directory::handle_request`].
    Respond { connection: ConnectionId, response: Response },
    /// The node must install this code before it sends the messages of the same flush. Also raised at startup.
    InstallDeploy { deploy: DeployNumber, bundle: Bytes },
    /// Answers every earlier [`Directory::check_for_deploy`]. A newer deploy was raised as `InstallDeploy` before.
    DeployChecked { deploy: DeployNumber },
    /// [`Directory::get_members`] or [`Directory::get_peers`] has changed. Also raised at startup.
    MembersChanged,
}

/// The directory's part of a node report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectoryReport {
    pub map_version: u64,
    pub member_count: u64,
    pub timeline_count: u64,
    pub moving_timeline_count: u64,
    pub spare_vat_count: u64,
    pub deploy: u64,
}

pub struct Directory {}

impl Directory {
    /// Loads the stored cache, or derives the first one from `config`, and creates the node's replicas.
    pub fn new(now: Now, config: Config, replicas: &mut impl Replicas) -> Result<Self, StartError> {
        todo!()
    }

    pub fn handle_message(&mut self, now: Now, replicas: &mut impl Replicas, sender: NodeId, message: Message) {
        todo!()
    }

    /// Takes the events of **all** timelines. It is cheap for the `Committed` events of vats.
    pub fn handle_timeline_event(&mut self, now: Now, event: TimelineEvent) {
        todo!()
    }

    /// Starts an operator's request, which is answered by [`Event::Respond`].
    pub fn handle_request(&mut self, now: Now, connection: ConnectionId, request_id: u64, request: DirectoryRequest) {
        todo!()
    }

    /// Asks whether there is a newer deploy. [`Event::DeployChecked`] follows, within 1 s even without the directory.
    pub fn check_for_deploy(&mut self, now: Now) {
        todo!()
    }

    /// Reports that [`Event::InstallDeploy`] failed, so that the deploy's reply says so.
    pub fn handle_install_failure(&mut self, deploy: DeployNumber, failure: Failure) {
        todo!()
    }

    /// Stops taking leaderships back, before a graceful stop.
    pub fn begin_shutdown(&mut self) {
        todo!()
    }

    /// Handles timeouts and queued work. Call it before replication's flush; it returns at once if nothing is due.
    /// `get_transaction_report` is called only when a status request needs it.
    pub fn flush(
        &mut self,
        now: Now,
        replicas: &mut impl Replicas,
        get_transaction_report: impl FnOnce() -> TransactionReport,
    ) {
        todo!()
    }

    /// Returns the monotonic time at which [`Self::flush`] is next due. It can be in the past.
    pub fn get_next_timeout(&self) -> Duration {
        todo!()
    }

    /// Returns the next message to send. The recipient can be this node.
    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }

    pub fn get_topology(&self, first_timeline: TimelineId, timeline_count: u32) -> Topology {
        todo!()
    }

    /// Returns the nodes that can be sent messages, in ascending order of id.
    pub fn get_members(&self) -> impl Iterator<Item = &Member> {
        std::iter::empty()
    }

    /// Returns the nodes that share a copyset with this one.
    pub fn get_peers(&self) -> &[NodeId] {
        todo!()
    }

    /// Returns true once this node is a member in its cache and has compared that cache with a peer's, or has tried
    /// for 1 s.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub fn get_report(&self) -> DirectoryReport {
        todo!()
    }
}

impl Placement for Directory {
    fn get_replicas(&self, timeline: TimelineId) -> &[NodeId] {
        todo!()
    }

    fn get_timeline_count(&self) -> u32 {
        todo!()
    }

    fn request_refresh(&mut self) {
        todo!()
    }

    fn take_spare_vat(&mut self, replica_count: Option<u8>) -> Option<TimelineId> {
        todo!()
    }

    fn return_spare_vat(&mut self, timeline: TimelineId) {
        todo!()
    }
}
