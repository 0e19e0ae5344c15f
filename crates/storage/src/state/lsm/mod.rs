//! The state store on disk: an `lsm-tree` that is written only by sorted ingestion. It has no journal and no memtable,
//! because the node's log and row cache already do those jobs. See `journal/decisions/disks/state-store.md`.
//!
//! # Invariants
//! - A checkpoint is one ingestion, so it is atomic, and it is durable before any reader sees it.
//! - A read never waits for a lock that is held during I/O.
//! - A view owns its tables, so compaction keeps no old versions of rows.

mod damage;
mod deletion;
mod disk_waits;
mod ingestion;
mod keys;
mod space;
mod spans;
mod tables;
mod view;
mod write_back;

use std::{
    fs::File,
    io, mem,
    ops::ControlFlow,
    path::Path,
    sync::{
        Arc, Mutex, RwLock, RwLockReadGuard,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, SyncSender},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, SeqNo, SequenceNumberCounter,
    compaction::Leveled,
    config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy},
};
use vatline_model::{Key, KeyRange, Row, TimelineId};

pub(crate) use self::tables::list_unknown_files;
use self::{
    damage::convert_error, deletion::HeldTables, disk_waits::DiskWaits, space::CompactionOutput,
    tables::CacheOnlyTables, view::View, write_back::ThrottleFactory,
};
use crate::{Checkpoint, LogSequence, RowReader, SortedRows, StateReader, StateStore, StorageError, StoreSpace, files};

const DATA_BLOCK_BYTES: u32 = 2048;
/// The number of uncompacted checkpoints that starts a compaction. The library's own threshold counts tables, of which
/// one large checkpoint has several.
const COMPACTION_RUN_COUNT: usize = 6;
/// This many uncompacted deletions also start one, because scans pass over them until it has discarded them.
const COMPACTION_TOMBSTONE_COUNT: u64 = 100_000;
/// So do this many uncompacted bytes. Disjoint checkpoints share a run, however many they are.
const COMPACTION_BYTES: u64 = 512 << 20;
/// From these on, [`StateStore::is_compaction_behind`] holds.
const BACKLOG_RUN_COUNT: usize = 8;
const BACKLOG_BYTES: u64 = 3 * COMPACTION_BYTES;
/// From this many uncompacted checkpoints on, compaction runs at full speed.
const URGENT_RUN_COUNT: usize = 10;
/// With this many uncompacted checkpoints, the next waits for compaction, because each one slows reads.
const MAX_UNCOMPACTED_RUN_COUNT: usize = 12;
const COMPACTION_NICENESS: i32 = 10;
const NOT_POISONED: &str = "no thread panicked while it held a lock of the store";

pub(crate) struct LsmStore {
    shared: Arc<SharedTree>,
    cached_reader: CachedReader,
    disk_waits: DiskWaits,
    /// Serializes checkpoints. True after one has failed, since a later one would build on an unknown state.
    has_failed: Mutex<bool>,
    compaction_thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    /// Held until the store is closed.
    _directory_lock: File,
}

struct CachedReader(Arc<SharedTree>);

struct SharedTree {
    directory: Arc<Path>,
    tree: AnyTree,
    view: RwLock<View>,
    /// The same tables. It has its own lock, because a publication that waits for a slow read of `view` blocks all later ones.
    cache_only_view: RwLock<View>,
    /// Makes capturing a view and publishing it one step, so that an older view never replaces a newer one.
    publication_lock: Mutex<CacheOnlyTables>,
    /// Serializes compactions.
    compaction_lock: Mutex<()>,
    is_compaction_urgent: Arc<AtomicBool>,
    compaction_output: Arc<CompactionOutput>,
    /// The error of a background compaction, until a checkpoint reports it.
    compaction_error: Mutex<Option<StorageError>>,
}

impl LsmStore {
    /// Durably creates an empty store in the new directory `directory`.
    pub(crate) fn create(directory: &Path) -> Result<(), StorageError> {
        open_tree(directory, 0, Arc::default(), Arc::default()).map(drop).map_err(convert_error("create", directory))
    }

