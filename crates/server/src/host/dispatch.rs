//! Passes what the transport reads to the shards, or keeps it for the host.

use std::time::Instant;

use vatline_client::record_messages::FollowMessage;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    admin::{AdminRequest, server::ServerRequest},
    client::{Request, RequestBody},
};

use super::Shards;
use crate::{
    admin_request::parse_admin_request,
    credential::CredentialDigest,
    secrets::{Gossip, InstalledSecrets},
    shard::{ClientRequest, Notice, Route},
    transport::{Handler, PeerEvent},
};

/// Starts the requests that the host parses whatever their length, because they have secrets or a timeline.
const LONG_REQUEST_PREFIXES: &[&str] = &[r#"{"server":"#, r#"{"transaction":"#];
/// Starts a frame of a node, unless that is between two first shards. The indexes of its sender and its recipient follow.
pub const SHARD_FRAME_TAG: u8 = 253;

/// These show no application data, and change nothing without the authority's signature. So they need no confirmed secrets.
pub enum HostRequest {
    GetNodeReport,
    GetSecretsReport,
    InstallSecrets(String),
    /// It shows only what further operator requests return, for which the nodes confirm their secrets.
    FollowRecord(String),
    Refuse(Failure),
}

pub struct Dispatcher<'a, S> {
    pub shards: &'a mut S,
    pub secrets: &'a mut InstalledSecrets,
    pub gossip: &'a mut Gossip,
    pub requests: &'a mut Vec<(ConnectionId, u64, HostRequest)>,
}

impl<S: Shards> Handler for Dispatcher<'_, S> {
    fn handle_peer_frame(&mut self, now: Instant, host: NodeId, frame: &[u8]) -> Result<(), String> {
        if Gossip::owns_frame(frame) {
            return self.gossip.handle_frame(host, frame, self.secrets, |round_id, answer| {
                self.shards.broadcast_notice(|| Notice::ProbeAnswer { host, round_id, answer });
            });
        }
        let (sender, shard_index, frame) = match *frame {
            [SHARD_FRAME_TAG, sender_index, shard_index, ref frame @ ..] => {
                (host.with_shard(sender_index), shard_index, frame)
            }
            _ => (host, 0, frame),
        };
        if self.secrets.is_lost() || shard_index >= self.shards.get_count() {
            return Ok(());
        }
        self.shards.deliver_frame(now, sender, shard_index, frame).map_err(|error| error.to_string())
    }

    fn handle_peer_event(&mut self, _now: Instant, host: NodeId, event: PeerEvent) {
        match event {
            PeerEvent::Connected => {
                self.gossip.handle_connect(host, self.secrets);
                self.shards.broadcast_notice(|| Notice::HostConnected(host));
            }
            PeerEvent::Reset => {
                self.gossip.handle_disconnect(host);
                self.shards.broadcast_notice(|| Notice::HostReset(host));
            }
            // A timeout is left to the failure detector, which is faster and knows more.
            PeerEvent::Failed => self.gossip.handle_disconnect(host),
        }
    }

    #[inline]
    fn handle_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        request: Request,
    ) {
        let Request { request_id, mut body } = request;
        match self.route_request(operator.is_some(), &mut body) {
            Ok(route) => {
                let request = Request { request_id, body };
                self.shards.deliver_request(now, ClientRequest { route, connection, operator, request });
            }
            Err(host_request) => self.requests.push((connection, request_id, host_request)),
        }
    }
}

impl<S: Shards> Dispatcher<'_, S> {
    /// Returns the shard of `body`, or else what the host does with it. It unwraps a request that names its shard.
    #[inline]
    fn route_request(&self, is_operator: bool, body: &mut RequestBody) -> Result<Route, HostRequest> {
        let timeline = match body {
            RequestBody::Forward { node, request } => {
                let (shard, refuse) = (*node, |code, message| Err(HostRequest::Refuse(Failure::new(code, message))));
                if shard.shard_index() >= self.shards.get_count() {
                    return refuse(ErrorCode::TimelineUnavailable, format!("shard={shard} is not running"));
                }
                let Ok(request @ RequestBody::Admin(_)) = postcard::from_bytes(request) else {
                    return refuse(
                        ErrorCode::InvalidRequest,
                        format!("only an operator request can name shard={shard}"),
                    );
                };
                *body = request;
                return Ok(Route::Shard(shard.shard_index()));
            }
            RequestBody::Admin(json) if is_operator && json.starts_with(FollowMessage::PREFIX) => {
                return Err(HostRequest::FollowRecord(std::mem::take(json)));
            }
            RequestBody::Admin(_) if is_operator => match parse_admin_request(body, LONG_REQUEST_PREFIXES) {
                Some(AdminRequest::GetNodeReport) => return Err(HostRequest::GetNodeReport),
                Some(AdminRequest::Server(ServerRequest::GetSecretsReport)) => {
                    return Err(HostRequest::GetSecretsReport);
                }
                Some(AdminRequest::Server(ServerRequest::InstallSecrets { update })) => {
                    return Err(HostRequest::InstallSecrets(update));
                }
                Some(AdminRequest::Transaction(request)) => request.get_timeline(),
                _ => None,
            },
            _ => body.get_timeline(),
        };
        Ok(timeline.map_or(Route::Shard(0), Route::Timeline))
    }
}
