//! Records in the data directory which version of the secrets the node has stored.
//!
//! A rotation counts on the replicas of each node that has confirmed it. The secrets are on another volume, so this file
//! is what keeps those replicas from voting after the secrets are lost or rolled back. It contains no secret.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::read_secret_file;
use crate::{config::Config, files::replace_json_file};

#[derive(Serialize, Deserialize)]
struct Document {
    cluster_id: String,
    version: u64,
}

#[derive(Clone)]
pub(super) struct VersionFile {
    pub path: PathBuf,
    cluster_id: String,
}

impl VersionFile {
    pub fn new(config: &Config) -> Self {
        Self { path: config.data_directory.join("secrets-version.json"), cluster_id: config.cluster_id.clone() }
    }

    /// Returns 0 if the file is absent, damaged or of another cluster.
    pub fn read_version(&self) -> u64 {
        let document = read_secret_file::<Document>(&self.path).unwrap_or_else(|error| {
            tracing::error!("cannot check whether the secrets were rolled back: {error:#}");
            None
        });
        document.filter(|document| document.cluster_id == self.cluster_id).map_or(0, |document| document.version)
    }

    /// Durably records `version`, unless the file has that or a higher one.
    pub fn raise_version(&self, version: u64) -> anyhow::Result<()> {
        if version <= self.read_version() {
            return Ok(());
        }
        replace_json_file(&self.path, &Document { cluster_id: self.cluster_id.clone(), version })
    }
}
