//! Everything that depends on internals and on the file layout of `lsm-tree`.
//! Check it against the crate's source when upgrading.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    AbstractTree, AnyTree, DescriptorTable, InternalValue, KvPair, SeqNo, Slice, Table, TableId, merge::Merger,
    mvcc_stream::MvccStream, table::filter::standard_bloom,
};
use vatline_model::Key;

use super::{
    space::TableSizes,
    spans::{MIN_LARGE_ROW_BYTES, Spans},
};
use crate::{StorageError, files};

/// The tables of the tree at one moment. Their files exist for as long as it does.
///
/// The tree's own read methods take a lock that is held during the syncs of every ingestion and compaction, which would
/// stall the protocol thread. These take none.
pub(super) struct TableSet {
    /// Newest first. The tables of a run are disjoint and in order of key.
    runs: Vec<Vec<Table>>,
    /// For each run, unless it is too small for a large row.
    spans: Arc<[Option<Spans>]>,
    /// The sum of the mean block sizes of all runs. A scan reads a block of each, and a block holds whole rows.
    pub(super) seek_bytes: usize,
    pub(super) sizes: TableSizes,
}

/// A second handle of each table, which shares the block cache and cannot read the file.
///
/// The library has no read that stops at its cache. These handles find the descriptor of a directory in place of their file's,
/// so a miss fails at once.
pub(super) struct CacheOnlyTables {
    directory: Arc<File>,
    descriptors: Arc<DescriptorTable>,
    tables: HashMap<TableId, Table>,
    /// The previous view, which has these tables, is in use until the next is published.
    removed_ids: Vec<TableId>,
}

impl CacheOnlyTables {
    pub(super) fn new(directory: File) -> Self {
        let descriptors = Arc::new(DescriptorTable::new(u32::MAX as usize));
        Self { directory: Arc::new(directory), descriptors, tables: HashMap::new(), removed_ids: Vec::new() }
    }

    /// Returns the handles for `set`, which is the current one of `tree`. They do not keep its files.
    pub(super) fn convert_set(&mut self, tree: &AnyTree, set: &TableSet) -> lsm_tree::Result<TableSet> {
        self.removed_ids.drain(..).for_each(|id| self.descriptors.remove_for_table(&(tree.id(), id).into()));
        let mut previous = std::mem::take(&mut self.tables);
        let mut convert_table = |table: &Table| {
            let handle = previous.remove(&table.id()).map_or_else(|| self.open_table(tree, table), Ok)?;
            self.tables.insert(table.id(), handle.clone());
            Ok(handle)
        };
        let runs = set.runs.iter().map(|run| run.iter().map(&mut convert_table).collect());
        let runs = runs.collect::<lsm_tree::Result<_>>()?;
        self.removed_ids.extend(previous.into_keys());
        Ok(TableSet { runs, spans: set.spans.clone(), seek_bytes: set.seek_bytes, sizes: set.sizes })
    }

    fn open_table(&self, tree: &AnyTree, table: &Table) -> lsm_tree::Result<Table> {
        self.descriptors.insert_for_table((tree.id(), table.id()).into(), self.directory.clone());
        let (path, cache, descriptors) = (table.path.to_path_buf(), table.cache.clone(), self.descriptors.clone());
        Table::recover(path, table.checksum(), table.global_seqno(), tree.id(), cache, Some(descriptors), false, false)
    }
}

/// Returns true for the error of [`CacheOnlyTables`] at a block that is not cached.
pub(super) fn is_cache_miss(error: &lsm_tree::Error) -> bool {
    matches!(error, lsm_tree::Error::Io(source) if source.kind() == io::ErrorKind::IsADirectory)
}

/// Returns the tables of `run` from the first that has a key at or above `start`.
fn skip_tables_below<'a>(run: &'a [Table], start: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| **table.metadata.key_range.max() < *start)..]
}

impl TableSet {
    /// The memtable is not consulted, because all writes are ingestions.
    pub(super) fn capture(tree: &AnyTree) -> Self {
        let version = tree.current_version();
        let runs: Vec<_> = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        let block_sizes = runs.iter().map(|run| {
            let block_count: u64 = run.iter().map(|table| table.metadata.data_block_count).sum();
            run.iter().map(|table| table.metadata.file_size).sum::<u64>() / block_count.max(1)
        });
        let may_have_large_row = |table: &Table| table.metadata.file_size >= MIN_LARGE_ROW_BYTES as u64;
        let spans = runs.iter().map(|run| run.iter().any(may_have_large_row).then(Spans::default)).collect();
        let uncompacted_run_count = version.l0().run_count();
        let sum_bytes = |runs: &[Vec<Table>]| runs.iter().flatten().map(|table| table.metadata.file_size).sum();
        let (total_bytes, uncompacted_bytes) = (sum_bytes(&runs), sum_bytes(&runs[..uncompacted_run_count]));
        let sizes = TableSizes { total_bytes, uncompacted_bytes, uncompacted_run_count };
        Self { seek_bytes: block_sizes.sum::<u64>() as usize, sizes, spans, runs }
    }

