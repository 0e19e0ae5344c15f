//! Frees the space of replaced tables in steps.
//!
//! A file system frees a file in one operation, during which every log on the disk waits: 12 ms for 64 MiB with the
//! mount option `discard`. A file that is still open is not freed by its deletion, and can then be shortened gradually.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

use super::{space::CompactionOutput, tables};

const STEP_BYTES: u64 = 4 << 20;
/// The frequent compactions replace the newest tables.
const HELD_TABLE_COUNT: usize = 32;

/// Open files of tables that a compaction may replace.
pub(super) struct HeldTables(Vec<File>);

impl HeldTables {
    /// A table that cannot be opened is left to the library.
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let paths = tables::list_newest_tables(directory, HELD_TABLE_COUNT)?;
        Ok(Self(paths.iter().filter_map(|path| File::options().write(true).open(path).ok()).collect()))
    }

    fn count_deleted_bytes(&self) -> io::Result<u64> {
        let metadata = self.0.iter().map(File::metadata).collect::<io::Result<Vec<_>>>()?;
        Ok(metadata.iter().filter(|metadata| metadata.nlink() == 0).map(std::fs::Metadata::len).sum())
    }

    /// Frees the files that have no name. The library deletes a table only when its last reader has ended.
    pub(super) fn free_deleted_tables(&self, is_urgent: &AtomicBool, output: &CompactionOutput) -> io::Result<()> {
        // The other tables of the input are free already.
        output.retain_bytes(self.count_deleted_bytes()?);
        for file in &self.0 {
            let metadata = file.metadata()?;
            let step_count = if metadata.nlink() == 0 { metadata.len().div_ceil(STEP_BYTES) } else { 0 };
            for step in (0..step_count).rev() {
                let started_at = Instant::now();
                output.release_bytes(STEP_BYTES);
                file.set_len(step * STEP_BYTES)?;
                if !is_urgent.load(Ordering::Relaxed) {
                    crate::pause_after_work(started_at.elapsed());
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_table_without_a_name_is_truncated() {
        let directory = tempfile::tempdir().unwrap();
        let tables_path = directory.path().join(lsm_tree::file::TABLES_FOLDER);
        fs::create_dir(&tables_path).unwrap();
        let [live, deleted, linked] = ["3", "2", "1"].map(|name| tables_path.join(name));
        let table_bytes = 2 * STEP_BYTES + 1;
        [&live, &deleted, &linked].iter().for_each(|path| File::create(path).unwrap().set_len(table_bytes).unwrap());
        let held = HeldTables::open(directory.path()).unwrap();
        fs::hard_link(&linked, directory.path().join("copy")).unwrap();
        [deleted, linked].iter().for_each(|path| fs::remove_file(path).unwrap());

        held.free_deleted_tables(&AtomicBool::new(false), &CompactionOutput::default()).unwrap();
        let lengths: Vec<_> = held.0.iter().map(|file| file.metadata().unwrap().len()).collect();
        assert_eq!(lengths, [table_bytes, 0, table_bytes]);
    }
}