    pub(crate) fn open(directory: &Path, cache_bytes: u64, directory_lock: File) -> Result<Self, StorageError> {
        damage::check_marker(directory)?;
        tables::verify_manifest(directory)?;
        // If only the process crashed, its last checkpoint is readable but may not be durable.
        files::sync_directory(directory)?;
        let is_compaction_urgent = Arc::<AtomicBool>::default();
        let compaction_output = Arc::<CompactionOutput>::default();
        let tree = open_tree(directory, cache_bytes, is_compaction_urgent.clone(), compaction_output.clone())
            .map_err(convert_error("open", directory))?;
        let directory: Arc<Path> = directory.into();
        let mut handles =
            CacheOnlyTables::new(File::open(&directory).map_err(StorageError::wrap_io("open", &directory))?);
        let [view, cache_only_view] = View::capture_pair(&tree, &directory, &mut handles)?.map(RwLock::new);
        let shared = Arc::new(SharedTree {
            view,
            cache_only_view,
            directory,
            tree,
            publication_lock: Mutex::new(handles),
            compaction_lock: Mutex::default(),
            is_compaction_urgent,
            compaction_output,
            compaction_error: Mutex::default(),
        });

        let (sender, requests) = mpsc::sync_channel(1);
        let thread_shared = shared.clone();
        let run_compactions = move || {
            crate::lower_thread_priority(COMPACTION_NICENESS);
            let error = requests.iter().try_for_each(|()| thread_shared.compact_tables()).err();
            *thread_shared.compaction_error.lock().expect(NOT_POISONED) = error;
        };
        let thread = thread::Builder::new().name("compaction".into()).spawn(run_compactions);
        let thread = thread.map_err(StorageError::wrap_io("start the compaction thread of", &shared.directory))?;
        let compaction_thread = Some((sender, thread));
        Ok(Self {
            cached_reader: CachedReader(shared.clone()),
            disk_waits: DiskWaits::new(),
            shared,
            has_failed: Mutex::new(false),
            compaction_thread,
            _directory_lock: directory_lock,
        })
    }
}

fn open_tree(
    directory: &Path,
    cache_bytes: u64,
    is_urgent: Arc<AtomicBool>,
    output: Arc<CompactionOutput>,
) -> lsm_tree::Result<AnyTree> {
    let sequence_counter = SequenceNumberCounter::default();
    let tree = Config::new(directory, sequence_counter.clone(), SequenceNumberCounter::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
        .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
        // An unpartitioned index or filter can exceed a shard of the cache, and is then read again for every lookup.
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .with_compaction_filter_factory(Some(Arc::new(ThrottleFactory {
            directory: directory.to_owned(),
            is_urgent,
            output,
        })))
        .open()?;
    sequence_counter.set(tree.get_highest_persisted_seqno().map_or(1, |highest| highest + 1));
    Ok(tree)
}

impl SharedTree {
    /// Reads go through this guard and not through a clone, so that a reader is never the one to delete old tables.
    fn lock_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().expect(NOT_POISONED)
    }

    fn publish_view(&self) -> Result<(), StorageError> {
        let mut handles = self.publication_lock.lock().expect(NOT_POISONED);
        let [view, cache_only_view] = View::capture_pair(&self.tree, &self.directory, &mut handles)?;
        let previous_views = [(&self.cache_only_view, cache_only_view), (&self.view, view)]
            .map(|(lock, view)| mem::replace(&mut *lock.write().expect(NOT_POISONED), view));
        drop(handles);
        // This can delete files, so it happens outside the locks.
        drop(previous_views);
        Ok(())
    }

    fn has_many_tombstones(&self) -> bool {
        tables::count_uncompacted_tombstones(&self.tree) >= COMPACTION_TOMBSTONE_COUNT
    }

    /// Compacts until the tree has its target shape.
    fn compact_tables(&self) -> Result<(), StorageError> {
        let _guard = self.compaction_lock.lock().expect(NOT_POISONED);
        loop {
            let sizes = self.lock_view().get_sizes();
            let Some(_permit) = space::acquire_compaction_permit(&self.directory, sizes) else { return Ok(()) };
            let version_id = tables::get_version_id(&self.tree);
            let held_tables = HeldTables::open(&self.directory)
                .map_err(StorageError::wrap_io("list the tables of", &self.directory))?;
            let strategy = Leveled::default();
            let strategy = if self.has_many_tombstones() { strategy.with_l0_threshold(1) } else { strategy };
            self.tree.compact(Arc::new(strategy), SeqNo::MAX).map_err(convert_error("compact", &self.directory))?;
            if tables::get_version_id(&self.tree) == version_id {
                return Ok(());
            }
            self.publish_view()?;
            (held_tables.free_deleted_tables(&self.is_compaction_urgent, &self.compaction_output))
                .map_err(StorageError::wrap_io("free a replaced table of", &self.directory))?;
        }
    }
}