    /// Lets later scans near `range` avoid the blocks of the large rows that follow it.
    pub(super) fn find_spans(&self, range: &Range<Key>) -> lsm_tree::Result<()> {
        let range = Slice::new(&range.start)..Slice::new(&range.end);
        for (run, spans) in self.runs.iter().zip(self.spans.iter()) {
            let Some(spans) = spans.as_ref().filter(|spans| spans.find_entries(&range).is_none()) else { continue };
            let later_tables = skip_tables_below(run, &range.start);
            if later_tables.first().is_some_and(|table| *table.metadata.key_range.min() < range.end) {
                let earlier_tables = &run[..=run.len() - later_tables.len()];
                spans.add_span(
                    earlier_tables.iter().flat_map(|table| table.range(..range.start.clone())),
                    later_tables.iter().flat_map(|table| table.range(range.start.clone()..)),
                )?;
            }
        }
        Ok(())
    }

    pub(super) fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Slice>> {
        let key_hash = standard_bloom::Builder::get_hash(key);
        let tables = self.runs.iter().filter_map(|run| skip_tables_below(run, key).first());
        let mut tables = tables.filter(|table| **table.metadata.key_range.min() <= *key);
        let entry = tables.find_map(|table| table.get(key, SeqNo::MAX, key_hash).transpose()).transpose()?;
        Ok(entry.filter(|entry| !entry.is_tombstone()).map(|entry| entry.value))
    }

    /// Iterates over the live entries. `range` must not be empty.
    pub(super) fn scan_range(&self, range: Range<Key>) -> impl Iterator<Item = lsm_tree::Result<KvPair>> {
        let entries = self.scan_entries(range).filter(|entry| !entry.as_ref().is_ok_and(InternalValue::is_tombstone));
        entries.map(|entry| entry.map(|entry| (entry.key.user_key, entry.value)))
    }

    /// Iterates over the latest entry of each key, including tombstones. `range` must not be empty.
    pub(super) fn scan_entries(
        &self,
        range: Range<Key>,
    ) -> impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>> {
        let range = Slice::new(&range.start)..Slice::new(&range.end);
        let readers = self.runs.iter().zip(self.spans.iter()).filter_map(|(run, spans)| {
            let (tables, range) = (skip_tables_below(run, &range.start), range.clone());
            let tables = &tables[..tables.partition_point(|table| *table.metadata.key_range.min() < range.end)];
            (!tables.is_empty()).then(|| {
                let known_entries = spans.as_ref().and_then(|spans| spans.find_entries(&range));
                let tables = if known_entries.is_some() { &[] } else { tables };
                let read_entries = tables.iter().flat_map(move |table| table.range(range.clone()));
                known_entries.into_iter().flatten().map(Ok).chain(read_entries)
            })
        });
        MvccStream::new(Merger::new(readers.collect()))
    }
}

/// Returns a number that changes whenever the set of tables does.
pub(super) fn get_version_id(tree: &AnyTree) -> u64 {
    tree.current_version().id()
}

pub(super) fn count_uncompacted_tombstones(tree: &AnyTree) -> u64 {
    tree.current_version().l0().iter().flat_map(|run| run.iter()).map(|table| table.tombstone_count()).sum()
}

/// Returns the paths of the `count` table files that were created last, complete or not.
pub(super) fn list_newest_tables(directory: &Path, count: usize) -> io::Result<Vec<PathBuf>> {
    let tables_path = directory.join(lsm_tree::file::TABLES_FOLDER);
    let mut table_ids = Vec::new();
    for entry in fs::read_dir(&tables_path)? {
        table_ids.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    table_ids.sort_unstable();
    Ok(table_ids.iter().rev().take(count).map(|id| tables_path.join(id.to_string())).collect())
}

/// Returns the entries of the store `directory` that the library did not write, and would refuse or delete at startup.
pub(crate) fn list_unknown_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_id = |name: &str| name.parse::<u64>().is_ok_and(|id| id.to_string() == name);
    let mut paths = Vec::new();
    for (name, path) in files::list_directory(&directory.join(lsm_tree::file::TABLES_FOLDER))? {
        paths.extend((!is_id(&name) || path.is_dir()).then_some(path));
    }
    for (name, path) in files::list_directory(directory)? {
        let resembles_manifest = name.strip_prefix('v').is_some_and(|suffix| !is_id(suffix));
        paths.extend((resembles_manifest || name == lsm_tree::file::BLOBS_FOLDER).then_some(path));
    }
    Ok(paths)
}

/// Checks the list of tables against its checksum. The library stores that checksum without verifying it, and takes a
/// directory without the file `current` for a new tree.
pub(super) fn verify_manifest(directory: &Path) -> Result<(), StorageError> {
    let pointer_path = directory.join("current");
    let pointer = files::read_required(&pointer_path)?;
    let Some((version_id, checksum)) = pointer.split_first_chunk() else {
        return Err(StorageError::from_damage(&pointer_path, "the file is truncated"));
    };
    let manifest_path = directory.join(format!("v{}", u64::from_le_bytes(*version_id)));
    if !checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&files::read_required(&manifest_path)?).to_le_bytes()) {
        return Err(StorageError::from_damage(&manifest_path, "the checksum is wrong"));
    }
    Ok(())
}
