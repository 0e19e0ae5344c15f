//! Chooses the node's turn archive: its own `[archive]` section, or else that of another member.
//!
//! A timeline can move to any nodes, so a node that did not archive in a cluster that does would leave gaps. When no
//! member has a section any more, the node still archives what it has committed so far, also across restarts.

use std::{
    fs,
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    thread::JoinHandle,
    time::Duration,
};

use anyhow::Context;
use vatline_backup::archive::{Archiver, Options};
use vatline_model::{NodeId, Now};
use vatline_node::{ArchiveCursor, Node};

use crate::{
    config::{ArchiveConfig, Config},
    files::{read_text_file, replace_json_file},
};

const CAPTURE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long before a capture its fence is logged. Without that, an upload would prove only the time of the previous one.
const PREPARATION_LEAD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Configured,
    /// No member has a section. The log can have turns from before, so one more checkpoint is spooled.
    AwaitingCheckpoint,
    /// The archiver runs until the spool is empty.
    Flushing,
}

struct RunningArchive {
    config: ArchiveConfig,
    archiver: Archiver,
    /// `None` while the archiver is being replaced.
    thread: Option<JoinHandle<()>>,
    phase: Phase,
}

#[derive(Default)]
struct State {
    running: Option<RunningArchive>,
    is_stopped: bool,
}

pub struct NodeArchive {
    node: NodeId,
    cluster_id: String,
    data_directory: PathBuf,
    /// Holds the last [`ArchiveConfig`] until all its turns are uploaded.
    config_path: PathBuf,
    has_own_config: bool,
    state: Mutex<State>,
}

impl NodeArchive {
    pub fn start(config: &Config) -> anyhow::Result<Self> {
        let archive = Self {
            node: config.node_id,
            cluster_id: config.cluster_id.clone(),
            data_directory: config.data_directory.clone(),
            config_path: config.data_directory.join(format!("archive-{}.json", config.cluster_id)),
            has_own_config: config.archive.is_some(),
            state: Mutex::default(),
        };
        if let Some(config) = &config.archive {
            config.location.check_settings().context("cannot use the archive")?;
            archive.start_archiver(config.clone(), Phase::Configured)?;
        } else if archive.config_path.try_exists()? {
            let last_config = serde_json::from_str(&read_text_file(&archive.config_path)?)
                .with_context(|| format!("invalid {}", archive.config_path.display()))?;
            archive.start_archiver(last_config, Phase::AwaitingCheckpoint)?;
        }
        Ok(archive)
    }

    /// Returns `None` if no member has an archive and the spool is empty.
    pub fn get_archiver(&self) -> Option<Archiver> {
        let state = self.lock_state();
        let RunningArchive { archiver, phase, .. } = state.running.as_ref()?;
        (*phase == Phase::Configured || archiver.get_report().spooled_bytes > 0).then(|| archiver.clone())
    }

    pub fn get_config(&self) -> Option<ArchiveConfig> {
        let state = self.lock_state();
        state
            .running
            .as_ref()
            .filter(|running| running.phase == Phase::Configured)
            .map(|running| running.config.clone())
    }

    /// Makes the captures before a checkpoint durable. It can wait for space; if it returns false, the node is stopping.
    pub fn prepare_checkpoint(&self, has_runs: bool) -> anyhow::Result<bool> {
        let running = self.lock_state().running.as_ref().map(|running| (running.archiver.clone(), running.phase));
        let Some((archiver, phase)) = running else { return Ok(true) };
        archiver.spool_captures()?;
        match phase {
            Phase::Configured => return Ok(archiver.wait_for_space()),
            Phase::AwaitingCheckpoint if has_runs => {
                archiver.request_upload();
                self.lock_state().running.iter_mut().for_each(|running| running.phase = Phase::Flushing);
            }
            Phase::Flushing if archiver.get_report().spooled_bytes == 0 => {
                self.join_archiver();
                self.lock_state().running = None;
                fs::remove_file(&self.config_path)?;
            }
            Phase::AwaitingCheckpoint | Phase::Flushing => {}
        }
        Ok(true)
    }

