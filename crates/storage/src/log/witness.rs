//! A file outside the data directory with the log's durable sequence, which reveals a rollback of the data's device.
//!
//! The writer overwrites it after each sync, before it reports that sync, and never syncs it. So it is exact while the
//! kernel runs, and a lower bound after a power loss. It never exceeds what the log has had, so its loss is harmless.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::LogSequence;

pub(crate) struct LogWitness {
    path: PathBuf,
    file: File,
    has_failed: bool,
}

impl LogWitness {
    /// Opens or creates the file of `log_id` in `directory`, and also returns the sequence that it has.
    pub fn open(directory: &Path, log_id: u64) -> io::Result<(Self, LogSequence)> {
        fs::create_dir_all(directory)?;
        let (path, mut contents) = (directory.join(format!("{log_id:016x}")), Vec::new());
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.read_to_end(&mut contents)?;
        Ok((Self { path, file, has_failed: false }, LogSequence(contents.try_into().map_or(0, u64::from_le_bytes))))
    }

    /// Logs the first of consecutive errors.
    pub fn write_sequence(&mut self, sequence: LogSequence) {
        let result = self.file.write_all_at(&sequence.0.to_le_bytes(), 0);
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        if let (Err(error), false) = (result, had_failed) {
            tracing::error!(%error, path = ?self.path, "cannot write the log's witness, so only peers can detect a rollback");
        }
    }
}
