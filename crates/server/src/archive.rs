//! Chooses the node's turn archive: its own `[archive]` section, or else that of another member.
//!
//! A timeline can move to any nodes, so a node that did not archive in a cluster that does would leave gaps. When no
//! member has a section any more, the node still archives what it has committed so far, also across restarts.

use std::{
    fs,
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    thread::JoinHandle,
};

use anyhow::Context;
use vatline_backup::archive::{Archiver, Options};
use vatline_model::TimelineId;
use vatline_node::HistoryRun;

use crate::{
    config::{ArchiveConfig, Config},
    files::{read_text_file, replace_json_file},
};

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

    /// Passes the `runs` of a checkpoint to [`Archiver::spool_runs`], if they belong in an archive.
    pub fn spool_runs(&self, runs: impl Iterator<Item = (TimelineId, HistoryRun)>) -> anyhow::Result<bool> {
        let running = self.lock_state().running.as_ref().map(|running| (running.archiver.clone(), running.phase));
        let (Some((archiver, phase)), mut runs) = (running, runs.peekable()) else { return Ok(true) };
        match phase {
            Phase::Configured => return archiver.spool_runs(runs),
            Phase::AwaitingCheckpoint if runs.peek().is_some() => {
                if !archiver.spool_runs(runs)? {
                    return Ok(false);
                }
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
            cluster_id: self.cluster_id.clone(),
            // A restored cluster has a new id, so its turns never mix with those of the original.
            location: config.location.join(&self.cluster_id),
            upload_interval: config.upload_interval,
            // An archive that has ended must not stop checkpoints.
            max_spool_bytes: if phase == Phase::Configured { config.max_spool_bytes } else { u64::MAX },
            overflow_policy: config.when_full,
        };
        let (archiver, thread) = Archiver::start(&self.data_directory, options).context("cannot use the archive")?;
        let mut state = self.lock_state();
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
