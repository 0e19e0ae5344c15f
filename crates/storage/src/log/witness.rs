//! A file outside the data directory with the log's durable sequence, which reveals a rollback of the data's device.
//!
//! The writer overwrites it after each sync, before it reports that sync, and never syncs it. So it is exact while the
//! kernel runs, and a lower bound after a power loss. It never exceeds what the log has had, so its loss is harmless.
//!
//! A log that continues after a rollback reuses sequences, so it gets a new *branch* id, which its data directory stores.
//! So does a log that finds no witness. The file has six little-endian 64-bit integers: the fields of [`WitnessedLog`].

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use super::LogSequence;

pub(crate) struct WitnessedLog {
    sequence: u64,
    pub branch_id: u64,
    /// The highest sequence of any branch.
    max_sequence: u64,
    /// See [`super::LogHandle::set_unreplicated`].
    pub is_unreplicated: bool,
    /// The seconds and nanoseconds of [`LogWitness::boot_marker`] when the log had `sequence`, or zeros.
    pub marker_change_time: (i64, i64),
}

impl WitnessedLog {
    /// Returns the sequence that a log of `branch_id` has unless it was rolled back.
    pub fn get_expected_sequence(&self, branch_id: u64) -> LogSequence {
        LogSequence(if branch_id == self.branch_id { self.sequence } else { self.max_sequence })
    }
}

/// Returns `None` if the file at `path` is absent or empty.
pub(crate) fn read_witness(path: &Path) -> io::Result<Option<WitnessedLog>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let [sequence, branch_id, max_sequence, unreplicated_flag, seconds, nanoseconds] =
        std::array::from_fn(|index| contents.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes));
    let is_unreplicated = unreplicated_flag != 0;
    let marker_change_time = (seconds as i64, nanoseconds as i64);
    Ok((sequence > 0).then_some(WitnessedLog {
        sequence,
        branch_id,
        max_sequence,
        is_unreplicated,
        marker_change_time,
    }))
}

pub(crate) struct LogWitness {
    path: PathBuf,
    /// The branch of the open log.
    branch_id: u64,
    max_sequence: u64,
    file: File,
    has_failed: bool,
    /// See `data_directory/boot.rs`.
    pub boot_marker: Option<File>,
}

impl LogWitness {
    /// Opens or creates the file at `path`, whose contents are `previous`.
    pub fn open(path: &Path, branch_id: u64, previous: Option<&WitnessedLog>) -> io::Result<Self> {
        fs::create_dir_all(path.parent().expect("the path has a file name"))?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let max_sequence = previous.map_or(0, |previous| previous.max_sequence);
        Ok(Self { path: path.to_owned(), branch_id, max_sequence, file, has_failed: false, boot_marker: None })
    }

    /// Logs the first of consecutive errors.
    pub fn write_sequence(&mut self, sequence: LogSequence, is_unreplicated: bool) {
        self.max_sequence = self.max_sequence.max(sequence.0);
        let marker = self.boot_marker.as_ref().and_then(|marker| marker.metadata().ok());
        let (seconds, nanoseconds) =
            marker.map_or((0, 0), |marker| (marker.ctime() as u64, marker.ctime_nsec() as u64));
        let contents = [sequence.0, self.branch_id, self.max_sequence, is_unreplicated.into(), seconds, nanoseconds]
            .map(u64::to_le_bytes);
        let result = self.file.write_all_at(contents.as_flattened(), 0);
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        if let (Err(error), false) = (result, had_failed) {
            tracing::error!(%error, path = ?self.path, "cannot write the log's witness, so only peers can detect a rollback");
        }
    }
}
