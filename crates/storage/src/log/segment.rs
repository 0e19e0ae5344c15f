//! One segment file, and sequential reads of its frames.

use std::path::PathBuf;

use super::{
    LogSequence,
    format::{
        BLOCK_CONTENT_BYTES, FIRST_FRAME_OFFSET, FORMAT_VERSION, FrameHeader, Header, LengthHeader, MAGIC,
        MIN_FRAME_BYTES, SECTOR_BYTES, SegmentHeader, compute_frame_bytes, decode_sectors, encode_sectors,
        format_segment_name, is_sector_corrupt,
    },
    parity::{add_blocks, restore_block},
};
use crate::{BLOCK_BYTES, Disk, DiskFile, StorageError, disk::BlockBuffer};

/// The name of a segment until it is filled with zeros and synced.
pub(super) const TEMPORARY_NAME: &str = "segment.tmp";
/// Small enough that a commit does not queue long behind one write.
const ZERO_FILL_CHUNK_BYTES: u64 = 256 << 10;
const READ_AHEAD_BYTES: usize = 2 << 20;

pub(super) struct Segment {
    pub number: u64,
    pub log_id: u64,
    /// The length in whole blocks, in bytes.
    pub length: u64,
    /// The `length` before any frame was written. `None` in format version 1.
    pub created_length: Option<u64>,
    /// The size of each frame's parity. It is 0 before format version 3.
    pub parity_bytes: usize,
    pub path: PathBuf,
    file: Box<dyn DiskFile>,
}

impl Segment {
    /// Durably creates a segment. Its blocks are written, so that later syncs change no file system metadata.
    pub(super) fn create(disk: &dyn Disk, number: u64, log_id: u64, length: u64) -> Result<Self, StorageError> {
        let fill_file = || {
            let file = disk.create_file(TEMPORARY_NAME)?;
            let mut buffer = BlockBuffer::default();
            let chunk = buffer.allocate_slice(length.min(ZERO_FILL_CHUNK_BYTES) as usize);
            SegmentHeader { magic: MAGIC, format_version: FORMAT_VERSION, log_id }.encode_into(chunk);
            LengthHeader { created_length: length }.encode_into(&mut chunk[SegmentHeader::ENCODED_BYTES..]);
            for offset in (0..length).step_by(chunk.len()) {
                file.write_all_at(&chunk[..chunk.len().min((length - offset) as usize)], offset)?;
                chunk[..BLOCK_BYTES].fill(0);
            }
            file.sync_data().map(|()| file)
        };
        let file = fill_file().map_err(StorageError::wrap_io("create a log segment in", disk.get_path()))?;
        let path = rename_durably(disk, TEMPORARY_NAME, number)?;
        Ok(Self { number, log_id, length, created_length: Some(length), parity_bytes: BLOCK_BYTES, path, file })
    }

    /// Opens a segment and checks its header.
    pub(super) fn open(disk: &dyn Disk, number: u64) -> Result<Self, StorageError> {
        let name = format_segment_name(number);
        let path = disk.get_path().join(&name);
        let file = disk.open_file(&name).map_err(StorageError::wrap_io("open", &path))?;
        let length = file.get_length().map_err(StorageError::wrap_io("get the length of", &path))?;
        let length = length - length % BLOCK_BYTES as u64;
        let segment = Self { number, log_id: 0, length, created_length: None, parity_bytes: 0, path, file };

        let mut reader = SegmentReader::new(&segment, 0);
        let block = reader.read_blocks(0, BLOCK_BYTES)?.unwrap_or_default();
        let build_header_error = || StorageError::from_damage(&segment.path, "the segment header is invalid");
        let header = SegmentHeader::decode_from(block).filter(|header| header.magic == MAGIC);
        let SegmentHeader { format_version, log_id, .. } = header.ok_or_else(build_header_error)?;
        match format_version {
            1 => Ok(Self { log_id, ..segment }),
            2 | FORMAT_VERSION => {
                let LengthHeader { created_length } =
                    LengthHeader::decode_from(&block[SegmentHeader::ENCODED_BYTES..]).ok_or_else(build_header_error)?;
                if length < created_length {
                    let reason = format!("the segment was truncated from created_length={created_length}");
                    return Err(StorageError::from_damage(&segment.path, reason));
                }
                let parity_bytes = if format_version == 2 { 0 } else { BLOCK_BYTES };
                Ok(Self { log_id, created_length: Some(created_length), parity_bytes, ..segment })
            }
            found => Err(StorageError::UnsupportedFormat { path: segment.path, found, supported: FORMAT_VERSION }),
        }
    }

    pub(super) fn is_version_1(&self) -> bool {
        self.created_length.is_none()
    }

    /// Returns true if the header states the present length and the current format.
    pub(super) fn is_recyclable(&self) -> bool {
        self.created_length == Some(self.length) && self.parity_bytes > 0
    }

    pub(super) fn write_frame(&mut self, frame: &[u8], offset: u64) -> Result<(), StorageError> {
        let end = offset + frame.len() as u64;
        if end > self.length {
            self.write_blocks(BlockBuffer::default().allocate_slice(BLOCK_BYTES), end - BLOCK_BYTES as u64)?;
            self.sync_data()?;
            self.length = end;
        }
        self.write_blocks(frame, offset)
    }

