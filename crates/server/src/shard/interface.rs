//! What a shard and its host tell each other, apart from frames, requests and responses.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::oneshot;
use vatline_model::{
    ConnectionId, Failure, NodeId, TimelineId,
    admin::{
        backup::ArchiveReport,
        record::RecordReport,
        server::ServerReport,
        stage_times::{Stage, StageTime},
    },
    client::{Request, Response},
};
use vatline_node::NodeReport;

use crate::{
    credential::CredentialDigest,
    secrets::{ProbeAnswer, Secrets},
};

/// Takes the output of a shard.
pub trait Outlet {
    fn send_frame(&mut self, sender: NodeId, recipient: NodeId, frame: &[u8]);
    fn send_response(&mut self, connection: ConnectionId, response: Response);
    fn send_event(&mut self, event: ShardEvent);
    /// Adds `time` to the totals of the host.
    fn record_stage_time(&mut self, _stage: Stage, _time: StageTime) {}
    /// Ends a batch. Responses can wait for `client_interval`.
    fn flush(&mut self, now: Instant, client_interval: Duration);
}

/// Which shard answers a request.
#[derive(Clone, Copy)]
pub enum Route {
    Timeline(TimelineId),
    Shard(u8),
}

pub struct ClientRequest {
    pub route: Route,
    pub connection: ConnectionId,
    /// That of the credential which the connection has presented.
    pub operator: Option<CredentialDigest>,
    pub request: Request,
}

/// From the host to a shard.
pub enum Notice {
    HostConnected(NodeId),
    /// See [`crate::transport::PeerEvent::Reset`].
    HostReset(NodeId),
    Secrets(SecretsState),
    ProbeAnswer {
        host: NodeId,
        round_id: u64,
        answer: ProbeAnswer,
    },
    /// Asks whether the node has every rotation that has succeeded so far. It fetches those that it has missed.
    ConfirmSecrets(oneshot::Sender<bool>),
    /// A hello had an unknown credential. Answered with [`ShardEvent::RejectHello`].
    UnknownOperator(ConnectionId),
    /// Answered with [`ShardEvent::Report`].
    GetReport {
        ticket: u64,
    },
    /// Answered with [`ShardEvent::HandedOver`].
    BeginShutdown,
}

#[derive(Clone)]
pub struct SecretsState {
    pub secrets: Arc<Secrets>,
    /// The host has, or may have, once stored later secrets. It is then cut off from peers and calls.
    pub is_lost: bool,
    /// A peer has announced later secrets.
    pub is_behind: bool,
    /// See [`ProbeAnswer::is_disk_empty`].
    pub is_disk_empty: bool,
}

/// From a shard to the host.
pub enum ShardEvent {
    SendProbes {
        hosts: BTreeSet<NodeId>,
        round_id: u64,
    },
    RejectHello(ConnectionId, Failure),
    /// Only the first shard sends it. It precedes the frames that need it.
    UpdateAddresses {
        peer_addresses: Vec<(NodeId, String)>,
        new_client_addresses: Vec<(NodeId, String)>,
    },
    Report {
        ticket: u64,
        report: Box<ShardReport>,
    },
    /// The shard's disk holds a replica. It is sent once.
    ReplicaStored,
    /// The shard has no leadership left that another node can take.
    HandedOver,
}

pub struct ShardReport {
    pub node: NodeReport,
    pub archive: Option<ArchiveReport>,
    pub record: RecordReport,
    /// Without the fields of the process and of the transport.
    pub server: ServerReport,
    pub earlier_token_request_count: u64,
    pub replaced_token_commit_count: usize,
}
