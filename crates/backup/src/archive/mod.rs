//! Every committed entry of every vat, kept after the nodes have dropped it.
//!
//! 1. Before a checkpoint truncates the log, [`Archiver::spool_runs`] syncs its entries to a local file (`spool`).
//! 2. A thread regroups the spooled runs by timeline, uploads those that no other replica has, and deletes the files
//!    (`upload`). So commits do not wait for the archive until the spool is full.
//! 3. [`TurnReader`] reads one timeline, and recomputes its digest chain (`reader`).
//! 4. [`ArchiveLookup`] finds the runs that a page of the record needs (`lookup`).
//!
//! # Invariants
//! - Every replica spools, so until its upload an entry has as many copies as it had in the logs.
//! - A spool file is deleted only when the archive has all of its runs. Objects are never changed, and may overlap.

mod format;
mod identity;
mod lookup;
mod reader;
mod spool;
#[cfg(test)]
mod tests;
mod upload;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
pub use format::{BLOCK_HEADER_BYTES, append_block, decompress_payload, get_block_bytes, split_block};
use identity::ArchiveIdentity;
pub use identity::generate_archive_id;
pub use lookup::{ArchiveLookup, ArchivedRuns};
pub use reader::TurnReader;
use serde::{Deserialize, Serialize};
use spool::Spool;
pub use spool::claim_unlabeled_files;
use tokio::sync::Notify;
use vatline_model::{
    TimelineId,
    admin::{
        backup::ArchiveReport,
        record::{ArchiveIdState, ArchiveIdStep},
    },
};
use vatline_replication::HistoryRun;

use crate::Location;

const UPLOAD_NICENESS: i32 = 10;
const SPOOL_DIRECTORY: &str = "archive-spool";
const NOT_POISONED: &str = "no holder of the lock panics";

/// What a node does when its spool is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverflowPolicy {
    /// Checkpoints wait, so the node soon refuses writes with `overloaded`. No turn is lost.
    #[default]
    RefuseWrites,
    /// Commits go on, and the archive gets a gap unless another replica fills it.
    DiscardTurns,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub cluster_id: String,
    /// The archive of this cluster alone.
    pub location: Location,
    pub upload_interval: Duration,
    pub max_spool_bytes: u64,
    pub overflow_policy: OverflowPolicy,
}

struct Shared {
    options: Options,
    spool: Spool,
    identity: ArchiveIdentity,
    state: Mutex<State>,
    /// Notified when the spool has shrunk, or the archiver stops.
    spool_change: Condvar,
    upload_request: Notify,
    stop_request: Notify,
}

struct State {
    report: ArchiveReport,
    is_stopped: bool,
    /// Those whose spooled runs have matched the archive up to its end, since this archiver started.
    verified_timelines: BTreeSet<TimelineId>,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }
}

/// One node's writer of the archive. Clones share it.
#[derive(Clone)]
pub struct Archiver {
    shared: Arc<Shared>,
}

impl Archiver {
    /// Starts the upload thread, which runs until [`Self::stop`]. The archive need not be usable yet.
    pub fn start(data_directory: &Path, options: Options) -> Result<(Self, JoinHandle<()>)> {
        let (spool, spooled_bytes) = Spool::open(data_directory.join(SPOOL_DIRECTORY), &options.cluster_id)?;
        let (location, max_spool_bytes) = (options.location.to_string(), options.max_spool_bytes);
        let report = ArchiveReport { location, spooled_bytes, max_spool_bytes, ..ArchiveReport::default() };
        let shared = Arc::new(Shared {
            identity: ArchiveIdentity::new(data_directory, &options.location),
            options,
            spool,
            state: Mutex::new(State { report, is_stopped: false, verified_timelines: BTreeSet::new() }),
            spool_change: Condvar::new(),
            upload_request: Notify::new(),
            stop_request: Notify::new(),
        });
        let (runtime, thread_shared) =
            (tokio::runtime::Builder::new_current_thread().enable_all().build()?, shared.clone());
        let thread = thread::Builder::new().name("archive".into()).spawn(move || {
            vatline_storage::lower_thread_priority(UPLOAD_NICENESS);
            runtime.block_on(async {
                tokio::select! {
                    () = upload::run_uploads(&thread_shared) => {}
                    () = thread_shared.stop_request.notified() => {}
                }
            });
            // A write to an unresponsive file system must not keep the node from stopping.
            runtime.shutdown_background();
        })?;
        Ok((Self { shared }, thread))
    }

    /// Makes `runs` durable, so that the log can drop them. It can wait for space; if it returns false, the archiver
    /// was stopped meanwhile, and the log must keep them.
    pub fn spool_runs(&self, runs: impl Iterator<Item = (TimelineId, HistoryRun)>) -> Result<bool> {
        let runs: Vec<_> = runs.filter(|(timeline, _)| *timeline != TimelineId::DIRECTORY).collect();
        if runs.is_empty() {
            return Ok(true);
        }
        let Shared { options: Options { max_spool_bytes, overflow_policy, .. }, .. } = *self.shared;
        let is_full = |state: &State| state.report.spooled_bytes >= max_spool_bytes;
        let mut state = self.shared.lock_state();
        if is_full(&state) && overflow_policy == OverflowPolicy::DiscardTurns {
            let turn_count = runs.iter().map(|(_, run)| run.count_turns()).sum::<u64>();
            state.report.discarded_turns_total += turn_count;
            tracing::error!(turn_count, max_spool_bytes, "the archive's spool is full; discarding turns");
            return Ok(true);
        } else if is_full(&state) {
            tracing::error!(
                max_spool_bytes,
                "the archive's spool is full; checkpoints wait, and writes will be refused"
            );
            let is_waiting = |state: &mut State| is_full(state) && !state.is_stopped;
            if self.shared.spool_change.wait_while(state, is_waiting).expect(NOT_POISONED).is_stopped {
                return Ok(false);
            }
        } else {
            drop(state);
        }
        let file = self.shared.spool.write_file(&runs).context("cannot spool turns for the archive")?;
        // The file is counted before the upload thread can see it and subtract it.
        let mut state = self.shared.lock_state();
        state.report.spooled_bytes += file.byte_count;
        let is_upload_due = state.report.spooled_bytes >= max_spool_bytes / 4;
        drop(state);
        file.publish().context("cannot spool turns for the archive")?;
        if is_upload_due {
            self.request_upload();
        }
        Ok(true)
    }

    /// Blocks for the location.
    pub fn run_id_step(&self, step: ArchiveIdStep) -> Result<ArchiveIdState> {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(self.shared.identity.run_step(step))
    }

    /// Starts an upload without waiting for the interval.
    pub fn request_upload(&self) {
        self.shared.upload_request.notify_one();
    }

    pub fn get_report(&self) -> ArchiveReport {
        self.shared.lock_state().report.clone()
    }

    /// Interrupts any upload. The spool remains for the next start.
    pub fn stop(&self) {
        self.shared.lock_state().is_stopped = true;
        self.shared.spool_change.notify_all();
        self.shared.stop_request.notify_one();
    }
}