    fn write_blocks(&self, blocks: &[u8], offset: u64) -> Result<(), StorageError> {
        self.file.write_all_at(blocks, offset).map_err(StorageError::wrap_io("write", &self.path))
    }

    pub(super) fn sync_data(&self) -> Result<(), StorageError> {
        self.file.sync_data().map_err(StorageError::wrap_io("sync", &self.path))
    }

    pub(super) fn erase_first_frame(&mut self) -> Result<(), StorageError> {
        self.write_frame(BlockBuffer::default().allocate_slice(MIN_FRAME_BYTES), FIRST_FRAME_OFFSET)?;
        self.sync_data()
    }

    /// Returns the first sequence of the first frame, if its header is valid.
    pub(super) fn read_first_sequence(&self) -> Result<Option<LogSequence>, StorageError> {
        let header = SegmentReader::new(self, 0).read_frame_header(FIRST_FRAME_OFFSET + self.parity_bytes as u64)?;
        Ok(header.map(|header| LogSequence(header.first_sequence)))
    }

    fn decode_frame_header(&self, block: &[u8]) -> Option<FrameHeader> {
        FrameHeader::decode_from(block)
            .filter(|header| header.log_id == self.log_id && header.segment_number == self.number)
    }

    pub(super) fn start_reading(&self) -> SegmentReader<'_> {
        SegmentReader::new(self, READ_AHEAD_BYTES)
    }
}

/// Makes the file `old_name` the segment `number`, and returns its path.
pub(super) fn rename_durably(disk: &dyn Disk, old_name: &str, number: u64) -> Result<PathBuf, StorageError> {
    let name = format_segment_name(number);
    let path = disk.get_path().join(&name);
    let result = disk.rename_file(old_name, &name).and_then(|()| disk.sync_directory());
    result.map_err(StorageError::wrap_io("rename a log segment to", &path))?;
    Ok(path)
}

pub(super) fn remove_durably(disk: &dyn Disk, name: &str) -> Result<(), StorageError> {
    let result = disk.remove_file(name).and_then(|()| disk.sync_directory());
    result.map_err(StorageError::wrap_io("remove", &disk.get_path().join(name)))
}

/// A position in a segment, with a read-ahead buffer.
pub(super) struct SegmentReader<'a> {
    segment: &'a Segment,
    /// The offset of the next frame.
    pub offset: u64,
    read_ahead_bytes: usize,
    buffer: BlockBuffer,
    buffered_offset: u64,
    buffered_bytes: usize,
    /// The content of the last frame that was read.
    content: Vec<u8>,
}

impl<'a> SegmentReader<'a> {
    fn new(segment: &'a Segment, read_ahead_bytes: usize) -> Self {
        let buffer = BlockBuffer::default();
        Self {
            segment,
            offset: FIRST_FRAME_OFFSET,
            read_ahead_bytes,
            buffer,
            buffered_offset: 0,
            buffered_bytes: 0,
            content: Vec::new(),
        }
    }

    /// Returns the header and the payload of the next frame, and moves past it, if it is valid and starts with
    /// `expected_sequence`.
    pub(super) fn read_frame(
        &mut self,
        expected_sequence: LogSequence,
    ) -> Result<Option<(FrameHeader, &[u8])>, StorageError> {
        let offset = self.get_header_offset();
        let Some(header) = self.read_frame_header(offset)? else { return Ok(None) };
        if header.first_sequence != expected_sequence.0 || header.payload_bytes > self.segment.length {
            return Ok(None);
        }
        let (payload_bytes, is_version_1) = (header.payload_bytes as usize, self.segment.is_version_1());
        let frame_bytes = if is_version_1 {
            (FrameHeader::ENCODED_BYTES + payload_bytes).next_multiple_of(BLOCK_BYTES)
        } else {
            compute_frame_bytes(payload_bytes)
        };
        if self.read_blocks(offset, frame_bytes)?.is_none() {
            return Ok(None);
        }
        let frame = &self.buffer.get_slice(self.buffered_bytes)[(offset - self.buffered_offset) as usize..];
        let content = if is_version_1 {
            frame
        } else {
            decode_sectors(&frame[..frame_bytes], &mut self.content);
            &self.content
        };
        let payload = &content[FrameHeader::ENCODED_BYTES..][..payload_bytes];
        if crc32fast::hash(payload) != header.payload_checksum {
            return Ok(None);
        }
        self.offset = offset + frame_bytes as u64;
        Ok(Some((header, payload)))
    }

    fn get_header_offset(&self) -> u64 {
        self.offset + self.segment.parity_bytes as u64
    }

