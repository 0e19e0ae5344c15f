//! Chooses the node's turn archive: its own `[archive]` section, or else that of another member.
//!
//! A timeline can move to any nodes, so a node that did not archive in a cluster that does would leave gaps.

use std::{
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    thread::JoinHandle,
};

use anyhow::Context;
use vatline_backup::archive::{Archiver, Options};

use crate::config::{ArchiveConfig, Config};

struct RunningArchive {
    config: ArchiveConfig,
    archiver: Archiver,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct State {
    running: Option<RunningArchive>,
    is_stopped: bool,
}

pub struct NodeArchive {
    cluster_id: String,
    data_directory: PathBuf,
    has_own_config: bool,
    state: Mutex<State>,
}

impl NodeArchive {
    pub fn start(config: &Config) -> anyhow::Result<Self> {
        let archive = Self {
            cluster_id: config.cluster_id.clone(),
            data_directory: config.data_directory.clone(),
            has_own_config: config.archive.is_some(),
            state: Mutex::default(),
        };
        if let Some(config) = &config.archive {
            config.location.check_settings().context("cannot use the archive")?;
            archive.start_archiver(config.clone())?;
        }
        Ok(archive)
    }

    pub fn get_archiver(&self) -> Option<Archiver> {
        self.lock_state().running.as_ref().map(|running| running.archiver.clone())
    }

    pub fn get_config(&self) -> Option<ArchiveConfig> {
        self.lock_state().running.as_ref().map(|running| running.config.clone())
    }

    /// Uses another member's `config` unless this node has its own. Only the thread that spools may call it.
    pub fn adopt_config(&self, config: Option<ArchiveConfig>) -> anyhow::Result<()> {
        if self.has_own_config || config == self.get_config() {
            return Ok(());
        }
        let location = config.as_ref().map(|config| config.location.to_string());
        tracing::info!(?location, "this node has no [archive] section, and follows that of the other nodes");
        self.join_archiver();
        config.map_or(Ok(()), |config| self.start_archiver(config))
    }

    /// Interrupts uploads and waits for space, also those of an archiver that is adopted later. Spooling continues.
    pub fn stop_uploads(&self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        state.running.iter().for_each(|running| running.archiver.stop());
    }

    /// Ends the archiver. Its spool remains.
    pub fn join_archiver(&self) {
        let Some(RunningArchive { archiver, thread, .. }) = self.lock_state().running.take() else { return };
        archiver.stop();
        thread.join().expect("the archive thread panicked");
    }

    fn start_archiver(&self, config: ArchiveConfig) -> anyhow::Result<()> {
        let options = Options {
            // A restored cluster has a new id, so its turns never mix with those of the original.
            location: config.location.join(&self.cluster_id),
            upload_interval: config.upload_interval,
            max_spool_bytes: config.max_spool_bytes,
            overflow_policy: config.when_full,
        };
        let (archiver, thread) = Archiver::start(&self.data_directory, options).context("cannot use the archive")?;
        let mut state = self.lock_state();
        if state.is_stopped {
            archiver.stop();
        }
        state.running = Some(RunningArchive { config, archiver, thread });
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
