//! Applies the host's secrets to the node.

use std::time::{Duration, Instant};

use super::{SecretsState, Shard, access::OperatorRequest};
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

impl Shard {
    /// The host calls it before it passes any request.
    pub(super) fn update_secrets(&mut self, state: SecretsState) {
        let secrets = &state.secrets;
        if self.id_keys.is_empty() {
            self.held_requests = Some(HeldRequests::new());
        }
        if self.id_keys.is_empty() || secrets.version != self.secrets.secrets.version {
            self.node.set_cluster_keys(&secrets.key_ring);
            self.node.set_accepted_credentials(secrets.operator_digests.iter().map(|&digest| digest.into()).collect());
            self.id_keys = secrets.key_ring.iter_all_keys().map(|key| IdKey::new(key.secret())).collect();
            self.id_keys.dedup();
            let id_key = IdKey::new(secrets.key_ring.current().secret());
            self.node.set_id_sealer(move |target, session, number| id_key.seal_id(target, session, number));
        }
        self.secrets = state;
    }

    /// Returns false if new secrets have closed the connection of `request`.
    pub(super) fn is_credential_accepted(&self, request: &OperatorRequest) -> bool {
        self.secrets.secrets.operator_digests.contains(&request.credential)
    }

    pub(super) fn release_held_requests(&mut self) {
        let is_released = |held: &mut HeldRequests| {
            (self.node.is_ready() && !self.secrets.is_behind) || Instant::now() >= held.deadline
        };
        for request in self.held_requests.take_if(is_released).into_iter().flat_map(|held| held.requests) {
            if self.is_credential_accepted(&request) {
                self.admit_operator_request(Instant::now(), request);
            }
        }
    }
}
