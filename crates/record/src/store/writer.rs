//! Appends the turns of each checkpoint to the last segment, and deletes the oldest segments.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vatline_backup::archive::{append_block, decompress_payload, get_block_bytes, split_block};
use vatline_model::{TimelineId, Timestamp, admin::record::RecordReport, append_encoded, decode_sequence};
use vatline_replication::HistoryRun;
use vatline_storage::sync_directory;

use super::{
    INDEX_EXTENSION, RecordQuota, RecordStore, SEGMENT_EXTENSION, SegmentIndex, SegmentName, Segments,
    adoption::PARTIAL_EXTENSION, format_path, parse_path,
};
use crate::run::{RUN_BYTES, TurnRun};

/// One deletion drops this fraction of the record.
const SEGMENT_COUNT: u64 = 64;
/// Bounds what a start reads, and the index in memory.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;

/// The writing side of the files, for the checkpoint thread.
pub struct RecordWriter {
    store: Arc<RecordStore>,
    /// The growing segment and its size.
    file: Option<(File, u64)>,
}

impl RecordWriter {
    /// Recovers the files in `directory`. With a `quota` of 0 it deletes them, and stores nothing.
    pub fn open(directory: PathBuf, quota: impl Into<RecordQuota>) -> Result<Self> {
        let quota = quota.into();
        let max_bytes = quota.get_share_bytes();
        let store =
            Arc::new(RecordStore { directory, max_bytes, quota, segments: Mutex::default(), report: Mutex::default() });
        let mut writer = Self { store, file: None };
        writer.recover_segments().with_context(|| format!("cannot open {}", writer.store.directory.display()))?;
        Ok(writer)
    }

    pub fn get_store(&self) -> Arc<RecordStore> {
        self.store.clone()
    }

    /// Makes the turns of `runs` durable, so that the log can drop them.
    pub fn append_history(&mut self, runs: impl Iterator<Item = (TimelineId, HistoryRun)>) -> Result<()> {
        self.write_runs(runs)
            .with_context(|| format!("cannot append to a segment in {}", self.store.directory.display()))
    }

    /// Appends `runs`, moves all files to a new directory that no reader uses, and returns that. The record is then empty.
    pub fn abandon_history(&mut self, runs: impl Iterator<Item = (TimelineId, HistoryRun)>) -> Result<PathBuf> {
        self.append_history(runs)?;
        let directory = &self.store.directory;
        let mut candidates = (1..u32::MAX).map(|number| directory.with_extension(format!("abandoned-{number}")));
        let destination = candidates.find(|path| !path.exists()).context("no directory name is unused")?;
        fs::rename(directory, &destination)?;
        directory.parent().map_or(Ok(()), sync_directory)?;
        self.file = None;
        self.recover_segments()?;
        Ok(destination)
    }

    fn write_runs(&mut self, runs: impl Iterator<Item = (TimelineId, HistoryRun)>) -> Result<()> {
        let (mut block, mut block_bytes, mut has_turns) = (Vec::new(), 0, false);
        let is_enabled = self.store.max_bytes > 0;
        for (timeline, history) in runs.filter(|_| is_enabled) {
            for run in TurnRun::split_history(timeline, &history) {
                (block_bytes, has_turns) = (block_bytes + run.get_byte_count(), true);
                block.push(run);
                // The short runs of many timelines compress well only together.
                if block_bytes >= RUN_BYTES {
                    self.write_block(&std::mem::take(&mut block))?;
                    block_bytes = 0;
                }
            }
        }
        if !block.is_empty() {
            self.write_block(&block)?;
        }
        self.file.iter().filter(|_| has_turns).try_for_each(|(file, _)| Ok(file.sync_data()?))
    }

    fn recover_segments(&mut self) -> Result<()> {
        let directory = &self.store.directory;
        fs::create_dir_all(directory)?;
        let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        let mut names: Vec<_> = paths.iter().filter_map(|path| parse_path(path, SEGMENT_EXTENSION)).collect();
        names.sort_unstable_by_key(|name| (name.origin.is_none(), name.number));
        paths.iter().filter(|path| parse_path(path, PARTIAL_EXTENSION).is_some()).try_for_each(fs::remove_file)?;
        let mut segments = Segments::default();
        if let Some(name) = names.pop_if(|name| name.origin.is_none() && self.store.max_bytes > 0) {
            let path = format_path(name, directory, SEGMENT_EXTENSION);
            let (index, byte_count) = index_segment(&path)?;
            let file = File::options().append(true).open(path)?;
            // The log still has the turns of a torn write.
            file.set_len(byte_count)?;
            // The process that created the segment may have ended before it synced the entry.
            sync_directory(directory)?;
            (self.file, segments.growing) = (Some((file, byte_count)), Some((name, index)));
        }
        for name in names {
            let [path, index_path] =
                [SEGMENT_EXTENSION, INDEX_EXTENSION].map(|extension| format_path(name, directory, extension));
            if !index_path.exists() {
                write_index(&index_path, &index_segment(&path)?.0)?;
            }
            let byte_count = path.metadata()?.len() + index_path.metadata()?.len();
            match name.origin {
                Some(_) => drop(segments.adopted.insert(name, byte_count)),
                None => segments.full.push_back((name, byte_count)),
            }
        }
        *self.store.segments.lock() = segments;
        self.delete_old_segments()
    }

