//! Copies whole segments from a drained node to another, where they expire in order of age with that node's own.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
};

use anyhow::{Result, ensure};
use vatline_model::admin::record::{SegmentName, SegmentPart};
use vatline_storage::sync_directory;

use super::{
    INDEX_EXTENSION, RecordStore, SEGMENT_EXTENSION, format_path,
    writer::{index_segment, write_index},
};

pub(super) const PARTIAL_EXTENSION: &str = "partial";
const PART_BYTES: u64 = 512 << 10;

impl RecordStore {
    /// Returns each segment that is not empty, with its size.
    pub fn list_segments(&self) -> Vec<(SegmentName, u64)> {
        let segments = self.segments.lock();
        let own = segments.full.iter().map(|(name, _)| name).chain(segments.growing.iter().map(|(name, _)| name));
        let names: Vec<_> = segments.adopted.keys().chain(own).copied().collect();
        drop(segments);
        let measure = |name| Some((name, self.read_file(name, SEGMENT_EXTENSION, |file| Ok(file.metadata()?.len()))?));
        names.into_iter().filter_map(measure).filter(|(_, byte_count)| *byte_count > 0).collect()
    }

    pub fn read_segment(&self, name: SegmentName, offset: u64) -> Result<SegmentPart> {
        let file = File::open(format_path(name, &self.directory, SEGMENT_EXTENSION))?;
        let remaining_bytes = file.metadata()?.len().saturating_sub(offset);
        let mut data = vec![0; remaining_bytes.min(PART_BYTES) as usize];
        file.read_exact_at(&mut data, offset)?;
        Ok(SegmentPart { name, offset, data: data.into(), is_last: remaining_bytes <= PART_BYTES })
    }

    /// Only one thread may call it. A segment that has grown replaces its earlier copy.
    pub fn adopt_segment(&self, SegmentPart { name, offset, data, is_last }: SegmentPart) -> Result<()> {
        ensure!(self.max_bytes > 0, "the node has record.max_bytes=0");
        ensure!(name.origin.is_some(), "an adopted segment needs an origin");
        let [partial_path, path, index_path] = [PARTIAL_EXTENSION, SEGMENT_EXTENSION, INDEX_EXTENSION]
            .map(|extension| format_path(name, &self.directory, extension));
        let file = File::options().write(true).create(true).truncate(false).open(&partial_path)?;
        let received_bytes = file.metadata()?.len();
        ensure!(offset <= received_bytes, "offset={offset} does not follow received_bytes={received_bytes}");
        file.write_all_at(&data, offset)?;
        if !is_last {
            return Ok(());
        }
        file.sync_data()?;
        // A start rebuilds a missing index, and trusts an existing one.
        if index_path.exists() {
            fs::remove_file(&index_path)?;
            sync_directory(&self.directory)?;
        }
        fs::rename(&partial_path, &path)?;
        let index_bytes = write_index(&partial_path, &index_segment(&path)?.0)?;
        fs::rename(&partial_path, index_path)?;
        sync_directory(&self.directory)?;
        self.segments.lock().adopted.insert(name, file.metadata()?.len() + index_bytes);
        self.delete_old_segments()
    }
}
