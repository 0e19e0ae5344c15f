//! A file outside the data directory with the log's durable sequence, which reveals a rollback of the data's device.
//!
//! The writer overwrites it after each sync, before it reports that sync, and syncs it only when its branches change. So it
//! is exact while the kernel runs, and a lower bound after a power loss.
//!
//! A copied or rolled-back log reuses sequences, so it gets a new *branch* id, which its data directory stores. So does a log
//! that finds no witness. The file has little-endian 64-bit integers: the sequence and the id of the current branch,
//! `max_sequence`, an unused one, `marker_change_time`, and then the sequence and the id of each inactive branch.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use super::LogSequence;

/// A log of an earlier branch counts as rolled back.
const MAX_INACTIVE_BRANCH_COUNT: usize = 16;
const HEADER_WORD_COUNT: usize = 6;
const WORD_COUNT: usize = HEADER_WORD_COUNT + 2 * MAX_INACTIVE_BRANCH_COUNT;

#[derive(Clone, Copy, Default)]
pub(crate) struct Branch {
    pub id: u64,
    sequence: u64,
}

#[derive(Default)]
pub(crate) struct WitnessedLog {
    pub current_branch: Branch,
    /// The branches whose log can still return, because the later ones have run as other replicas. Oldest first.
    pub inactive_branches: Vec<Branch>,
    /// The highest sequence of any branch.
    max_sequence: u64,
    /// The seconds and nanoseconds of [`LogWitness::boot_marker`] at the last sync, or zeros.
    pub marker_change_time: (i64, i64),
}

impl WitnessedLog {
    pub fn find_branch(&self, branch_id: u64) -> Option<&Branch> {
        self.inactive_branches.iter().chain([&self.current_branch]).find(|branch| branch.id == branch_id)
    }

    /// Returns the sequence that a log of `branch_id` has unless it was rolled back.
    pub fn get_expected_sequence(&self, branch_id: u64) -> LogSequence {
        LogSequence(self.find_branch(branch_id).map_or(self.max_sequence, |branch| branch.sequence))
    }
}

/// Returns `None` if the file at `path` is absent or empty.
pub(crate) fn read_witness(path: &Path) -> io::Result<Option<WitnessedLog>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let [sequence, id, max_sequence, _, seconds, nanoseconds, branch_words @ ..]: [u64; WORD_COUNT] =
        std::array::from_fn(|index| contents.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes));
    let branches = branch_words.as_chunks().0.iter().map(|&[sequence, id]| Branch { id, sequence });
    Ok((sequence > 0).then(|| WitnessedLog {
        current_branch: Branch { id, sequence },
        inactive_branches: branches.filter(|branch| branch.sequence > 0).collect(),
        max_sequence,
        marker_change_time: (seconds as i64, nanoseconds as i64),
    }))
}

pub(crate) struct LogWitness {
    path: PathBuf,
    witnessed: WitnessedLog,
    file: File,
    needs_sync: bool,
    has_failed: bool,
    /// See `data_directory/boot.rs`.
    pub boot_marker: Option<File>,
}

impl LogWitness {
    /// Opens or creates the file at `path`, for a log of `branch_id`.
    pub fn open(path: &Path, branch_id: u64, mut witnessed: WitnessedLog) -> io::Result<Self> {
        fs::create_dir_all(path.parent().expect("the path has a file name"))?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let needs_sync = std::mem::replace(&mut witnessed.current_branch.id, branch_id) != branch_id;
        let branches = &mut witnessed.inactive_branches;
        branches.retain(|branch| branch.id != branch_id);
        branches.drain(..branches.len().saturating_sub(MAX_INACTIVE_BRANCH_COUNT));
        Ok(Self { path: path.to_owned(), witnessed, file, needs_sync, has_failed: false, boot_marker: None })
    }

    pub fn abandon_inactive_branches(&mut self) {
        self.witnessed.inactive_branches.clear();
        self.needs_sync = true;
    }

    /// Logs the first of consecutive errors.
    pub fn write_sequence(&mut self, LogSequence(sequence): LogSequence) {
        let WitnessedLog { current_branch, inactive_branches, max_sequence, marker_change_time, .. } =
            &mut self.witnessed;
        *max_sequence = sequence.max(*max_sequence);
        let marker = self.boot_marker.as_ref().and_then(|marker| marker.metadata().ok());
        let (seconds, nanoseconds) =
            marker.map_or((0, 0), |marker| (marker.ctime() as u64, marker.ctime_nsec() as u64));
        // The file system makes a change of the marker durable by itself, and a start must then find it here.
        let change_time = (seconds as i64, nanoseconds as i64);
        self.needs_sync |= std::mem::replace(marker_change_time, change_time) != change_time;
        let header = [sequence, current_branch.id, *max_sequence, 0, seconds, nanoseconds];
        let words = header.into_iter().chain(inactive_branches.iter().flat_map(|branch| [branch.sequence, branch.id]));
        let mut contents = [[0; 8]; WORD_COUNT];
        contents.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
        let mut result = self.file.write_all_at(contents.as_flattened(), 0);
        if std::mem::take(&mut self.needs_sync) {
            result = result.and_then(|()| self.file.sync_data());
        }
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        if let (Err(error), false) = (result, had_failed) {
            tracing::error!(%error, path = ?self.path, "cannot write the log's witness, so only peers can detect a rollback");
        }
    }
}