impl StateStore for LsmStore {
    fn open_view(&self) -> Box<dyn StateReader> {
        Box::new(self.shared.lock_view().clone())
    }

    fn get_cached_reader(&self) -> Option<&dyn RowReader> {
        self.disk_waits.is_cold().then_some(&self.cached_reader)
    }

    fn estimate_seek_bytes(&self) -> usize {
        self.shared.lock_view().get_seek_bytes()
    }

    fn measure_space(&self) -> Option<StoreSpace> {
        let sizes = self.shared.lock_view().get_sizes();
        space::measure_space(&self.shared.directory, sizes)
    }

    fn is_compaction_behind(&self) -> bool {
        let sizes = self.shared.lock_view().get_sizes();
        let is_behind = sizes.uncompacted_run_count >= BACKLOG_RUN_COUNT || sizes.uncompacted_bytes >= BACKLOG_BYTES;
        if is_behind && let Some((sender, _)) = &self.compaction_thread {
            // The last compaction can have lacked room, or have been that of an earlier process.
            let _ = sender.try_send(());
        }
        is_behind
    }

    fn apply_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        self.apply_checkpoint_after_rows(&mut std::iter::empty(), checkpoint)
    }

    fn apply_checkpoint_after_rows(&self, rows: SortedRows, checkpoint: Checkpoint) -> Result<(), StorageError> {
        let shared = &*self.shared;
        let mut has_failed = self.has_failed.lock().expect(NOT_POISONED);
        if mem::replace(&mut *has_failed, true) {
            let source = io::Error::other("an earlier checkpoint failed");
            return Err(StorageError::wrap_io("write a checkpoint to", &shared.directory)(source));
        }
        shared.compaction_error.lock().expect(NOT_POISONED).take().map_or(Ok(()), Err)?;
        if shared.tree.l0_run_count() >= MAX_UNCOMPACTED_RUN_COUNT {
            shared.is_compaction_urgent.store(true, Ordering::Relaxed);
            shared.compact_tables()?;
        }
        let stored = self.shared.lock_view().clone();
        ingestion::ingest_checkpoint(&shared.tree, &shared.directory, &stored, rows, checkpoint)?;
        shared.publish_view()?;
        let uncompacted_bytes = shared.lock_view().get_sizes().uncompacted_bytes;
        let is_urgent = shared.tree.l0_run_count() >= URGENT_RUN_COUNT || uncompacted_bytes >= 2 * COMPACTION_BYTES;
        shared.is_compaction_urgent.store(is_urgent, Ordering::Relaxed);
        if (shared.tree.l0_run_count() >= COMPACTION_RUN_COUNT
            || uncompacted_bytes >= COMPACTION_BYTES
            || shared.has_many_tombstones())
            && let Some((sender, _)) = &self.compaction_thread
        {
            // A failure means that a request is pending, or that the thread has left an error for the next checkpoint.
            let _ = sender.try_send(());
        }
        *has_failed = false;
        Ok(())
    }
}

impl RowReader for CachedReader {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        self.0.cache_only_view.read().expect(NOT_POISONED).get_row(timeline, key)
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        self.0.cache_only_view.read().expect(NOT_POISONED).visit_rows(timeline, range, is_reverse, visit)
    }
}

impl RowReader for LsmStore {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        self.disk_waits.measure_read(|| self.shared.lock_view().get_row(timeline, key))
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        self.disk_waits.measure_read(|| self.shared.lock_view().visit_rows(timeline, range, is_reverse, visit))
    }
}

impl StateReader for LsmStore {
    fn get_replica_metadata(&self, timeline: TimelineId) -> Result<Option<Bytes>, StorageError> {
        self.shared.lock_view().get_replica_metadata(timeline)
    }

    fn list_replica_metadata(&self) -> Result<Vec<(TimelineId, Bytes)>, StorageError> {
        self.shared.lock_view().list_replica_metadata()
    }

    fn get_node_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        self.shared.lock_view().get_node_metadata()
    }

    fn get_log_start(&self) -> Result<LogSequence, StorageError> {
        self.shared.lock_view().get_log_start()
    }
}

/// Waits for the compaction in progress, so that the store can be opened again.
impl Drop for LsmStore {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.compaction_thread.take() {
            self.shared.is_compaction_urgent.store(true, Ordering::Relaxed);
            drop(sender);
            if thread.join().is_err() {
                tracing::error!("the compaction thread panicked");
            }
        }
    }
}

#[cfg(test)]
mod tests;
