//! Detects that the node has returned to old data although its disk is trusted, as when all nodes return together.
//!
//! Each upload has a fence that is durable on the disk, so a higher one in the archive proves that the disk has lost writes.
//! No accepted rollback then tells the two histories apart, and the node must compare its runs with the archived ones.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use anyhow::{Context, Result};
use object_store::ObjectStore;
use vatline_model::{NodeId, Timestamp};
use vatline_replication::ArchiveCapture;
use vatline_storage::sync_directory;

use super::{
    NOT_POISONED, SPOOL_DIRECTORY,
    series::{Series, read_index},
};
use crate::Location;

/// It has the location of the archive and the incarnation of the disk, and is void if either has changed.
const FLAG_NAME: &str = "rolled-back";

pub struct RollbackDetector {
    directory: PathBuf,
    flag_prefix: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// That of the node's last upload before the start.
    archived_fence: Option<Timestamp>,
    /// With the incarnation that has inherited it.
    inherited_ceiling: Option<(u64, Timestamp)>,
    /// `None` until the first capture.
    incarnation: Option<u64>,
    flagged_incarnation: Option<u64>,
}

impl RollbackDetector {
    pub fn open(data_directory: &Path, location: &Location) -> Result<Self> {
        let (directory, flag_prefix) = (data_directory.join(SPOOL_DIRECTORY), format!("{location}\n"));
        let flag = match fs::read_to_string(directory.join(FLAG_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            result => result.with_context(|| format!("cannot read {}", directory.join(FLAG_NAME).display()))?,
        };
        let flagged_incarnation = flag.strip_prefix(&flag_prefix).and_then(|incarnation| incarnation.parse().ok());
        Ok(Self { directory, flag_prefix, state: Mutex::new(State { flagged_incarnation, ..State::default() }) })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    pub fn observe_capture(&self, capture: &ArchiveCapture) {
        let mut state = self.lock_state();
        state.incarnation = Some(capture.incarnation);
        if let Some(ceiling) = capture.inherited_ceiling {
            state.inherited_ceiling = Some((capture.incarnation, ceiling));
        }
    }

    /// It must precede the first upload, and does nothing afterwards.
    pub async fn read_last_upload(&self, store: &dyn ObjectStore, node: NodeId, next_series: u64) -> Result<()> {
        if self.lock_state().archived_fence.is_some() {
            return Ok(());
        }
        let mut fence = Timestamp(0);
        if let Some(number) = next_series.checked_sub(1)
            && let Some(series) = Series::find(store, node, number).await?
            && let Some(index) = read_index(store, series.last).await.transpose()
        {
            match index.flatten() {
                Ok(index) => fence = index.header.fence,
                // Damage, or credentials without the right to read, must not block all uploads.
                Err(error) => tracing::warn!("cannot compare the disk with its last upload: {error:#}"),
            }
        }
        self.lock_state().archived_fence = Some(fence);
        Ok(())
    }

    /// Stores the result durably, because the next start inherits a higher ceiling.
    pub fn detect_rollback(&self) -> Result<()> {
        let State { archived_fence, inherited_ceiling, flagged_incarnation, .. } = *self.lock_state();
        if let Some((incarnation, ceiling)) = inherited_ceiling
            && archived_fence > Some(ceiling)
            && flagged_incarnation != Some(incarnation)
        {
            let path = self.directory.join(FLAG_NAME);
            fs::write(&path, format!("{}{incarnation}", self.flag_prefix))
                .and_then(|()| fs::File::open(&path)?.sync_all())
                .with_context(|| format!("cannot write {}", path.display()))?;
            sync_directory(&self.directory)?;
            self.lock_state().flagged_incarnation = Some(incarnation);
            tracing::warn!(
                "the archive has later uploads of this node than its disk knows, as after a return to old data directories; \
                 set a new archive.location on every node, restart them, and run `vatline archive init`"
            );
        }
        Ok(())
    }

    /// Returns true if the archive can have other entries than this disk at the same indexes of the same history.
    pub fn is_disk_rolled_back(&self) -> bool {
        let state = self.lock_state();
        state.flagged_incarnation.is_some_and(|flagged| state.incarnation.is_none_or(|current| current == flagged))
    }
}
