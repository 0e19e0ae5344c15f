//! Opens a node's data directory.
//!
//! ```text
//! lock             locked by the running node
//! active/          created and moved aside by one rename, so the log and the store always belong together
//!   identity       the format version, the cluster and the node
//!   boot.json      with boot-<id>, detects a copy
//!   log/
//!   state/
//! unreplicated     exists while `active` has the only replica of a timeline
//! damaged-<n>/     a former `active`, kept until an operator deletes it
//! unknown-<n>/     files of other programs that were in the way of the state store
//! ```

mod boot;
mod identity;

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use boot::BootState;
use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use crate::{
    FileDisk, LogOptions, LogSequence, LogWriter, StateReader, StateStore, StorageError, files,
    log::{LogWitness, parse_segment_name, read_witness},
    open_log,
    state::{LsmStore, list_unknown_files},
};

const ACTIVE_NAME: &str = "active";
const DAMAGED_PREFIX: &str = "damaged-";
const UNKNOWN_PREFIX: &str = "unknown-";
const UNREPLICATED_NAME: &str = "unreplicated";
const LOG_NAME: &str = "log";
const STATE_NAME: &str = "state";

/// What the local checks found at startup. A sign that valid files may be old is reported at every start until
/// [`DataDirectory::clear_copy_flag`] is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskCondition {
    /// There is no log record and no metadata: this is a new node, or one that lost its disk.
    Fresh,
    /// The files are those that the previous run left. Peers may still know that they are old.
    Intact,
    /// The files were copied, moved to another file system or restored.
    Copied,
    /// The owner or the mode of the files changed after the last sync. A restore in place looks the same.
    AttributesChanged,
    /// The last write of the log was corrupt, and has been discarded.
    CorruptTail,
    /// The log lacks records that its witness has seen.
    RolledBack,
    /// The log or the store was damaged. Both have been moved aside and are now empty.
    Damaged,
}

#[derive(Clone, Debug)]
pub struct DataDirectoryOptions {
    pub cluster_id: String,
    pub node: NodeId,
    /// The capacity of the state store's block cache.
    pub cache_bytes: u64,
    /// Whether other nodes have the data too. If not, damaged files are refused, and stay in place.
    pub is_replicated: bool,
    /// Where the log's durable sequence is noted, outside the data directory and preferably on another device.
    pub witness_directory: Option<PathBuf>,
}

impl DataDirectoryOptions {
    pub fn new(cluster_id: impl Into<String>, node: NodeId) -> Self {
        Self {
            cluster_id: cluster_id.into(),
            node,
            cache_bytes: 32 << 20,
            is_replicated: true,
            witness_directory: None,
        }
    }
}

/// An open data directory. Move the fields to their threads; the directory stays locked while `store` exists.
pub struct DataDirectory {
    pub condition: DiskCondition,
    pub log: LogWriter,
    pub store: Arc<dyn StateStore>,
}

impl DataDirectory {
    /// Creates or opens the directory at `path`, and verifies the log. If the data is replicated, damaged files are
    /// moved aside, and the result is empty, with [`DiskCondition::Damaged`].
    pub fn open(path: &Path, options: &DataDirectoryOptions) -> Result<Self, StorageError> {
        let path = &std::path::absolute(path).map_err(StorageError::wrap_io("resolve", path))?;
        let lock = lock_directory(path)?;
        match Self::open_active(path, options, &lock) {
            Err(error @ StorageError::Damaged { .. })
                if options.is_replicated && !path.join(UNREPLICATED_NAME).exists() =>
            {
                let damaged_path = find_unused_path(path, DAMAGED_PREFIX);
                tracing::error!(%error, ?damaged_path, "moving damaged data aside to rejoin with an empty disk");
                files::rename_durably(&path.join(ACTIVE_NAME), &damaged_path)?;
                Ok(Self { condition: DiskCondition::Damaged, ..Self::open_active(path, options, &lock)? })
            }
            result => result,
        }
    }

    /// Ends the reports of [`DiskCondition::Copied`] for the open directory at `path`. Call it once replication has
    /// made the condition durable in its own records, or has resolved it.
    pub fn clear_copy_flag(path: &Path) -> Result<(), StorageError> {
        boot::clear_copy_flag(&path.join(ACTIVE_NAME))
    }

    /// Durably records whether the open directory at `path` has data that no other node has. That overrides
    /// [`DataDirectoryOptions::is_replicated`].
    pub fn set_unreplicated(path: &Path, is_unreplicated: bool) -> Result<(), StorageError> {
        let marker_path = path.join(UNREPLICATED_NAME);
        if marker_path.exists() == is_unreplicated {
            return Ok(());
        }
        let result = if is_unreplicated { fs::write(&marker_path, "") } else { fs::remove_file(&marker_path) };
        result.map_err(StorageError::wrap_io("create or remove", &marker_path))?;
        files::sync_directory(path)
    }

