//! Records in the data directory which version of the secrets the node has stored.
//!
//! A rotation counts on the replicas of each node that has confirmed it. The secrets are on another volume, so this file
//! is what keeps those replicas from voting after the secrets are lost or rolled back. It contains no secret.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vatline_storage::{DataDirectory, DataDirectoryOptions};

use super::read_secret_file;
use crate::{config::Config, files::replace_json_file};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct VersionRecord {
    pub version: u64,
    /// The node may have stored a higher version, of which it has lost every trace.
    #[serde(default)]
    pub is_uncertain: bool,
}

#[derive(Serialize, Deserialize)]
struct Document {
    cluster_id: String,
    #[serde(flatten)]
    record: VersionRecord,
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

    /// Call it for a node without a secrets file, before its data directory is upgraded.
    ///
    /// Release 0.2.0 rotated secrets without this file. Release 0.1.0 had the same format, but no rotation and no record.
    pub fn mark_unrecorded_version(&self, config: &Config) -> anyhow::Result<()> {
        let options = DataDirectoryOptions::new(&config.cluster_id, config.node_id);
        let is_second_release = DataDirectory::has_unlabeled_format(&config.data_directory, &options)
            && config.data_directory.join("record").exists();
        if is_second_release || self.read_record().is_err() {
            return self.write_record(VersionRecord { version: 0, is_uncertain: true });
        }
        Ok(())
    }

    /// Returns version 0 if the file is absent or of another cluster.
    pub fn read_record(&self) -> anyhow::Result<VersionRecord> {
        let document = read_secret_file::<Document>(&self.path)?;
        Ok(document.filter(|document| document.cluster_id == self.cluster_id).map(|own| own.record).unwrap_or_default())
    }

    /// Durably stores `record`, but never lowers the version.
    pub fn write_record(&self, mut record: VersionRecord) -> anyhow::Result<()> {
        let previous = self.read_record().inspect_err(|error| tracing::error!("replacing a file: {error:#}")).ok();
        record.version = record.version.max(previous.unwrap_or_default().version);
        if previous == Some(record) {
            return Ok(());
        }
        replace_json_file(&self.path, &Document { cluster_id: self.cluster_id.clone(), record })
    }
}
