//! Access to the log beside the writer: reading retained records, and truncation.

use std::{ops::ControlFlow, sync::Arc};

use super::{LogSequence, batch::split_records, pool::SegmentPool, segment::Segment};
use crate::StorageError;

/// Reads and truncates the log from any thread.
#[derive(Clone)]
pub struct LogHandle {
    pool: Arc<SegmentPool>,
}

impl LogHandle {
    pub(super) fn new(pool: Arc<SegmentPool>) -> Self {
        Self { pool }
    }

    /// Returns the sequence of the last durable record, or 0.
    pub fn get_durable_sequence(&self) -> LogSequence {
        self.pool.get_durable_sequence()
    }

    /// Declares that this copy of the log continues the replicas of its original. From the next sync on, the witness reports
    /// every other copy as rolled back.
    pub fn abandon_other_copies(&self) {
        self.pool.request_abandonment();
    }

    /// Returns the sequence of the oldest record that can be read.
    pub fn get_first_sequence(&self) -> LogSequence {
        self.pool.lock_state().used[0].first_sequence
    }

    /// Returns the size of the segments that hold records.
    pub fn get_retained_bytes(&self) -> u64 {
        self.pool.lock_state().get_used_bytes()
    }

    /// Passes the durable records from `first_sequence` on to `visit`, in order, until it breaks. Records that become
    /// durable during the call are left out. It returns [`StorageError::Truncated`] if truncation overtakes it.
    pub fn read_records(
        &self,
        first_sequence: LogSequence,
        mut visit: impl FnMut(LogSequence, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let end = self.get_durable_sequence().next();
        let mut sequence = first_sequence.max(LogSequence::FIRST);
        while sequence < end {
            match self.read_segment(&mut sequence, end, &mut visit) {
                Ok(ControlFlow::Continue(())) => {}
                Ok(ControlFlow::Break(())) => break,
                // A segment that was recycled during the read looks missing or damaged.
                Err(error) => return self.find_segment(sequence).and(Err(error)),
            }
        }
        Ok(())
    }

    /// Lets the log recycle the segments whose records all precede `sequence`, which must not exceed the
    /// [`crate::Checkpoint::log_start`] of the last applied checkpoint. With a maintenance thread, it does no I/O.
    pub fn truncate_below(&self, sequence: LogSequence) {
        self.pool.truncate_below(sequence);
    }

    /// Visits the records of one segment from `sequence` up to `end`, and advances `sequence` past them.
    fn read_segment(
        &self,
        sequence: &mut LogSequence,
        end: LogSequence,
        visit: &mut impl FnMut(LogSequence, &[u8]) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, StorageError> {
        let (number, mut frame_sequence, segment_end) = self.find_segment(*sequence)?;
        let segment = Segment::open(&*self.pool.disk, number)?;
        let mut reader = segment.start_reading();
        while frame_sequence < segment_end.unwrap_or(end).min(end) {
            let offset = reader.offset;
            let Some((header, payload)) = reader.read_frame(frame_sequence)? else {
                let reason = format!("the frame at offset={offset} with sequence={frame_sequence} is invalid");
                return Err(StorageError::from_damage(&segment.path, reason));
            };
            if header.get_next_sequence() > *sequence {
                let mut records = split_records(frame_sequence, payload).skip_while(|record| record.0 < *sequence);
                if records.try_for_each(|(sequence, record)| visit(sequence, record)).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                *sequence = header.get_next_sequence();
            }
            frame_sequence = header.get_next_sequence();
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the number and the first sequence of the segment that holds `sequence`, and the first sequence of the
    /// next segment.
    fn find_segment(&self, sequence: LogSequence) -> Result<(u64, LogSequence, Option<LogSequence>), StorageError> {
        let used = &self.pool.lock_state().used;
        let next_index = used.partition_point(|segment| segment.first_sequence <= sequence);
        let Some(index) = next_index.checked_sub(1) else {
            return Err(StorageError::Truncated { sequence, first_retained: used[0].first_sequence });
        };
        Ok((used[index].number, used[index].first_sequence, used.get(next_index).map(|next| next.first_sequence)))
    }
}
