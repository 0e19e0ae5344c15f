//! Applies new secrets to the node and to the transport.

use std::time::{Duration, Instant};

use vatline_model::{ErrorCode, Failure, admin::server::SecretsReport, client::ResponseBody};

use super::{Dispatcher, ProtocolThread, access::OperatorRequest};
use crate::sealed_id::IdKey;

/// A node that has no working peers must still answer `status`.
const MAX_HOLD_TIME: Duration = Duration::from_secs(2);

/// The operator requests that wait until a starting node has heard from its peers, which may have retired the credential.
pub struct HeldRequests {
    pub requests: Vec<OperatorRequest>,
    deadline: Instant,
}

impl HeldRequests {
    pub fn new() -> Self {
        Self { requests: Vec::new(), deadline: Instant::now() + MAX_HOLD_TIME }
    }
}

impl ProtocolThread {
    pub(super) fn poll_secrets(&mut self) {
        let Dispatcher { node, secrets, gossip, id_keys, applied_secrets_version, .. } = &mut self.dispatcher;
        if secrets.take_change_flag() {
            let current = secrets.secrets();
            *applied_secrets_version = current.version;
            node.set_cluster_keys(&current.key_ring);
            node.set_accepted_credentials(current.operator_digests.iter().map(|&digest| digest.into()).collect());
            *id_keys = current.key_ring.iter_all_keys().map(|key| IdKey::new(key.secret())).collect();
            id_keys.dedup();
            self.transport.set_secrets(secrets.tls().clone(), &current.operator_digests);
            self.transport.set_gateway_keys(&current.key_ring);
            gossip.announce_version(current.version);
        }
        self.release_held_requests();
        self.poll_confirmations();
        let gossip = &mut self.dispatcher.gossip;
        if gossip.has_work() {
            gossip.flush_frames(Instant::now(), |peer, frame| self.transport.send_frame(peer, frame));
        }
    }

    fn release_held_requests(&mut self) {
        let Dispatcher { node, gossip, held_requests, .. } = &mut self.dispatcher;
        if let Some(held) =
            held_requests.take_if(|held| (node.is_ready() && !gossip.is_behind()) || Instant::now() >= held.deadline)
        {
            for request in held.requests {
                if self.transport.is_connection_open(request.connection) {
                    self.dispatcher.admit_operator_request(Instant::now(), request);
                }
            }
        }
    }

    pub(super) fn install_secrets(&mut self, update: &str) -> ResponseBody {
        match self.dispatcher.secrets.install_update(update) {
            Ok(()) => ResponseBody::Admin(serde_json::json!(self.build_secrets_report()).to_string()),
            Err(error) => ResponseBody::Refused(Failure::new(ErrorCode::InvalidRequest, format!("{error:#}"))),
        }
    }

    pub(super) fn build_secrets_report(&mut self) -> SecretsReport {
        self.poll_secrets();
        SecretsReport {
            outdated_connection_count: self.transport.count_outdated_connections(),
            earlier_token_requests_total: self.dispatcher.node.count_earlier_token_requests(),
            ..self.dispatcher.secrets.build_report()
        }
    }
}