    /// Returns true if the invalid frame at the position has a sector that a torn write does not explain. It fails if
    /// the file ends within the frame.
    pub(super) fn is_frame_corrupt(&mut self) -> Result<bool, StorageError> {
        let (segment, offset) = (self.segment, self.get_header_offset());
        if segment.is_version_1() || offset >= segment.length {
            return Ok(false);
        }
        let header = self.read_frame_header(offset)?;
        let frame_bytes = header.map_or(SECTOR_BYTES, |header| compute_frame_bytes(header.payload_bytes as usize));
        let byte_count = frame_bytes.min((segment.length - offset) as usize);
        if byte_count < frame_bytes && segment.parity_bytes > 0 {
            let reason = format!("the segment was truncated within a frame of frame_bytes={frame_bytes}");
            return Err(StorageError::from_damage(&segment.path, reason));
        }
        let blocks = self.read_blocks(offset, byte_count.next_multiple_of(BLOCK_BYTES))?;
        Ok(blocks.is_some_and(|blocks| blocks[..byte_count].chunks(SECTOR_BYTES).any(is_sector_corrupt)))
    }

    /// Durably completes the invalid frame at the position and returns true, if it starts with `sequence` and lacks
    /// only one block.
    pub(super) fn repair_frame(&mut self, sequence: LogSequence) -> Result<bool, StorageError> {
        let (segment, offset, mut parity, mut content) =
            (self.segment, self.get_header_offset(), Vec::new(), Vec::new());
        let Some(block) = self.read_blocks(self.offset, BLOCK_BYTES)?.filter(|_| segment.parity_bytes > 0) else {
            return Ok(false);
        };
        decode_sectors(block, &mut parity);
        // The stored header can be that of a torn frame, which this one has overwritten.
        let headers = [self.read_frame_header(offset)?, self.restore_header(&parity)?];
        for header in headers.iter().flatten().filter(|header| header.first_sequence == sequence.0) {
            let Some(blocks) = self.read_blocks(offset, compute_frame_bytes(header.payload_bytes as usize))? else {
                continue;
            };
            decode_sectors(blocks, &mut content);
            if let Some((index, restored)) = restore_block(header, &parity, &content) {
                let mut buffer = BlockBuffer::default();
                let block = buffer.allocate_slice(BLOCK_BYTES);
                block[..BLOCK_CONTENT_BYTES].copy_from_slice(&restored);
                encode_sectors(block, BLOCK_CONTENT_BYTES);
                let offset = offset + (index * BLOCK_BYTES) as u64;
                tracing::warn!(path = ?segment.path, offset, "restoring a block of the last log write from its parity");
                return segment.write_blocks(block, offset).and_then(|()| segment.sync_data()).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Derives the header of the frame at the position from its other blocks, by trying each length.
    fn restore_header(&mut self, parity: &[u8]) -> Result<Option<FrameHeader>, StorageError> {
        let (mut encoded, mut frame_bytes) = (parity[..FrameHeader::ENCODED_BYTES].to_vec(), BLOCK_BYTES);
        loop {
            let header = self.segment.decode_frame_header(&encoded);
            if header.is_some_and(|header| compute_frame_bytes(header.payload_bytes as usize) == frame_bytes) {
                return Ok(header);
            }
            let Some(block) = self.read_blocks(self.get_header_offset() + frame_bytes as u64, BLOCK_BYTES)? else {
                return Ok(None);
            };
            add_blocks(&mut encoded, &block[..FrameHeader::ENCODED_BYTES]);
            frame_bytes += BLOCK_BYTES;
        }
    }

    /// Returns the header of any frame at or after the position whose records all follow `sequence`.
    pub(super) fn find_frame_after(&mut self, sequence: LogSequence) -> Result<Option<FrameHeader>, StorageError> {
        for offset in (self.offset..self.segment.length).step_by(BLOCK_BYTES) {
            if let Some(header) = self.read_frame_header(offset)?.filter(|header| header.first_sequence > sequence.0) {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    fn read_frame_header(&mut self, offset: u64) -> Result<Option<FrameHeader>, StorageError> {
        let segment = self.segment;
        Ok(self.read_blocks(offset, BLOCK_BYTES)?.and_then(|block| segment.decode_frame_header(block)))
    }

    /// Returns `None` if the range extends past the end of the segment.
    fn read_blocks(&mut self, offset: u64, byte_count: usize) -> Result<Option<&[u8]>, StorageError> {
        let end = offset + byte_count as u64;
        if end > self.segment.length {
            return Ok(None);
        }
        let buffered = self.buffered_offset..self.buffered_offset + self.buffered_bytes as u64;
        if offset < buffered.start || end > buffered.end {
            // The start of a frame that crosses the end of the buffer is not read again.
            let kept =
                if buffered.contains(&offset) { (offset - buffered.start) as usize..self.buffered_bytes } else { 0..0 };
            let read_bytes = byte_count.max(self.read_ahead_bytes).min((self.segment.length - offset) as usize);
            self.buffered_bytes = 0;
            let unread = &mut self.buffer.shift_slice(kept.clone(), read_bytes)[kept.len()..];
            let result = self.segment.file.read_exact_at(unread, offset + kept.len() as u64);
            result.map_err(StorageError::wrap_io("read", &self.segment.path))?;
            (self.buffered_offset, self.buffered_bytes) = (offset, read_bytes);
        }
        Ok(Some(&self.buffer.get_slice(self.buffered_bytes)[(offset - self.buffered_offset) as usize..][..byte_count]))
    }
}
