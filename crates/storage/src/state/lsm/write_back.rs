//! Spreads the write-back of a table over the time that it takes to write it.
//!
//! The library syncs a table once, when it is complete. Log commits would then queue behind up to 64 MiB of writes. It
//! does not expose the open file, so this module syncs the newest table files by name.
//!
//! A compaction also pauses after each sync. At full speed it takes a core and most of the disk's bandwidth for seconds.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context};

use super::{space::CompactionOutput, tables};

const SYNC_INTERVAL_BYTES: usize = 2 << 20;
/// One ingestion and one compaction can run at the same time.
const OPEN_TABLE_COUNT: usize = 2;

pub(super) struct WriteBack {
    directory: PathBuf,
    unsynced_bytes: usize,
}

impl WriteBack {
    pub(super) fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), unsynced_bytes: 0 }
    }

    /// Counts bytes that go to a table, and syncs once enough have accumulated. Returns true if it synced.
    pub(super) fn add_bytes(&mut self, byte_count: usize) -> io::Result<bool> {
        self.unsynced_bytes += byte_count;
        if self.unsynced_bytes < SYNC_INTERVAL_BYTES {
            return Ok(false);
        }
        self.unsynced_bytes = 0;
        for path in tables::list_newest_tables(&self.directory, OPEN_TABLE_COUNT)? {
            match File::open(path) {
                // Compaction has replaced the table.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?.sync_data()?,
            }
        }
        Ok(true)
    }
}

/// Creates a [`CompactionThrottle`] for each compaction.
pub(super) struct ThrottleFactory {
    pub directory: PathBuf,
    /// Set while checkpoints outpace compaction, and when the store closes.
    pub is_urgent: Arc<AtomicBool>,
    pub output: Arc<CompactionOutput>,
}

/// A filter is the only hook into a running compaction. This one keeps every entry.
struct CompactionThrottle {
    write_back: WriteBack,
    is_urgent: Arc<AtomicBool>,
    output: Arc<CompactionOutput>,
    resumed_at: Instant,
}

impl CompactionFilter for CompactionThrottle {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let unsynced_bytes = self.write_back.unsynced_bytes;
        let byte_count = item.key().len() + item.value()?.len();
        if self.write_back.add_bytes(byte_count)? {
            self.output.add_bytes((unsynced_bytes + byte_count) as u64);
            if !self.is_urgent.load(Ordering::Relaxed) {
                crate::pause_after_work(self.resumed_at.elapsed());
                self.resumed_at = Instant::now();
            }
        }
        Ok(Verdict::Keep)
    }
}

impl Factory for ThrottleFactory {
    fn name(&self) -> &str {
        "write-back"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        let (write_back, is_urgent) = (WriteBack::new(&self.directory), self.is_urgent.clone());
        Box::new(CompactionThrottle { write_back, is_urgent, output: self.output.clone(), resumed_at: Instant::now() })
    }
}
