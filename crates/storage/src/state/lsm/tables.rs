//! Everything that depends on internals and on the file layout of `lsm-tree`.
//! Check it against the crate's source when upgrading.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use lsm_tree::{
    AbstractTree, AnyTree, InternalValue, KvPair, SeqNo, Slice, merge::Merger, mvcc_stream::MvccStream,
    table::filter::standard_bloom,
};
use vatline_model::Key;

use crate::{StorageError, files};

type Entries = Box<dyn DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>>>;
type GetFunction = dyn Fn(&[u8]) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync;
type ScanFunction = dyn Fn(Range<Slice>) -> Entries + Send + Sync;

/// The tables of the tree at one moment. Their files exist for as long as it does.
///
/// The tree's own read methods take a lock that is held during the syncs of every ingestion and compaction, which would
/// stall the protocol thread. These take none. They are closures because the type of a tree version has no public name.
pub(super) struct TableSet {
    get_entry: Box<GetFunction>,
    scan_entries: Box<ScanFunction>,
    /// The sum of the mean block sizes of all runs. A scan reads a block of each, and a block holds whole rows.
    pub(super) seek_bytes: usize,
}

impl TableSet {
    /// The memtable is not consulted, because all writes are ingestions.
    pub(super) fn capture(tree: &AnyTree) -> Self {
        let version = tree.current_version();
        let runs: Vec<_> = version.iter_levels().flat_map(|level| level.iter()).cloned().collect();
        let block_sizes = runs.iter().map(|run| {
            let block_count: u64 = run.iter().map(|table| table.metadata.data_block_count).sum();
            run.iter().map(|table| table.metadata.file_size).sum::<u64>() / block_count.max(1)
        });
        let seek_bytes = block_sizes.sum::<u64>() as usize;
        let get_entry = move |key: &[u8]| {
            let key_hash = standard_bloom::Builder::get_hash(key);
            let runs_newest_first = version.iter_levels().flat_map(|level| level.iter());
            let mut tables = runs_newest_first.filter_map(|run| run.get_for_key(key));
            tables.find_map(|table| table.get(key, SeqNo::MAX, key_hash).transpose()).transpose()
        };
        let scan_entries = move |range: Range<Slice>| -> Entries {
            let readers = runs.iter().filter_map(|run| {
                let (first_index, last_index) = run.range_overlap_indexes(&range)?;
                let (run, range) = (run.clone(), range.clone());
                Some((first_index..=last_index).flat_map(move |index| run[index].range(range.clone())))
            });
            Box::new(MvccStream::new(Merger::new(readers.collect())))
        };
        Self { get_entry: Box::new(get_entry), scan_entries: Box::new(scan_entries), seek_bytes }
    }

    pub(super) fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Slice>> {
        Ok((self.get_entry)(key)?.filter(|entry| !entry.is_tombstone()).map(|entry| entry.value))
    }

    /// Iterates over the live entries. `range` must not be empty.
    pub(super) fn scan_range(&self, range: Range<Key>) -> impl Iterator<Item = lsm_tree::Result<KvPair>> + use<> {
        let entries = self.scan_entries(range).filter(|entry| !entry.as_ref().is_ok_and(InternalValue::is_tombstone));
        entries.map(|entry| entry.map(|entry| (entry.key.user_key, entry.value)))
    }

    /// Iterates over the latest entry of each key, including tombstones. `range` must not be empty.
    pub(super) fn scan_entries(&self, range: Range<Key>) -> Entries {
        (self.scan_entries)(Slice::new(&range.start)..Slice::new(&range.end))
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