    /// Returns true if `path` has this node's data in a format that releases up to 0.2.0 refuse.
    pub fn has_labeled_format(path: &Path, options: &DataDirectoryOptions) -> bool {
        identity::has_labeled_version(&path.join(ACTIVE_NAME), options)
    }

    /// Returns true if the directory at `path` is this node's, and [`Self::open`] has yet to upgrade it from the
    /// format of releases up to 0.2.0.
    pub fn has_unlabeled_format(path: &Path, options: &DataDirectoryOptions) -> bool {
        identity::has_unlabeled_version(&path.join(ACTIVE_NAME), options)
    }

    /// Returns true if the directory at `path` has data that was moved aside as damaged.
    pub fn has_damaged_data(path: &Path) -> Result<bool, StorageError> {
        let entries = files::list_directory(path).map_err(StorageError::wrap_io("list", path))?;
        Ok(entries.iter().any(|(name, _)| name.starts_with(DAMAGED_PREFIX)))
    }

    fn open_active(path: &Path, options: &DataDirectoryOptions, lock: &File) -> Result<Self, StorageError> {
        let active_path = path.join(ACTIVE_NAME);
        if !fs::exists(&active_path).map_err(StorageError::wrap_io("look up", &active_path))? {
            create_active(&active_path, options)?;
        }
        files::sync_directory(path)?;
        identity::check_and_upgrade_identity(&active_path, options)?;
        let mut state = boot::read_boot_state(&active_path)?;

        move_unknown_files(path)?;
        let lock = lock.try_clone().map_err(StorageError::wrap_io("duplicate the lock of", path))?;
        let store = LsmStore::open(&active_path.join(STATE_NAME), options.cache_bytes, lock)?;
        let mut log = open_existing_log(&active_path.join(LOG_NAME), store.get_log_start()?)?;
        identity::bind_parts(&active_path, options, log.log_id())?;
        if log.had_corrupt_tail {
            tracing::error!(?path, "discarded a corrupt last write of the log, which may have been acknowledged");
        }
        let is_rolled_back = detect_rollback(path, options, &mut log, &mut state)?;
        // Replication reads all metadata first, and damage found here costs no further restart.
        let has_metadata = store.get_node_metadata()?.is_some() | !store.list_replica_metadata()?.is_empty();
        let condition = if !has_metadata && log.get_handle().get_durable_sequence() < LogSequence::FIRST {
            DiskCondition::Fresh
        } else if is_rolled_back {
            DiskCondition::RolledBack
        } else if state.is_copy && state.unexpected_change_time.is_some() {
            DiskCondition::AttributesChanged
        } else if state.is_copy {
            state.condition.unwrap_or(DiskCondition::Copied)
        } else if log.had_corrupt_tail {
            DiskCondition::CorruptTail
        } else {
            DiskCondition::Intact
        };
        let is_copy = !matches!(condition, DiskCondition::Fresh | DiskCondition::Intact);
        if is_copy {
            // No common tool syncs what it copies, and later commits depend on all of it.
            files::sync_tree(path)?;
            sync_parent(path)?;
        }
        let marker =
            boot::record_boot(&active_path, BootState { is_copy, condition: is_copy.then_some(condition), ..state })?;
        if let Some(witness) = &mut log.witness {
            witness.boot_marker = Some(marker);
        }
        Ok(Self { condition, log, store: Arc::new(store) })
    }
}

/// Attaches the witness to `log`, and returns true if it has seen records that `log` lacks. `state` gets a new branch
/// unless it is an original that the witness confirms. It is no copy for a change of the marker that the witness has seen.
fn detect_rollback(
    path: &Path,
    options: &DataDirectoryOptions,
    log: &mut LogWriter,
    state: &mut BootState,
) -> Result<bool, StorageError> {
    let Some(directory) = &options.witness_directory else { return Ok(false) };
    let witness_path = directory.join(format!("{:016x}", log.log_id()));
    let log_error = |error: &io::Error| {
        tracing::error!(%error, ?directory, "cannot open the log's witness, so only peers can detect a rollback");
    };
    let mut witnessed_log = read_witness(&witness_path).inspect_err(log_error).ok().flatten();
    let mut is_rolled_back = false;
    if let Some(witnessed) = &mut witnessed_log {
        state.accept_change_time(witnessed.marker_change_time);
        let durable_sequence = log.get_handle().get_durable_sequence();
        let witnessed_sequence = witnessed.get_expected_sequence(state.branch_id);
        let (last_branch, is_branch_known) =
            (witnessed.current_branch, witnessed.find_branch(state.branch_id).is_some());
        is_rolled_back =
            durable_sequence < witnessed_sequence || (!is_branch_known && state.lacks_branch(last_branch.id));
        if is_rolled_back {
            tracing::warn!(%durable_sequence, %witnessed_sequence, ?witness_path, "the log lacks synced records");
        } else if state.is_branch_unknown {
            // The new boot record must pass this witness, which stays unchanged until the log's next sync.
            state.branch_id = last_branch.id;
        }
        if is_rolled_back || is_branch_known {
            witnessed.inactive_branches.push(last_branch);
        } else {
            // The log has run beside another witness, and may have continued the replicas of any branch there.
            witnessed.inactive_branches.clear();
        }
    }
    if is_rolled_back || state.is_copy || witnessed_log.is_none() {
        state.begin_branch(generate_id(path)?);
    }
    log.witness =
        LogWitness::open(&witness_path, state.branch_id, witnessed_log.unwrap_or_default()).inspect_err(log_error).ok();
    Ok(is_rolled_back)
}