    /// Uses another member's `config` unless this node has its own. Only the thread that spools may call it.
    pub fn adopt_config(&self, config: Option<ArchiveConfig>) -> anyhow::Result<()> {
        let previous_config = self.get_config();
        if self.has_own_config || config == previous_config {
            return Ok(());
        }
        let phase = if config.is_some() { Phase::Configured } else { Phase::AwaitingCheckpoint };
        let config = config.or(previous_config).expect("the configurations differ");
        if phase == Phase::Configured {
            tracing::info!(location = %config.location, "this node has no [archive] section, and follows that of the other nodes");
        } else {
            tracing::warn!(location = %config.location, "the archive ends, because no member has an [archive] section");
        }
        self.join_archiver();
        self.start_archiver(config, phase)
    }

    /// Interrupts uploads and waits for space, also those of an archiver that is adopted later. Spooling continues.
    pub fn stop_uploads(&self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        state.running.iter().for_each(|running| running.archiver.stop());
    }

    /// Ends the archiver. Its spool remains.
    pub fn join_archiver(&self) {
        let take_thread = |running: &mut RunningArchive| {
            running.archiver.stop();
            running.thread.take()
        };
        let Some(thread) = self.lock_state().running.as_mut().and_then(take_thread) else { return };
        thread.join().expect("the archive thread panicked");
    }

    fn start_archiver(&self, config: ArchiveConfig, phase: Phase) -> anyhow::Result<()> {
        replace_json_file(&self.config_path, &config)?;
        let options = Options {
            node: self.node,
            cluster_id: self.cluster_id.clone(),
            // A restored cluster has a new id, so its turns never mix with those of the original.
            location: config.location.join(&self.cluster_id),
            upload_interval: config.upload_interval,
            // An archive that has ended must not stop checkpoints.
            max_spool_bytes: if phase == Phase::Configured { config.max_spool_bytes } else { u64::MAX },
            overflow_policy: config.when_full,
        };
        // The lock keeps further captures from the previous archiver.
        let mut state = self.lock_state();
        state.running.iter().try_for_each(|previous| previous.archiver.spool_captures())?;
        let (archiver, thread) = Archiver::start(&self.data_directory, options).context("cannot use the archive")?;
        if state.is_stopped {
            archiver.stop();
        }
        state.running = Some(RunningArchive { config, archiver, thread: Some(thread), phase });
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

/// Takes the captures on the protocol thread.
#[derive(Default)]
pub struct CaptureSchedule {
    cursor: ArchiveCursor,
    /// Of the last periodic capture. One for a checkpoint is not prepared, so it replaces none.
    last_capture_time: Duration,
    next_check_time: Duration,
    is_prepared: bool,
}

impl CaptureSchedule {
    /// Captures if the interval has passed, or if a checkpoint follows.
    #[inline]
    pub fn poll_capture(&mut self, now: Now, node: &mut Node, archive: &NodeArchive, precedes_checkpoint: bool) {
        if now.monotonic < self.next_check_time && !precedes_checkpoint {
            return;
        }
        self.next_check_time = now.monotonic + CAPTURE_CHECK_INTERVAL;
        let state = archive.lock_state();
        let configured = state.running.as_ref().filter(|running| running.phase == Phase::Configured);
        node.set_upload_progress(configured.map(|running| running.archiver.get_upload_progress()).unwrap_or_default());
        let Some(RunningArchive { archiver, phase, .. }) = &state.running else { return };
        let due_time = archiver.get_capture_interval().map(|interval| self.last_capture_time + interval);
        let is_due_within =
            |lead| *phase == Phase::Configured && due_time.is_some_and(|time| now.monotonic + lead >= time);
        let is_due = is_due_within(Duration::ZERO);
        if is_due {
            (self.last_capture_time, self.is_prepared) = (now.monotonic, false);
        } else if !self.is_prepared && is_due_within(PREPARATION_LEAD) {
            self.is_prepared = true;
            node.prepare_capture(now);
        }
        if is_due || (precedes_checkpoint && *phase != Phase::Flushing) {
            archiver.queue_capture(|is_full| node.capture_archive(now, &mut self.cursor, is_full));
        }
    }
}
