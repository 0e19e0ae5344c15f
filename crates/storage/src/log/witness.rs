//! A file outside the data directory with the log's durable sequence, which reveals a rollback of the data's device.
//!
//! The writer overwrites it after each sync, before it reports that sync, and never syncs it. So it is exact while the
//! kernel runs, and a lower bound after a power loss. It never exceeds what the log has had, so its loss is harmless.
//!
//! A log that continues after a rollback reuses sequences, so it gets a new *branch* id, which its data directory stores.
//! The file has three little-endian `u64`: the sequence of the latest branch, its id, and the highest sequence of any branch.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::LogSequence;

pub(crate) struct LogWitness {
    pub path: PathBuf,
    /// The branch of the open log.
    pub branch_id: u64,
    max_sequence: u64,
    file: File,
    has_failed: bool,
}

impl LogWitness {
    /// Opens or creates the file of `log_id` in `directory`. It also returns the sequence that a log of `branch_id` has
    /// unless it was rolled back.
    pub fn open(directory: &Path, log_id: u64, branch_id: u64) -> io::Result<(Self, LogSequence)> {
        fs::create_dir_all(directory)?;
        let (path, mut contents) = (directory.join(format!("{log_id:016x}")), Vec::new());
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.read_to_end(&mut contents)?;
        let [sequence, latest_branch_id, max_sequence] =
            std::array::from_fn(|index| contents.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes));
        let expected_sequence = if branch_id == latest_branch_id { sequence } else { max_sequence };
        Ok((Self { path, branch_id, max_sequence, file, has_failed: false }, LogSequence(expected_sequence)))
    }

    /// Logs the first of consecutive errors.
    pub fn write_sequence(&mut self, sequence: LogSequence) {
        self.max_sequence = self.max_sequence.max(sequence.0);
        let contents = [sequence.0, self.branch_id, self.max_sequence].map(u64::to_le_bytes);
        let result = self.file.write_all_at(contents.as_flattened(), 0);
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        if let (Err(error), false) = (result, had_failed) {
            tracing::error!(%error, path = ?self.path, "cannot write the log's witness, so only peers can detect a rollback");
        }
    }
}