    fn write_block(&mut self, runs: &[TurnRun]) -> Result<()> {
        if self.file.is_none() {
            let earliest = runs.iter().flat_map(TurnRun::iter_turns).map(|turn| turn.view.get_time()).min();
            // Both levels of the directory may be new.
            self.store.directory.ancestors().skip(1).take(2).try_for_each(sync_directory)?;
            self.store.segments.lock().growing = Some(self.create_segment(1, earliest.unwrap_or_default())?);
        }
        let (mut content, mut block) = (Vec::with_capacity(2 * RUN_BYTES), Vec::new());
        runs.iter().for_each(|run| append_encoded(&mut content, run));
        append_block(&mut block, &content);
        let (file, byte_count) = self.file.as_mut().expect("a segment was created");
        file.write_all(&block)?;
        if let Some((_, index)) = &mut self.store.segments.lock().growing {
            runs.iter().for_each(|run| index.add_run(run, *byte_count as u32));
        }
        *byte_count += block.len() as u64;
        if *byte_count >= (self.store.max_bytes / SEGMENT_COUNT).min(MAX_SEGMENT_BYTES) {
            file.sync_data()?;
            self.start_next_segment()?;
        }
        self.delete_old_segments()
    }

    /// A segment counts as full only when the next one exists, so a torn index is never read.
    fn start_next_segment(&mut self) -> Result<()> {
        let (name, index) = self.store.segments.lock().growing.clone().expect("a segment is growing");
        let index_bytes = write_index(&format_path(name, &self.store.directory, INDEX_EXTENSION), &index)?;
        let byte_count = self.get_growing_bytes() + index_bytes;
        let next = self.create_segment(name.number + 1, index.get_latest_timestamp().unwrap_or_default())?;
        let mut segments = self.store.segments.lock();
        segments.full.push_back((name, byte_count));
        segments.growing = Some(next);
        Ok(())
    }

    fn create_segment(&mut self, number: u64, start: Timestamp) -> Result<(SegmentName, SegmentIndex)> {
        let name = SegmentName { number, origin: None, start_time_ms: start.0 / 1_000_000 };
        self.file = Some((File::create(format_path(name, &self.store.directory, SEGMENT_EXTENSION))?, 0));
        sync_directory(&self.store.directory)?;
        Ok((name, SegmentIndex::default()))
    }

    fn get_growing_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, |(_, byte_count)| *byte_count)
    }

    fn delete_old_segments(&self) -> Result<()> {
        self.store.segments.lock().growing_bytes = self.get_growing_bytes();
        self.store.delete_old_segments()
    }
}

impl Segments {
    fn pop_oldest(&mut self) -> Option<(SegmentName, u64)> {
        let oldest_adopted = self.adopted.keys().next();
        let own = self.full.pop_front_if(|(name, _)| oldest_adopted.is_none_or(|adopted| *name < *adopted));
        own.or_else(|| self.adopted.pop_first())
    }
}

impl RecordStore {
    /// Also updates the report.
    pub(super) fn delete_old_segments(&self) -> Result<()> {
        let mut segments = self.segments.lock();
        let byte_counts = segments.full.iter().map(|(_, byte_count)| byte_count).chain(segments.adopted.values());
        let mut stored_bytes = segments.growing_bytes + byte_counts.sum::<u64>();
        let (limit_bytes, mut expired) = (self.quota.update_limit(stored_bytes), Vec::new());
        while stored_bytes > limit_bytes
            && let Some((name, byte_count)) = segments.pop_oldest()
        {
            stored_bytes -= byte_count;
            expired.push(name);
        }
        let oldest = segments.full.front().map(|full| full.0).or(segments.growing.as_ref().map(|growing| growing.0));
        drop(segments);
        *self.report.lock() = RecordReport {
            is_archive_failing: false,
            stored_bytes,
            max_bytes: self.max_bytes,
            start_time_ms: oldest.map(|name| name.start_time_ms),
            has_expired_turns: oldest.is_some_and(|name| name.number > 1),
        };
        for name in expired {
            for extension in [INDEX_EXTENSION, SEGMENT_EXTENSION] {
                match fs::remove_file(format_path(name, &self.directory, extension)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }
}

/// Returns the size of the file.
pub(super) fn write_index(path: &Path, index: &SegmentIndex) -> io::Result<u64> {
    let (mut file, encoded) = (File::create(path)?, index.encode());
    file.write_all(&encoded)?;
    file.sync_data()?;
    Ok(encoded.len() as u64)
}

/// Indexes the intact blocks, and also returns the offset at which the last one ends.
pub(super) fn index_segment(path: &Path) -> Result<(SegmentIndex, u64)> {
    let (bytes, mut index) = (fs::read(path)?, SegmentIndex::default());
    let (mut offset, mut intact_bytes) = (0, 0);
    while let Some(block) = get_block_bytes(&bytes[offset..]).ok().and_then(|length| bytes[offset..].get(..length)) {
        if let Ok(content) = split_block(&mut &block[..]).and_then(decompress_payload) {
            decode_sequence(&content).for_each(|run| index.add_run(&run, offset as u32));
            intact_bytes = offset + block.len();
        }
        offset += block.len();
    }
    Ok((index, intact_bytes as u64))
}
