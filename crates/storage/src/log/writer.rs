//! Group commit: the batches of one call become one frame.

use std::{
    io,
    sync::Arc,
    thread::{self, JoinHandle},
};

use super::{
    LogBatch, LogHandle, LogSequence, LogWitness,
    format::{BLOCK_CONTENT_BYTES, FIRST_FRAME_OFFSET, FrameHeader, Header, compute_frame_bytes, encode_sectors},
    parity::add_blocks,
    pool::SegmentPool,
    segment::Segment,
};
use crate::{BLOCK_BYTES, StorageError, disk::BlockBuffer};

/// The one writer of a log. It belongs to the sync thread. After an error, every later call fails too, because a
/// repeated sync can succeed without having written the data.
pub struct LogWriter {
    pool: Arc<SegmentPool>,
    maintenance_thread: Option<JoinHandle<()>>,
    segment: Segment,
    /// The offset of the next frame in `segment`.
    offset: u64,
    written_sequence: LogSequence,
    buffer: BlockBuffer,
    has_failed: bool,
    /// Recovery discarded a last frame that was corrupt and not merely torn, so it may have been synced.
    pub(crate) had_corrupt_tail: bool,
    pub(crate) witness: Option<LogWitness>,
}

impl LogWriter {
    /// Continues the log at `offset` of `segment`, which is the last used segment of `pool`.
    pub(super) fn new(pool: SegmentPool, segment: Segment, offset: u64) -> Result<Self, StorageError> {
        let pool = Arc::new(pool);
        pool.request_maintenance(pool.lock_state());
        pool.take_error()?;
        let spawn_thread = || {
            let pool = pool.clone();
            thread::Builder::new().name("log-maintenance".into()).spawn(move || pool.run_until_closed())
        };
        let maintenance_thread = (pool.options.has_maintenance_thread.then(spawn_thread).transpose())
            .map_err(StorageError::wrap_io("start the maintenance thread of", pool.disk.get_path()))?;
        let (written_sequence, buffer) = (pool.get_durable_sequence(), BlockBuffer::default());
        let writer = Self {
            pool,
            maintenance_thread,
            segment,
            offset,
            written_sequence,
            buffer,
            has_failed: false,
            had_corrupt_tail: false,
            witness: None,
        };
        drop(writer.pool.wait_for_spares(1)?);
        Ok(writer)
    }

    pub(crate) fn log_id(&self) -> u64 {
        self.segment.log_id
    }

    pub fn get_handle(&self) -> LogHandle {
        LogHandle::new(self.pool.clone())
    }

    /// Makes consecutive `batches` durable with one write and one sync, and returns the durable sequence.
    pub fn commit_batches(&mut self, batches: &[LogBatch]) -> Result<LogSequence, StorageError> {
        self.write_batches(batches)?;
        self.sync_writes()
    }

    /// The first half of [`Self::commit_batches`]. It first syncs the previous write, if that has not been done.
    pub fn write_batches(&mut self, batches: &[LogBatch]) -> Result<(), StorageError> {
        self.sync_writes()?;
        let result = self.pool.take_error().and_then(|()| self.write_frame(batches));
        result.inspect_err(|_| self.has_failed = true)
    }

    /// The second half of [`Self::commit_batches`].
    pub fn sync_writes(&mut self) -> Result<LogSequence, StorageError> {
        if self.has_failed {
            let source = io::Error::other("an earlier write or sync failed");
            return Err(StorageError::wrap_io("write", &self.segment.path)(source));
        }
        if self.pool.get_durable_sequence() < self.written_sequence {
            self.segment.sync_data().inspect_err(|_| self.has_failed = true)?;
            if let Some(witness) = &mut self.witness {
                if self.pool.take_abandonment_request() {
                    witness.abandon_inactive_branches();
                }
                witness.write_sequence(self.written_sequence);
            }
            self.pool.set_durable_sequence(self.written_sequence);
        }
        Ok(self.written_sequence)
    }

    fn write_frame(&mut self, batches: &[LogBatch]) -> Result<(), StorageError> {
        let first_sequence = self.written_sequence.next();
        let payload_bytes = batches.iter().map(LogBatch::byte_count).sum();
        if payload_bytes == 0 {
            return Ok(());
        }
        let frame_bytes = BLOCK_BYTES + compute_frame_bytes(payload_bytes);
        // A segment of format version 1 has no `created_length`, so the writer leaves it at once.
        let is_full = self.segment.created_length.is_none_or(|length| self.offset + frame_bytes as u64 > length);
        if is_full && self.offset > FIRST_FRAME_OFFSET {
            (self.segment, self.offset) = (self.pool.take_spare(&self.segment, first_sequence)?, FIRST_FRAME_OFFSET);
        }

        let frame = self.buffer.allocate_slice(frame_bytes);
        let (parity, content) = frame.split_at_mut(BLOCK_BYTES);
        let (payload, padding) = content[FrameHeader::ENCODED_BYTES..].split_at_mut(payload_bytes);
        padding.fill(0);
        let (mut next_sequence, mut copied_bytes) = (first_sequence, 0);
        for batch in batches {
            assert_eq!(batch.first_sequence(), next_sequence, "a batch does not continue the log's sequence");
            payload[copied_bytes..][..batch.byte_count()].copy_from_slice(batch.as_bytes());
            copied_bytes += batch.byte_count();
            next_sequence = batch.next_sequence();
        }
        let header = FrameHeader {
            log_id: self.segment.log_id,
            segment_number: self.segment.number,
            first_sequence: first_sequence.0,
            record_count: next_sequence.0 - first_sequence.0,
            payload_bytes: payload_bytes as u64,
            payload_checksum: crc32fast::hash(payload),
        };
        header.encode_into(content);
        let content_bytes = FrameHeader::ENCODED_BYTES + payload_bytes;
        parity.fill(0);
        add_blocks(parity, &content[..content_bytes]);
        encode_sectors(parity, content_bytes.min(BLOCK_CONTENT_BYTES));
        encode_sectors(content, content_bytes);

        let frame = &frame[BLOCK_BYTES - self.segment.parity_bytes..];
        self.segment.write_frame(frame, self.offset)?;
        self.offset += frame.len() as u64;
        self.written_sequence = next_sequence.previous();
        Ok(())
    }
}

/// Waits for maintenance to end, so that the log can be opened again. It does not sync.
impl Drop for LogWriter {
    fn drop(&mut self) {
        self.pool.close();
        if self.maintenance_thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the log maintenance thread panicked");
        }
    }
}
