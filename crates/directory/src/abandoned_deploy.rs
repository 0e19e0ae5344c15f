//! Remembers the deploy of a map that this node has discarded because it missed an accepted rollback.
//!
//! If the cluster's history lacks that deploy, the node's abandoned replicas can have objects of it. A later deploy can give its
//! classes the same versions, so nothing in those objects would show that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{DeployNumber, Key, admin::replication::DiskState};
use vatline_replication::Replicator;

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    map::ClusterMap,
    message::{Command, ExchangeId, Reply},
};

/// The key of the node value that holds [`AbandonedDeploy::stored`]. Release 0.4.0 ignores it.
const NODE_VALUE_KEY: &[u8] = b"a";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct DeployId {
    number: DeployNumber,
    nonce: u64,
}

#[derive(Default)]
pub struct AbandonedDeploy {
    stored: Option<DeployId>,
    /// The directory has answered that it has not stored that deploy.
    is_confirmed: bool,
    call: Option<ExchangeId>,
}

impl AbandonedDeploy {
    /// `node_values` are those that existed at startup.
    pub fn load(node_values: &[(Key, Bytes)]) -> postcard::Result<Self> {
        let stored = node_values.iter().find(|(key, _)| **key == *NODE_VALUE_KEY);
        Ok(Self { stored: stored.map(|(_, encoded)| postcard::from_bytes(encoded)).transpose()?, ..Self::default() })
    }

    /// Returns the deploy, unless it is known to be part of the cluster's history.
    pub fn get_number(&self) -> Option<DeployNumber> {
        self.stored.map(|deploy| deploy.number)
    }

    /// An earlier one stays, because the replicas that have its objects still exist.
    pub fn handle_discarded_map(&mut self, replicator: &mut Replicator, map: &ClusterMap) {
        if let Some(deploy) = map.deploy().filter(|_| self.stored.is_none()) {
            self.store_deploy(replicator, Some(DeployId { number: deploy.number, nonce: deploy.nonce }));
        }
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        let reply = exchanges.poll_call(context, &mut self.call);
        let Some(DeployId { nonce, .. }) = self.stored else { return };
        let is_in_history = matches!(reply, Some(Ok(Reply::DeployStored(_) | Reply::DeployStoredAfterDryRun(..))))
            || context.map.deploy().is_some_and(|deploy| deploy.nonce == nonce);
        self.is_confirmed |= reply.is_some_and(|reply| reply.is_ok());
        // A trusted disk has no abandoned replica.
        if is_in_history || replicator.get_disk_state() == DiskState::Trusted {
            self.store_deploy(replicator, None);
        } else if !self.is_confirmed && self.call.is_none() {
            self.call =
                Some(exchanges.start_call(context, Command::GetSearchEpoch { nonce: Some(nonce) }, CALL_TIMEOUT));
        }
    }

    fn store_deploy(&mut self, replicator: &mut Replicator, stored: Option<DeployId>) {
        (self.stored, self.is_confirmed) = (stored, false);
        let encoded = stored.map(|deploy| postcard::to_stdvec(&deploy).expect("ids are serializable"));
        replicator.put_node_value(Key::from(NODE_VALUE_KEY), encoded.map(Into::into));
    }
}
