//! The local files, one per checkpoint, in which runs wait for their upload.
//!
//! A file's name has the id of its cluster, since a restored cluster can inherit the directory.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use vatline_model::TimelineId;
use vatline_replication::HistoryRun;
use vatline_storage::sync_directory;

use super::SPOOL_DIRECTORY;
use super::format::{
    BlockRecord, Extent, SPOOL_MAGIC, append_block, decompress_payload, get_block_bytes, split_block, strip_magic,
};

const EXTENSION: &str = "spool";
/// The one file that is being written. A crash leaves it behind, and the log still has its entries.
const TEMPORARY_NAME: &str = "next.tmp";

pub struct Spool {
    directory: PathBuf,
    /// Follows the number in the names of this cluster's files.
    suffix: String,
    next_number: AtomicU64,
}

/// A file that is synced, and not yet part of the spool.
pub struct WrittenFile<'a> {
    spool: &'a Spool,
    pub byte_count: u64,
}

pub struct SpooledBlock {
    pub record: BlockRecord,
    file: Arc<SpoolFile>,
    offset: u64,
}

struct SpoolFile {
    file: File,
    path: PathBuf,
}

impl Spool {
    /// Also returns the size of the existing files.
    pub fn open(directory: PathBuf, cluster_id: &str) -> Result<(Self, u64)> {
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        directory.parent().map_or(Ok(()), sync_directory)?;
        let spool = Self { directory, suffix: format_suffix(cluster_id), next_number: AtomicU64::new(0) };
        let files = spool.list_files()?;
        let is_spool_file = |entry: &fs::DirEntry| entry.path().extension().is_some_and(|found| found == EXTENSION);
        if fs::read_dir(&spool.directory)?.flatten().filter(is_spool_file).count() > files.len() {
            tracing::warn!(directory = ?spool.directory, "ignoring spool files that are not of cluster_id={cluster_id}");
        }
        let last_number = files.last().and_then(|(path, _)| parse_file_number(path, &spool.suffix));
        spool.next_number.store(last_number.unwrap_or(0) + 1, Ordering::Relaxed);
        let byte_count = files.iter().map(|(_, byte_count)| byte_count).sum();
        Ok((spool, byte_count))
    }

    /// Returns each file's path and size, oldest first.
    pub fn list_files(&self) -> Result<Vec<(PathBuf, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if parse_file_number(&path, &self.suffix).is_some() {
                files.push((path.clone(), path.metadata()?.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    /// Only one thread may write.
    pub fn write_file(&self, runs: &[(TimelineId, HistoryRun)]) -> Result<WrittenFile<'_>> {
        let (mut head, mut blocks) = (SPOOL_MAGIC.to_vec(), Vec::new());
        let append_run = |(timeline, run): &(TimelineId, HistoryRun)| {
            let (start, turn_count) = (run.get_start(), run.count_turns());
            let extent = Extent {
                first_entry_index: start.entry_index + 1,
                last_entry_index: run.get_last_entry_index(),
                last_turn_index: start.turn_count + turn_count,
            };
            BlockRecord {
                timeline: *timeline,
                extent,
                turn_count,
                byte_count: append_block(&mut blocks, &run.encode()),
            }
        };
        let records: Vec<_> = runs.iter().map(append_run).collect();
        append_block(&mut head, &postcard::to_stdvec(&records)?);
        let mut file = File::create(self.directory.join(TEMPORARY_NAME))?;
        file.write_all(&head)?;
        file.write_all(&blocks)?;
        file.sync_all()?;
        Ok(WrittenFile { spool: self, byte_count: (head.len() + blocks.len()) as u64 })
    }
}

impl WrittenFile<'_> {
    pub fn publish(self) -> Result<()> {
        let Spool { directory, suffix, next_number } = self.spool;
        let name = format_file_name(next_number.fetch_add(1, Ordering::Relaxed), suffix);
        fs::rename(directory.join(TEMPORARY_NAME), directory.join(name))?;
        Ok(sync_directory(directory)?)
    }
}

/// Adds `cluster_id` to the names of the files of releases up to 0.2.0. `data_directory` must hold that cluster's data
/// as such a release has left it.
pub fn claim_unlabeled_files(data_directory: &Path, cluster_id: &str) -> Result<()> {
    let directory = data_directory.join(SPOOL_DIRECTORY);
    let rename_files = || {
        if !directory.try_exists()? {
            return Ok(());
        }
        for entry in fs::read_dir(&directory)?.collect::<Result<Vec<_>, _>>()? {
            if let Some(number) = parse_file_number(&entry.path(), &format!(".{EXTENSION}")) {
                fs::rename(entry.path(), directory.join(format_file_name(number, &format_suffix(cluster_id))))?;
            }
        }
        anyhow::Ok(sync_directory(&directory)?)
    };
    rename_files().with_context(|| format!("cannot upgrade {}", directory.display()))
}

fn format_suffix(cluster_id: &str) -> String {
    format!(".{cluster_id}.{EXTENSION}")
}

fn format_file_name(number: u64, suffix: &str) -> String {
    format!("{number:020}{suffix}")
}

/// Returns `None` for a file of another cluster or program.
fn parse_file_number(path: &Path, suffix: &str) -> Option<u64> {
    let number = path.file_name()?.to_str()?.strip_suffix(suffix)?.parse().ok()?;
    path.ends_with(format_file_name(number, suffix)).then_some(number)
}

/// Reads only the index of the file at `path`, which has `byte_count` bytes.
pub fn list_blocks(path: &Path, byte_count: u64) -> Result<Vec<SpooledBlock>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let file = Arc::new(SpoolFile { file, path: path.into() });
    let start = read_bytes(&file, 0, SPOOL_MAGIC.len() + 4)?;
    let index_bytes = get_block_bytes(strip_magic(&start, SPOOL_MAGIC)?)?;
    let mut offset = (SPOOL_MAGIC.len() + index_bytes) as u64;
    ensure!(offset <= byte_count, "the index is truncated");
    let index = read_bytes(&file, SPOOL_MAGIC.len() as u64, index_bytes)?;
    let records: Vec<BlockRecord> = postcard::from_bytes(&decompress_payload(split_block(&mut &index[..])?)?)?;
    let locate_block = |record: BlockRecord| {
        offset += record.byte_count as u64;
        SpooledBlock { record, file: file.clone(), offset: offset - record.byte_count as u64 }
    };
    Ok(records.into_iter().map(locate_block).collect())
}

impl SpooledBlock {
    /// Returns the whole block, unverified.
    pub fn read(&self) -> Result<Vec<u8>> {
        read_bytes(&self.file, self.offset, self.record.byte_count)
    }
}

/// Returns the error of the system call that caused `error`. Unlike wrong or missing bytes, it can be transient.
pub fn find_system_error(error: &anyhow::Error) -> Option<&io::Error> {
    error.downcast_ref::<io::Error>().filter(|error| error.raw_os_error().is_some())
}

fn read_bytes(SpoolFile { file, path }: &SpoolFile, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; byte_count];
    let result = file.read_exact_at(&mut bytes, offset);
    #[cfg(test)]
    let result = result.and_then(|()| super::tests::inject_read_error(path, offset..offset + byte_count as u64));
    result.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}
