//! Detects that the files are a copy, which may be older than what peers have seen.
//!
//! Each start creates a marker file with a random name, and records its inode and change time. No file-level tool can
//! reproduce a change time. A backup from an earlier run also lacks the current marker, so restoring it over the live
//! files creates its own marker anew. A rollback of the block device passes this check; see `log/witness.rs`.
//!
//! A change of owner or mode also sets the change time. So the log's witness notes the time that the running node sees
//! at each sync, and that one is valid too. A restore before that sync leaves a log that ends before the witness.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use serde::{Deserialize, Serialize};

use super::{DiskCondition, LOG_NAME, STATE_NAME};
use crate::{StorageError, files};

const RECORD_NAME: &str = "boot.json";
const MARKER_PREFIX: &str = "boot-";

#[derive(Serialize, Deserialize)]
struct BootRecord {
    marker_name: String,
    fingerprint: Fingerprint,
    #[serde(flatten)]
    state: BootState,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BootState {
    /// Set when a start finds a copy, and kept until replication has taken note.
    pub is_copy: bool,
    /// The finding that set `is_copy`. Releases up to 0.3.0 stored none.
    #[serde(default)]
    pub condition: Option<DiskCondition>,
    /// It changes when a start finds the log rolled back, or finds no witness.
    #[serde(default)]
    pub branch_id: u64,
    #[serde(default)]
    pub ancestor_branch_ids: Vec<u64>,
    /// The record is missing or invalid.
    #[serde(skip)]
    pub is_branch_unknown: bool,
    /// The marker's change time, if nothing else indicates a copy.
    #[serde(skip)]
    pub unexpected_change_time: Option<(i64, i64)>,
}

impl BootState {
    /// Takes the marker's `change_time` at the last sync that the log's witness has.
    pub fn accept_change_time(&mut self, change_time: (i64, i64)) {
        self.is_copy &= self.unexpected_change_time != Some(change_time);
    }

    pub fn begin_branch(&mut self, branch_id: u64) {
        self.ancestor_branch_ids.push(std::mem::replace(&mut self.branch_id, branch_id));
    }

    /// Returns true if the log is known to have no record that was written in `branch_id`.
    pub fn lacks_branch(&self, branch_id: u64) -> bool {
        !self.is_branch_unknown && branch_id != self.branch_id && !self.ancestor_branch_ids.contains(&branch_id)
    }
}

/// Leaves out the device number, which can change at a reboot.
#[derive(PartialEq, Serialize, Deserialize)]
struct Fingerprint {
    marker_inode: u64,
    marker_change_time: (i64, i64),
    log_inode: u64,
    state_inode: u64,
}

/// The result has `is_copy` if `directory` is a copy, or was found to be one since the flag was last cleared.
pub(super) fn read_boot_state(directory: &Path) -> Result<BootState, StorageError> {
    let Some(record) = read_record(directory)? else {
        return Ok(BootState { is_copy: true, is_branch_unknown: true, ..BootState::default() });
    };
    let Ok(fingerprint) = read_fingerprint(directory, &record.marker_name) else {
        return Ok(BootState { is_copy: true, ..record.state });
    };
    if record.state.is_copy || fingerprint == record.fingerprint {
        return Ok(record.state);
    }
    let marker_change_time = fingerprint.marker_change_time;
    let has_same_inodes = fingerprint == Fingerprint { marker_change_time, ..record.fingerprint };
    Ok(BootState {
        is_copy: true,
        unexpected_change_time: has_same_inodes.then_some(marker_change_time),
        ..record.state
    })
}

/// Replaces the marker, and returns the new one. The previous one stays valid until the new record is durable.
pub(super) fn record_boot(directory: &Path, state: BootState) -> Result<File, StorageError> {
    let marker_name = format!("{MARKER_PREFIX}{:016x}", super::generate_id(directory)?);
    let (marker, fingerprint) = File::create_new(directory.join(&marker_name))
        .and_then(|marker| marker.sync_all().map(|()| marker))
        .and_then(|marker| Ok((marker, read_fingerprint(directory, &marker_name)?)))
        .map_err(StorageError::wrap_io("create a boot marker in", directory))?;
    files::sync_directory(directory)?;
    let record = BootRecord { marker_name, fingerprint, state };
    write_record(directory, &record)?;
    remove_other_markers(directory, &record.marker_name)
        .map_err(StorageError::wrap_io("remove markers in", directory))?;
    Ok(marker)
}

/// Keeps the marker, which the log's witness has open.
pub(super) fn clear_copy_flag(directory: &Path) -> Result<(), StorageError> {
    let Some(mut record) = read_record(directory)? else { return Ok(()) };
    (record.state.is_copy, record.state.condition) = (false, None);
    write_record(directory, &record)
}

/// Returns `None` if the record is missing or invalid.
fn read_record(directory: &Path) -> Result<Option<BootRecord>, StorageError> {
    Ok(files::read_optional(&directory.join(RECORD_NAME))?.and_then(|json| serde_json::from_slice(&json).ok()))
}

fn write_record(directory: &Path, record: &BootRecord) -> Result<(), StorageError> {
    let json = serde_json::to_vec(record).expect("a boot record is serializable");
    files::write_durably(&directory.join(RECORD_NAME), &json)
}

fn read_fingerprint(directory: &Path, marker_name: &str) -> io::Result<Fingerprint> {
    let marker = fs::metadata(directory.join(marker_name))?;
    Ok(Fingerprint {
        marker_inode: marker.ino(),
        marker_change_time: (marker.ctime(), marker.ctime_nsec()),
        log_inode: fs::metadata(directory.join(LOG_NAME))?.ino(),
        state_inode: fs::metadata(directory.join(STATE_NAME))?.ino(),
    })
}

fn remove_other_markers(directory: &Path, marker_name: &str) -> io::Result<()> {
    let is_id = |suffix: &str| suffix.len() == 16 && u64::from_str_radix(suffix, 16).is_ok();
    for (name, path) in files::list_directory(directory)? {
        if name.strip_prefix(MARKER_PREFIX).is_some_and(is_id) && name != marker_name {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
