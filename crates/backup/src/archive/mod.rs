//! Every committed entry of every timeline, kept after the nodes have dropped it.
//!
//! 1. Each second, and before each checkpoint, a node captures the new entries and the reports of its replicas, and syncs them
//!    to a local file (`spool`).
//! 2. A thread uploads the reports and the runs of its leaders as one object (`upload`). It drops the other runs when its peers
//!    have uploaded them (`peers`). So commits do not wait for the archive until the spool is full.
//! 3. [`Recovery`] finds the clock up to which the archive is complete (`progress`), and replays it on a backup (`replay`)
//!    up to the cut that the operator names (`target`, `clock_readings`).
//! 4. [`TurnReader`] and [`ArchiveLookup`] read one timeline (`search`).
//!
//! # Invariants
//! - Every replica spools, so until its upload an entry has as many copies as it had in the logs.
//! - A spool file is deleted only when the archive has all of its runs. Objects are never changed, and may overlap.

mod authors;
mod clock_readings;
mod format;
mod identity;
mod legacy;
mod lookup;
mod peers;
mod progress;
mod prune;
mod reader;
mod recovery;
mod replay;
mod rollback;
mod search;
mod series;
mod spool;
mod target;
#[cfg(test)]
mod tests;
mod upload;

use std::{
    cell::RefCell,
    collections::VecDeque,
    mem,
    path::Path,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
pub use clock_readings::{CutSource, DatedCut, list_cuts};
pub use format::{BLOCK_HEADER_BYTES, append_block, decompress_payload, get_block_bytes, split_block};
use identity::ArchiveIdentity;
pub use identity::generate_archive_id;
pub use lookup::{ArchiveLookup, ArchivedRuns};
pub use prune::prune_archive;
pub use reader::TurnReader;
pub use recovery::Recovery;
use rollback::RollbackDetector;
use serde::{Deserialize, Serialize};
use spool::Spool;
pub use spool::claim_unlabeled_files;
pub use target::{RecordedTransaction, RecoveryTarget};
use tokio::sync::Notify;
use vatline_model::{
    NodeId, Timestamp, UploadProgress,
    admin::{
        backup::ArchiveReport,
        record::{ArchiveIdState, ArchiveIdStep},
    },
};
use vatline_replication::{ArchiveCapture, CaptureHeader};

use crate::Location;

const UPLOAD_NICENESS: i32 = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);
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
    pub node: NodeId,
    /// The archive of this cluster alone.
    pub location: Location,
    pub upload_interval: Duration,
    pub max_spool_bytes: u64,
    pub overflow_policy: OverflowPolicy,
}

struct Shared {
    options: Options,
    spool: Spool,
    /// Held while a capture moves from the queue to the spool.
    write_lock: Mutex<()>,
    spool_request: Notify,
    identity: ArchiveIdentity,
    rollback_detector: RollbackDetector,
    state: Mutex<State>,
    /// Notified when the spool has shrunk, or the archiver stops.
    spool_change: Condvar,
    upload_request: Notify,
    stop_request: Notify,
}

struct State {
    report: ArchiveReport,
    is_stopped: bool,
    /// No upload has succeeded since the last failure. `report.is_failing` lasts until the files of that time are gone.
    is_retrying: bool,
    /// Uploads have failed again after a success within `report.is_failing`, so a further success is no progress.
    has_failed_again: bool,
    /// The captures that are not in the spool yet.
    queue: VecDeque<ArchiveCapture>,
    needs_full_capture: bool,
    is_flush_requested: bool,
    uploaded_header: CaptureHeader,
    restorable_time: Timestamp,
    last_upload_at: Option<Instant>,
    /// The first capture or failure since the uploads last made progress.
    stalled_since: Option<Instant>,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    fn spool_captures(&self) -> Result<()> {
        let _guard = self.write_lock.lock().expect(NOT_POISONED);
        let Options { max_spool_bytes, overflow_policy, .. } = self.options;
        loop {
            let mut state = self.lock_state();
            let Some(mut capture) = state.queue.pop_front() else { return Ok(()) };
            if state.report.spooled_bytes >= max_spool_bytes
                && overflow_policy == OverflowPolicy::DiscardTurns
                && !capture.runs.is_empty()
            {
                let turn_count = capture.runs.drain(..).map(|(_, run)| run.count_turns()).sum::<u64>();
                state.report.discarded_turns_total += turn_count;
                tracing::error!(turn_count, max_spool_bytes, "the archive's spool is full; discarding turns");
            }
            drop(state);
            if let Err(error) = self.write_capture(&capture) {
                self.lock_state().queue.push_front(capture);
                return Err(error.context("cannot spool turns for the archive"));
            }
            self.upload_request.notify_one();
        }
    }

    fn write_capture(&self, capture: &ArchiveCapture) -> Result<()> {
        let file = self.spool.write_file(capture)?;
        // The file is counted before the upload can see it and subtract it.
        let byte_count = file.byte_count;
        self.lock_state().report.spooled_bytes += byte_count;
        file.publish()
    }

    /// Returns true if the runs of followers must not wait for their leaders.
    fn take_flush_request(&self) -> bool {
        let mut state = self.lock_state();
        mem::take(&mut state.is_flush_requested) || state.report.spooled_bytes >= self.options.max_spool_bytes / 2
    }

    fn report_success(&self, has_inherited_files: bool) {
        let mut state = self.lock_state();
        state.is_retrying = false;
        if !has_inherited_files && mem::take(&mut state.report.is_failing) {
            tracing::info!("uploads to the archive have resumed");
        }
        state.has_failed_again &= state.report.is_failing;
        if !state.has_failed_again {
            state.stalled_since = None;
        }
    }

