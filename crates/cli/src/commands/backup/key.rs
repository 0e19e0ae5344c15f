//! Finds the key for a backup. The cluster directory can be a copy that has missed a rotation or a restore.

use std::time::Duration;

use anyhow::ensure;
use vatline_backup::CLUSTER_KEY_FILE;
use vatline_client::Client;
use vatline_model::admin::{
    AdminRequest,
    server::{KeyFingerprints, RefusedToken, SecretsReport, ServerRequest},
};
use vatline_server::{ClusterDirectory, Rotation};
use vatline_value::KeyRing;

use crate::options::{ask_nodes, explain_error};

/// A running rotation can change the nodes and the files between their reads.
const MAX_ATTEMPT_COUNT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the key of `directory`, and fails unless the nodes use it. Without `is_key_stored`, only its secret must match.
/// A salvage only warns, because the surviving nodes may have missed a rotation.
pub async fn read_latest_key(
    client: &Client,
    directory: &ClusterDirectory,
    is_key_stored: bool,
    is_salvage: bool,
) -> anyhow::Result<KeyRing> {
    for _ in 0..if is_salvage { 1 } else { MAX_ATTEMPT_COUNT } {
        let key_ring = directory.read_key_ring()?;
        // The backup itself refuses the nodes of an earlier release.
        let Some(expected) = fetch_fingerprints(client).await? else { return Ok(key_ring) };
        let is_latest = |candidate: &KeyRing| {
            let actual = candidate.compute_fingerprints();
            if is_key_stored { actual == expected } else { actual.current_secret == expected.current_secret }
        };
        // A rotation updates the key file only after the nodes.
        let rotated_ring = Rotation::load(directory).ok().map(|rotation| rotation.secrets.key_ring);
        if let Some(latest) = [key_ring].into_iter().chain(rotated_ring).find(is_latest) {
            return Ok(latest);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    let path = directory.path().join(CLUSTER_KEY_FILE);
    ensure!(
        is_salvage,
        "{} is not the cluster's latest key: copy that file from the cluster directory in which the last rotation or \
         restore ran",
        path.display()
    );
    eprintln!("warning: the nodes that answer have another key than {}; check that it is the latest", path.display());
    directory.read_key_ring()
}

/// Returns tokens of which each key ring from before `key_ring` accepts one, unless the two refuse the same.
pub fn list_refused_tokens(directory: &ClusterDirectory, key_ring: &KeyRing) -> anyhow::Result<Vec<RefusedToken>> {
    let mut tokens =
        Rotation::load_stored(directory.path())?.map(|rotation| rotation.refused_tokens).unwrap_or_default();
    // An interrupted rotation is ahead of the nodes.
    tokens.retain(|token| !key_ring.accepts_token(token));
    tokens.extend(key_ring.list_refused_tokens());
    Ok(tokens)
}

/// Returns those of the highest version of the secrets that a reachable node has.
async fn fetch_fingerprints(client: &Client) -> anyhow::Result<Option<KeyFingerprints>> {
    let nodes = client.list_nodes().await.map_err(explain_error)?;
    let requests = nodes.iter().map(|node| (node.id, AdminRequest::Server(ServerRequest::GetSecretsReport)));
    let replies = ask_nodes::<SecretsReport>(client, requests).await.into_iter().map(|(_, reply)| reply);
    let latest = replies.max_by_key(|reply| reply.as_ref().ok().map(|report| report.version));
    Ok(latest.transpose().map_err(explain_error)?.and_then(|report| report.key_fingerprints))
}
