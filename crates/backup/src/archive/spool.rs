//! The local files, one per capture, in which runs and reports wait for their upload.
//!
//! A file's name has the id of its cluster, since a restored cluster can inherit the directory.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, Result, ensure};
use vatline_replication::ArchiveCapture;
use vatline_storage::sync_directory;

use super::{
    SPOOL_DIRECTORY,
    format::{BlockRecord, Index, PREFIX_BYTES, get_head_bytes},
    legacy,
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

pub struct SpoolFile {
    file: File,
    path: PathBuf,
}

impl Spool {
    /// Also returns the size of the existing files.
    pub fn open(directory: PathBuf, cluster_id: &str) -> Result<(Self, u64)> {
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        directory.parent().map_or(Ok(()), sync_directory)?;
        let spool = Self { directory, suffix: format_suffix(cluster_id), next_number: AtomicU64::new(0) };
        for (path, _) in spool.list_files()? {
            spool.convert_legacy_file(&path).with_context(|| format!("cannot upgrade {}", path.display()))?;
        }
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
                match path.metadata() {
                    // It has just been uploaded.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    metadata => files.push((path, metadata?.len())),
                }
            }
        }
        files.sort();
        Ok(files)
    }

    /// A file whose index is damaged stays as it is, and the upload reports it.
    fn convert_legacy_file(&self, path: &Path) -> Result<()> {
        let mut magic = Vec::new();
        File::open(path)?.take(legacy::SPOOL_MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic == legacy::SPOOL_MAGIC
            && let Ok(runs) = legacy::decode_spool_file(&fs::read(path)?)
        {
            let log_error = |error: &anyhow::Error| tracing::error!(?path, "a spooled run is damaged: {error:#}");
            let runs =
                runs.into_iter().filter_map(|(timeline, run)| Some((timeline, run.inspect_err(log_error).ok()?)));
            self.write_file(&ArchiveCapture { runs: runs.collect(), ..ArchiveCapture::default() })?;
            fs::rename(self.directory.join(TEMPORARY_NAME), path)?;
        }
        Ok(())
    }

    /// Omits `follower_runs`. Only one thread at a time may write.
    pub fn write_file(&self, ArchiveCapture { header, reports, runs, .. }: &ArchiveCapture) -> Result<WrittenFile<'_>> {
        let mut blocks = Vec::new();
        let records =
            runs.iter().map(|(timeline, run)| BlockRecord::encode_run(&mut blocks, *timeline, run, header.history));
        let head =
            Index { header: *header, reports: reports.clone(), blocks: records.collect(), ..Index::default() }.encode();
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

/// Returns the error of the system call that caused `error`. Unlike wrong or missing bytes, it can be transient.
pub fn find_system_error(error: &anyhow::Error) -> Option<&io::Error> {
    error.downcast_ref::<io::Error>().filter(|error| error.raw_os_error().is_some())
}

impl SpoolFile {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            file: File::open(path).with_context(|| format!("cannot open {}", path.display()))?,
            path: path.into(),
        })
    }

    pub fn read_index(&self) -> Result<Index> {
        let head_bytes = get_head_bytes(&self.read_range(0..PREFIX_BYTES)?)?;
        ensure!(head_bytes as u64 <= self.file.metadata()?.len(), "the index is truncated");
        Index::decode(&self.read_range(0..head_bytes)?)
    }

    pub fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        let result = self.file.read_exact_at(&mut bytes, range.start as u64);
        #[cfg(test)]
        let result =
            result.and_then(|()| super::tests::inject_read_error(&self.path, range.start as u64..range.end as u64));
        result.with_context(|| format!("cannot read {}", self.path.display()))?;
        Ok(bytes)
    }
}