    async fn run_spooling(self: &Arc<Self>) -> ! {
        loop {
            self.spool_request.notified().await;
            let shared = self.clone();
            // The next checkpoint repeats a failed write, and stops the node if that fails too.
            let _ = tokio::task::spawn_blocking(move || shared.spool_captures()).await;
        }
    }

    async fn run_uploads(&self) -> ! {
        let Options { location, node, .. } = &self.options;
        loop {
            let upload_series = async {
                let (store, progress) = (location.open_store()?, RefCell::new(progress::Progress::for_node(*node)));
                let uploader = upload::Uploader::start(self, &store, &progress).await?;
                tokio::select! {
                    result = uploader.run() => result,
                    never = peers::follow_peers(self, &*store, &progress) => never,
                }
            };
            if let Err(error) = upload_series.await {
                let mut state = self.lock_state();
                state.has_failed_again |= state.report.is_failing && !state.is_retrying;
                state.is_retrying = true;
                state.stalled_since.get_or_insert_with(Instant::now);
                if !mem::replace(&mut state.report.is_failing, true) {
                    tracing::warn!(%location, "cannot upload to the archive; the turns stay in the spool: {error:#}");
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn convert_to_timestamp(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64)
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
        let oldest_file = spool.list_files()?.into_iter().next();
        let start_time = oldest_file.map_or(Ok(SystemTime::now()), |(path, _)| path.metadata()?.modified())?;
        let state = State {
            report,
            is_stopped: false,
            has_failed_again: false,
            is_retrying: false,
            queue: VecDeque::new(),
            needs_full_capture: false,
            is_flush_requested: false,
            uploaded_header: CaptureHeader::default(),
            restorable_time: convert_to_timestamp(start_time),
            last_upload_at: None,
            stalled_since: Some(Instant::now()),
        };
        let shared = Arc::new(Shared {
            identity: ArchiveIdentity::new(data_directory, &options.location),
            rollback_detector: RollbackDetector::open(data_directory, &options.location)?,
            options,
            spool,
            write_lock: Mutex::new(()),
            spool_request: Notify::new(),
            state: Mutex::new(state),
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
                    never = thread_shared.run_spooling() => never,
                    never = thread_shared.run_uploads() => never,
                    () = thread_shared.stop_request.notified() => {}
                }
            });
            // A write to an unresponsive file system must not keep the node from stopping.
            runtime.shutdown_background();
        })?;
        Ok((Self { shared }, thread))
    }

    /// Returns `None` if the node need not capture at `upload_interval`, because nothing would be uploaded.
    pub fn get_capture_interval(&self) -> Option<Duration> {
        let state = self.shared.lock_state();
        match state.needs_full_capture {
            _ if state.is_retrying || !state.queue.is_empty() => None,
            true => Some(Duration::ZERO),
            false => Some(self.shared.options.upload_interval),
        }
    }

    /// Queues the result of `capture`, whose argument says whether it must have full reports. It does not block.
    pub fn queue_capture(&self, capture: impl FnOnce(bool) -> ArchiveCapture) {
        let is_full = mem::take(&mut self.shared.lock_state().needs_full_capture);
        let mut capture = capture(is_full);
        self.shared.rollback_detector.register_capture(&mut capture);
        let mut state = self.shared.lock_state();
        state.queue.push_back(capture);
        state.stalled_since.get_or_insert_with(Instant::now);
        self.shared.spool_request.notify_one();
    }

    /// Makes the queued captures durable, so that the log can drop their entries.
    pub fn spool_captures(&self) -> Result<()> {
        self.shared.spool_captures()
    }

    /// Blocks while the spool is full and must refuse writes. Returns false if the archiver was stopped meanwhile.
    pub fn wait_for_space(&self) -> bool {
        let Options { max_spool_bytes, overflow_policy, .. } = self.shared.options;
        let is_full = |state: &State| {
            state.report.spooled_bytes >= max_spool_bytes && overflow_policy == OverflowPolicy::RefuseWrites
        };
        let state = self.shared.lock_state();
        if is_full(&state) {
            tracing::error!(
                max_spool_bytes,
                "the archive's spool is full; checkpoints wait, and writes will be refused"
            );
        }
        !is_full(
            &self
                .shared
                .spool_change
                .wait_while(state, |state| is_full(state) && !state.is_stopped)
                .expect(NOT_POISONED),
        )
    }

    /// Blocks for the location.
    pub fn run_id_step(&self, step: ArchiveIdStep) -> Result<ArchiveIdState> {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(self.shared.identity.run_step(step))
    }

    /// Uploads the whole spool, without waiting for the leaders of its runs.
    pub fn request_upload(&self) {
        self.shared.lock_state().is_flush_requested = true;
        self.shared.upload_request.notify_one();
    }

    pub fn get_upload_progress(&self) -> UploadProgress {
        let state = self.shared.lock_state();
        UploadProgress {
            upload_age: state.last_upload_at.filter(|_| !state.report.is_failing).map(|time| time.elapsed()),
            stall_time: state.stalled_since.map(|time| time.elapsed()),
        }
    }

    pub fn get_report(&self) -> ArchiveReport {
        let state = self.shared.lock_state();
        let age =
            Duration::from_nanos(convert_to_timestamp(SystemTime::now()).0.saturating_sub(state.restorable_time.0));
        ArchiveReport { restorable_point_age_seconds: age.as_secs_f64(), ..state.report.clone() }
    }

    /// Interrupts any upload. The spool remains for the next start.
    pub fn stop(&self) {
        self.shared.lock_state().is_stopped = true;
        self.shared.spool_change.notify_all();
        self.shared.stop_request.notify_one();
    }
}
