//! Passes what the transport reads to the shards, or keeps it for the host.

use std::time::Instant;

use vatline_model::{
    ConnectionId, NodeId,
    admin::{AdminRequest, server::ServerRequest},
    client::Request,
};

use super::Shards;
use crate::{
    admin_request::parse_admin_request,
    credential::CredentialDigest,
    secrets::{Gossip, InstalledSecrets},
    shard::{ClientRequest, Notice},
    transport::{Handler, PeerEvent},
};

/// Starts the requests that the host parses whatever their length, because they have secrets.
const LONG_REQUEST_PREFIXES: &[&str] = &[r#"{"server":"#];

/// These show no application data, and change nothing without the authority's signature. So they need no confirmed secrets.
pub enum HostRequest {
    GetNodeReport,
    GetSecretsReport,
    InstallSecrets(String),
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
            return self.gossip.handle_frame(host, frame, self.secrets, |round_id, version| {
                self.shards.broadcast_notice(|| Notice::ProbeAnswer { host, round_id, version });
            });
        }
        if self.secrets.is_lost() {
            return Ok(());
        }
        self.shards.deliver_frame(now, host, frame).map_err(|error| error.to_string())
    }

    fn handle_peer_event(&mut self, _now: Instant, host: NodeId, event: PeerEvent) {
        match event {
            PeerEvent::Connected => {
                self.gossip.handle_connect(host, self.secrets.secrets().version);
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
        let host_request = match operator.and_then(|_| parse_admin_request(&request.body, LONG_REQUEST_PREFIXES)) {
            Some(AdminRequest::GetNodeReport) => HostRequest::GetNodeReport,
            Some(AdminRequest::Server(ServerRequest::GetSecretsReport)) => HostRequest::GetSecretsReport,
            Some(AdminRequest::Server(ServerRequest::InstallSecrets { update })) => HostRequest::InstallSecrets(update),
            _ => return self.shards.deliver_request(now, ClientRequest { connection, operator, request }),
        };
        self.requests.push((connection, request.request_id, host_request));
    }
}
