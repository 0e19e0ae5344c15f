//! Spreads the write-back of a table over the time that it takes to write it.
//!
//! The library syncs a table once, when it is complete. Log commits would then queue behind up to 64 MiB of writes. It
//! does not expose the open file, so this module syncs the newest table files by name.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context};

use super::tables;

const SYNC_INTERVAL_BYTES: usize = 2 << 20;
/// One ingestion and one compaction can run at the same time.
const OPEN_TABLE_COUNT: usize = 2;

#[derive(Clone)]
pub(super) struct WriteBack {
    directory: PathBuf,
    unsynced_bytes: usize,
}

impl WriteBack {
    pub(super) fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), unsynced_bytes: 0 }
    }

    /// Counts bytes that go to a table, and syncs once enough have accumulated.
    pub(super) fn add_bytes(&mut self, byte_count: usize) -> io::Result<()> {
        self.unsynced_bytes += byte_count;
        if self.unsynced_bytes < SYNC_INTERVAL_BYTES {
            return Ok(());
        }
        self.unsynced_bytes = 0;
        for path in tables::list_newest_tables(&self.directory, OPEN_TABLE_COUNT)? {
            match File::open(path) {
                // Compaction has replaced the table.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?.sync_data()?,
            }
        }
        Ok(())
    }
}

/// A filter is the only hook into a running compaction. This one keeps every entry.
impl CompactionFilter for WriteBack {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.add_bytes(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}

impl Factory for WriteBack {
    fn name(&self) -> &str {
        "write-back"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}