/// The parent of a mount point can be unreadable, or on a read-only file system that cannot sync. No copy has changed such a one.
fn sync_parent(path: &Path) -> Result<(), StorageError> {
    let Some(parent) = path.parent() else { return Ok(()) };
    match File::open(parent).and_then(|directory| directory.sync_all()) {
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            Ok(())
        }
        result => result.map_err(StorageError::wrap_io("sync", parent)),
    }
}

/// Durably creates the directory `path` if necessary, and locks it.
fn lock_directory(path: &Path) -> Result<File, StorageError> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path).map_err(StorageError::wrap_io("create", path))?;
    path.ancestors().skip(1).take(missing_count).try_for_each(files::sync_directory)?;

    let lock_path = path.join("lock");
    let lock = File::create(&lock_path).map_err(StorageError::wrap_io("create", &lock_path))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
        Err(TryLockError::Error(error)) => Err(StorageError::wrap_io("lock", &lock_path)(error)),
    }
}

fn find_unused_path(directory: &Path, prefix: &str) -> PathBuf {
    let mut candidates = (1..).map(|number| directory.join(format!("{prefix}{number}")));
    candidates.find(|path| !path.exists()).expect("the range is unbounded")
}

/// An unknown file is not damage. Most are ignored, but the library of the state store tolerates none among its own.
fn move_unknown_files(path: &Path) -> Result<(), StorageError> {
    let state_path = path.join(ACTIVE_NAME).join(STATE_NAME);
    let destination = find_unused_path(path, UNKNOWN_PREFIX);
    for old_path in list_unknown_files(&state_path).map_err(StorageError::wrap_io("list", &state_path))? {
        let new_path = destination.join(old_path.strip_prefix(&state_path).expect("the file is in the state store"));
        tracing::warn!(?old_path, ?new_path, "moving an unknown file out of the state store");
        fs::create_dir_all(new_path.parent().expect("new_path is inside destination"))
            .and_then(|()| fs::rename(&old_path, &new_path))
            .map_err(StorageError::wrap_io("move the unknown file", &old_path))?;
    }
    Ok(())
}

fn create_active(active_path: &Path, options: &DataDirectoryOptions) -> Result<(), StorageError> {
    let temporary_path = active_path.with_added_extension("tmp");
    if temporary_path.exists() {
        fs::remove_dir_all(&temporary_path).map_err(StorageError::wrap_io("remove", &temporary_path))?;
    }
    let log_path = temporary_path.join(LOG_NAME);
    fs::create_dir_all(&log_path).map_err(StorageError::wrap_io("create", &log_path))?;
    let log_options = LogOptions { has_maintenance_thread: false, ..LogOptions::new(generate_id(&log_path)?) };
    open_log(Arc::new(FileDisk::new(log_path)), log_options, LogSequence::FIRST)?;
    LsmStore::create(&temporary_path.join(STATE_NAME))?;
    identity::write_identity(&temporary_path, options, None)?;
    files::rename_durably(&temporary_path, active_path)
}

/// Unlike [`open_log`], it takes a directory without segments for damage.
fn open_existing_log(log_path: &Path, log_start: LogSequence) -> Result<LogWriter, StorageError> {
    let entries = files::list_directory(log_path).map_err(StorageError::wrap_io("list", log_path))?;
    if !entries.iter().any(|(name, _)| parse_segment_name(name).is_some()) {
        return Err(StorageError::from_damage(log_path, "the log has no segments"));
    }
    open_log(Arc::new(FileDisk::new(log_path)), LogOptions::new(generate_id(log_path)?), log_start)
}

/// Returns an unpredictable number. `path` is for the error message.
fn generate_id(path: &Path) -> Result<u64, StorageError> {
    getrandom::u64().map_err(|error| StorageError::wrap_io("generate an id for", path)(io::Error::other(error)))
}
