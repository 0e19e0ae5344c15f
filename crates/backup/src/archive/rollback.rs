//! Detects that the node has returned to old data although its disk is trusted, as when all nodes return together.
//!
//! Each upload has a fence that is durable on the disk, so a higher one of that disk in the archive proves that it has lost writes.
//! No accepted rollback then tells the two histories apart, and the node must compare its runs with the archived ones.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use anyhow::{Context, Result};
use object_store::ObjectStore;
use vatline_model::{NodeId, TimelineId, Timestamp, admin::rollback::HistoryId};
use vatline_replication::{ArchiveCapture, ReplicaReport, ReplicaRole};
use vatline_storage::sync_directory;

use super::{
    NOT_POISONED, SPOOL_DIRECTORY,
    format::Index,
    series::{Series, list_node_series, read_index},
};
use crate::Location;

/// It has the location of the archive and the incarnation of the disk, and is void if either has changed.
const FLAG_NAME: &str = "rolled-back";
/// A report under this key has no voters, and as its `term` the incarnation of the disk. Release 0.4.0 writes none, and
/// ignores it like any report of an unknown timeline.
pub const INCARNATION_KEY: TimelineId = TimelineId(ReplicaReport::COVERAGE_KEY.0 - 1);

pub struct RollbackDetector {
    directory: PathBuf,
    flag_prefix: String,
    state: Mutex<State>,
}

/// The disk as it was at the start.
#[derive(Clone, Copy)]
struct InheritedDisk {
    incarnation: u64,
    history: HistoryId,
    ceiling: Timestamp,
}

impl InheritedDisk {
    /// Returns `None` if the object of `index` proves nothing about this disk.
    fn has_lost_writes(&self, Index { header, reports, .. }: &Index) -> Option<bool> {
        let uploader = reports.iter().rfind(|(key, _)| *key == INCARNATION_KEY).and_then(|(_, report)| report.as_ref());
        let is_other_disk = uploader.is_some_and(|report| report.term != self.incarnation);
        // An accepted copy of this disk has another incarnation. An empty disk may not know the cluster's history.
        let is_other_history = ![HistoryId::default(), self.history].contains(&header.history);
        if header.fence <= self.ceiling {
            (header.fence > Timestamp(0)).then_some(false)
        } else {
            (!is_other_disk || is_other_history).then_some(true)
        }
    }

    /// Searches the series below `series_count`, from the last.
    async fn compare_with_uploads(&self, store: &dyn ObjectStore, node: NodeId, series_count: u64) -> Result<bool> {
        for number in list_node_series(store, node).await?.into_iter().rev().filter(|&number| number < series_count) {
            let Some(series) = Series::find(store, node, number).await? else { continue };
            let Some(index) = read_index(store, series.last).await.transpose() else { continue };
            match index.flatten().map(|index| self.has_lost_writes(&index)) {
                Ok(Some(has_lost_writes)) => return Ok(has_lost_writes),
                Ok(None) => {}
                // Damage, or credentials without the right to read, must not block all uploads.
                Err(error) => {
                    tracing::warn!("cannot compare the disk with its last upload: {error:#}");
                    break;
                }
            }
        }
        Ok(false)
    }
}

#[derive(Default)]
struct State {
    /// The number of the first series since the start.
    first_series: Option<u64>,
    /// `None` after the comparison with the archive.
    inherited_disk: Option<InheritedDisk>,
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

    /// Also adds the report of [`INCARNATION_KEY`] to `capture`.
    pub fn register_capture(&self, capture: &mut ArchiveCapture) {
        let (incarnation, history, mut state) = (capture.incarnation, capture.header.history, self.lock_state());
        state.incarnation = Some(incarnation);
        if let Some(ceiling) = capture.inherited_ceiling {
            state.inherited_disk = Some(InheritedDisk { incarnation, history, ceiling });
        }
        let report = ReplicaReport { term: incarnation, role: ReplicaRole::Follower, voters: Default::default() };
        capture.reports.push((INCARNATION_KEY, Some(report)));
    }

    /// It must precede each upload of `series`. Stores the result durably, because the next start inherits a higher ceiling.
    pub async fn detect_rollback(&self, store: &dyn ObjectStore, node: NodeId, series: u64) -> Result<()> {
        let first_series = *self.lock_state().first_series.get_or_insert(series);
        let State { inherited_disk, flagged_incarnation, .. } = *self.lock_state();
        let Some(disk @ InheritedDisk { incarnation, .. }) = inherited_disk else { return Ok(()) };
        if flagged_incarnation != Some(incarnation) && disk.compare_with_uploads(store, node, first_series).await? {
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
        self.lock_state().inherited_disk = None;
        Ok(())
    }

    /// Returns true if the archive can have other entries than this disk at the same indexes of the same history.
    pub fn is_disk_rolled_back(&self) -> bool {
        let state = self.lock_state();
        state.flagged_incarnation.is_some_and(|flagged| state.incarnation.is_none_or(|current| current == flagged))
    }
}
