//! The file that lets a node serve operators while it cannot confirm its secrets.
//!
//! The last survivor of a cluster and a node that has missed a rotation see the same peers, and any secret that a request
//! presents can be a retired one. So the permission is given on the node's host. It expires, since the node can rejoin its
//! cluster and miss a later rotation. See `journal/decisions/backup/salvage-permit.md`.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use vatline_model::{Failure, NodeId, admin::server::ALLOW_SALVAGE_COMMAND};

use super::build_unconfirmed_failure;
use crate::{
    config::Config,
    files::{PUBLIC_MODE, read_text_file, replace_json_file},
};

#[derive(Serialize, Deserialize)]
struct PermitFile {
    cluster_id: String,
    #[serde(with = "humantime_serde")]
    expires_at: SystemTime,
}

pub struct SalvagePermit {
    path: PathBuf,
    cluster_id: String,
    node_id: NodeId,
}

impl SalvagePermit {
    pub fn new(Config { cluster_id, node_id, known_members_file, .. }: &Config) -> Self {
        let node_id = node_id.host();
        let path = known_members_file.with_file_name(format!("salvage-{node_id}.permit"));
        Self { path, cluster_id: cluster_id.clone(), node_id }
    }

    /// Replaces any earlier permission.
    pub fn grant_until(&self, expires_at: SystemTime) -> anyhow::Result<()> {
        replace_json_file(&self.path, &PermitFile { cluster_id: self.cluster_id.clone(), expires_at })?;
        // The node can run as another user, whom the caller's umask would exclude.
        Ok(fs::set_permissions(&self.path, Permissions::from_mode(PUBLIC_MODE))?)
    }

    /// Reads the file, so that a running node sees each change. The error is the refusal of an operator's request.
    pub(crate) fn check_permission(&self) -> Result<(), Failure> {
        let read_file = || anyhow::Ok(serde_json::from_str::<PermitFile>(&read_text_file(&self.path)?)?);
        let cause = match self.path.exists().then(read_file) {
            None => String::new(),
            Some(Err(error)) => format!(" (its permit is unreadable: {})", error.root_cause()),
            Some(Ok(file)) if file.cluster_id != self.cluster_id => " (its permit is for another cluster)".into(),
            Some(Ok(file)) if file.expires_at <= SystemTime::now() => " (its permit has expired)".into(),
            Some(Ok(_)) => return Ok(()),
        };
        let mut failure = build_unconfirmed_failure();
        failure.message += &format!(
            "; to read its data anyway, run `{ALLOW_SALVAGE_COMMAND} --config NODE_DIRECTORY` on the host of node={}{cause}",
            self.node_id
        );
        Err(failure)
    }
}
