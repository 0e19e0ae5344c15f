//! Decides whether a rollback of the cluster's data can undo a `replaceRef`, a `revoke` or a `rotate token --revoke-stored`.
//!
//! The rollback can also undo the deploy that has made such a call, so the cluster directory keeps a marker file.

use std::{fs::File, path::Path};

use anyhow::Context;
use vatline_bundle::Bundle;
use vatline_client::Client;
use vatline_model::{
    TimelineId,
    admin::directory::{Application, Catalog, DirectoryRequest},
};

use crate::options::ask_directory;

const MARKER_FILE: &str = "revocations.marker";

/// Returns true if the code names a function that revokes references, or cannot be decoded.
pub fn can_revoke(application: &Application) -> bool {
    let names_function = |code: &str| code.contains("revoke") || code.contains("replaceRef");
    !Bundle::decode(&application.bundle)
        .is_ok_and(|bundle| bundle.modules.iter().all(|module| !names_function(&module.code)))
}

pub fn write_revocation_marker(cluster_directory: &Path) -> anyhow::Result<()> {
    let path = cluster_directory.join(MARKER_FILE);
    if !path.exists() {
        let result = File::create(&path).and_then(|_| File::open(cluster_directory)?.sync_all());
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// It needs no majority.
pub async fn may_have_revocations(client: &Client, cluster_directory: &Path) -> anyhow::Result<bool> {
    if cluster_directory.join(MARKER_FILE).exists() {
        return Ok(true);
    }
    let request = DirectoryRequest::ReadCatalog { first_timeline: TimelineId::DIRECTORY, is_cached: true };
    let catalog: Catalog = ask_directory(client, request).await?;
    Ok(catalog.code.is_some_and(|code| can_revoke(&code.application)))
}
