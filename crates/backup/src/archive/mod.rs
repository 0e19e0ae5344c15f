//! Every committed entry of every timeline, kept after the nodes have dropped it.
//!
//! 1. Each second, and before each checkpoint, a node captures the new entries and the reports of its replicas, and syncs them
//!    to a local file (`spool`). The runs of followers usually stay in memory instead (`followers`).
//! 2. A thread uploads the reports and the runs of its leaders as one object (`upload`). It drops the other runs when its peers
//!    have uploaded them (`peers`). So commits do not wait for the archive until the spool is full.
//! 3. [`Recovery`] finds the clock up to which the archive is complete (`progress`), and replays it on a backup (`replay`).
//! 4. [`TurnReader`] and [`ArchiveLookup`] read one timeline (`search`).
//!
//! # Invariants
//! - Until its upload an entry is in the log or the spool of each replica.
//! - A spool file is deleted only when the archive has all of its runs. Objects are never changed, and may overlap.

mod followers;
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
use followers::FollowerRuns;
pub use format::{BLOCK_HEADER_BYTES, append_block, decompress_payload, get_block_bytes, split_block};
use identity::ArchiveIdentity;
pub use identity::generate_archive_id;
pub use lookup::{ArchiveLookup, ArchivedRuns};
pub use prune::prune_archive;
pub use reader::TurnReader;
pub use recovery::{Recovery, RecoveryTarget};
use rollback::RollbackDetector;
use serde::{Deserialize, Serialize};
use spool::Spool;
pub use spool::claim_unlabeled_files;
use tokio::sync::Notify;
use vatline_model::{
    NodeId, Timestamp,
    admin::{
        backup::ArchiveReport,
        record::{ArchiveIdState, ArchiveIdStep},
    },
};
use vatline_replication::{ArchiveCapture, CaptureHeader};

use crate::Location;

const UPLOAD_NICENESS: i32 = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A leader's upload and its discovery each take up to one interval, and together this much longer.
const FOLLOWER_MARGIN: Duration = Duration::from_secs(1);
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

impl Options {
    /// Returns how long a follower's run waits for another node's upload.
    fn get_follower_timeout(&self) -> Duration {
        self.upload_interval * 2 + FOLLOWER_MARGIN
    }
}

struct Shared {
    options: Options,
    spool: Spool,
    /// Held while a capture moves from the queue to the spool.
    write_lock: Mutex<()>,
    /// Apart from `state`, so that the protocol thread never waits for it.
    follower_runs: Mutex<FollowerRuns>,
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
    /// The captures that are not in the spool yet.
    queue: VecDeque<ArchiveCapture>,
    needs_full_capture: bool,
    is_flush_requested: bool,
    uploaded_header: CaptureHeader,
    restorable_time: Timestamp,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    fn lock_follower_runs(&self) -> MutexGuard<'_, FollowerRuns> {
        self.follower_runs.lock().expect(NOT_POISONED)
    }

    /// Returns the next capture to spool, and whether it has runs whose upload is overdue.
    fn take_capture(&self, precedes_checkpoint: bool) -> Option<(ArchiveCapture, bool)> {
        let mut follower_runs = self.lock_follower_runs();
        let next_history = self.lock_state().queue.front().map(|capture| capture.header.history);
        if next_history.map_or(precedes_checkpoint, |history| history != follower_runs.get_history())
            && let Some(capture) = follower_runs.take_all_runs()
        {
            return Some((capture, false));
        }
        let mut capture = next_history.and_then(|_| self.lock_state().queue.pop_front())?;
        let is_overdue = follower_runs.exchange_runs(&mut capture, Instant::now(), self.options.get_follower_timeout());
        Some((capture, is_overdue))
    }

    fn spool_captures(&self, precedes_checkpoint: bool) -> Result<()> {
        let _guard = self.write_lock.lock().expect(NOT_POISONED);
        let Options { max_spool_bytes, overflow_policy, .. } = self.options;
        while let Some((mut capture, is_overdue)) = self.take_capture(precedes_checkpoint) {
            let mut state = self.lock_state();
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
            self.lock_state().is_flush_requested |= is_overdue;
            self.upload_request.notify_one();
        }
        Ok(())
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

    fn report_success(&self) {
        if mem::take(&mut self.lock_state().report.is_failing) {
            tracing::info!("uploads to the archive have resumed");
        }
    }

    async fn run_spooling(self: &Arc<Self>) -> ! {
        loop {
            self.spool_request.notified().await;
            let shared = self.clone();
            // The next checkpoint repeats a failed write, and stops the node if that fails too.
            let _ = tokio::task::spawn_blocking(move || shared.spool_captures(false)).await;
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
            if let Err(error) = upload_series.await
                && !mem::replace(&mut self.lock_state().report.is_failing, true)
            {
                tracing::warn!(%location, "cannot upload to the archive; the turns stay in the spool: {error:#}");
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
            queue: VecDeque::new(),
            needs_full_capture: false,
            is_flush_requested: false,
            uploaded_header: CaptureHeader::default(),
            restorable_time: convert_to_timestamp(start_time),
        };
        let shared = Arc::new(Shared {
            identity: ArchiveIdentity::new(data_directory, &options.location),
            rollback_detector: RollbackDetector::open(data_directory, &options.location)?,
            options,
            spool,
            write_lock: Mutex::new(()),
            follower_runs: Mutex::default(),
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
            _ if state.report.is_failing || !state.queue.is_empty() => None,
            true => Some(Duration::ZERO),
            false => Some(self.shared.options.upload_interval),
        }
    }

    /// Queues the result of `capture`, whose argument says whether it must have full reports. It does not block.
    pub fn queue_capture(&self, capture: impl FnOnce(bool) -> ArchiveCapture) {
        let is_full = mem::take(&mut self.shared.lock_state().needs_full_capture);
        let capture = capture(is_full);
        self.shared.rollback_detector.observe_capture(&capture);
        self.shared.lock_state().queue.push_back(capture);
        self.shared.spool_request.notify_one();
    }

    /// Makes the captured runs durable unless the archive has them, so that the log can drop their entries.
    pub fn spool_captures(&self) -> Result<()> {
        self.shared.spool_captures(true)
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
