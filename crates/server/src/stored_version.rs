//! The active cluster version of this host, in the file `cluster-version` of its data directory.
//!
//! # Invariants
//! - The file has a version before the host writes, sends or handles anything in that version's formats. The transport
//!   announces each version on a connection ahead of later frames, and the receiver stores it first.
//! - The version never decreases. So a binary that supports it can read the whole data directory.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU32, Ordering},
    },
};

use anyhow::{Context, ensure};
use vatline_model::{ClusterVersion, SupportedVersions};

use crate::files::{read_text_file, replace_json_file};

const FILE_NAME: &str = "cluster-version";

pub struct StoredVersion {
    supported_versions: SupportedVersions,
    version: AtomicU32,
    /// Locked during a write.
    path: Mutex<PathBuf>,
}

impl StoredVersion {
    /// Fails if the data needs a later release. Call it before anything else reads `data_directory`, and raise the version to
    /// `supported_versions.oldest` before anything writes to it.
    pub fn load(data_directory: &Path, supported_versions: SupportedVersions) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let version = if fs::exists(&path).with_context(|| format!("cannot look up {}", path.display()))? {
            serde_json::from_str(&read_text_file(&path)?).with_context(|| {
                format!("{} must contain the cluster version, which `vatline upgrade status` shows", path.display())
            })?
        } else {
            ClusterVersion::FIRST
        };
        check_support(supported_versions, version)
            .with_context(|| format!("cannot open {}", data_directory.display()))?;
        Ok(Self { supported_versions, version: AtomicU32::new(version.0), path: Mutex::new(path) })
    }

    #[inline]
    pub fn get_version(&self) -> ClusterVersion {
        ClusterVersion(self.version.load(Ordering::Acquire))
    }

    /// Returns the active version, which is then at least `version`. It waits for the disk once per upgrade.
    pub fn raise_version(&self, version: ClusterVersion) -> anyhow::Result<ClusterVersion> {
        if version > self.get_version() {
            check_support(self.supported_versions, version)?;
            let path = self.path.lock().expect("no holder of the lock panics");
            if version > self.get_version() {
                replace_json_file(&path, &version)?;
                self.version.store(version.0, Ordering::Release);
                tracing::info!(cluster_version = %version, "raised the cluster version");
            }
        }
        Ok(self.get_version())
    }
}

fn check_support(supported_versions: SupportedVersions, version: ClusterVersion) -> anyhow::Result<()> {
    ensure!(
        version <= supported_versions.newest,
        "cluster_version={version} is outside this binary's supported_versions={supported_versions}; the upgrade has been \
         finalized, so run the newer release"
    );
    Ok(())
}
