//! The write-ahead log.
#![allow(unused_variables, dead_code)]

mod batch;

use std::{ops::ControlFlow, sync::Arc};

pub use batch::{LogBatch, LogSequence, MAX_RECORD_BYTES};

use crate::{Disk, StorageError};

#[derive(Clone, Debug)]
pub struct LogOptions {
    /// Marks the frames of a new log. It must be unpredictable, so that application data cannot imitate a frame.
    pub log_id: u64,
    /// The size of a segment while the log is short. A multiple of 4096, at least 8192.
    pub min_segment_bytes: u64,
    /// Segments grow with the retained log up to this size.
    pub max_segment_bytes: u64,
    /// Whether a thread prepares and recycles segments. Without it, that work is done within the calls.
    pub has_maintenance_thread: bool,
}

impl LogOptions {
    /// Small segments and no thread, so that a run is deterministic and rotates often.
    pub fn for_simulation(log_id: u64) -> Self {
        Self { log_id, min_segment_bytes: 32 << 10, max_segment_bytes: 128 << 10, has_maintenance_thread: false }
    }
}

/// Opens the log on `disk`, or creates it if the disk is empty. `log_start` is [`crate::StateReader::get_log_start`].
///
/// It verifies the records from `log_start` on and discards a torn tail. It returns [`StorageError::Damaged`] if a
/// record is missing that is known to have been synced.
pub fn open_log(disk: Arc<dyn Disk>, options: LogOptions, log_start: LogSequence) -> Result<LogWriter, StorageError> {
    todo!()
}

/// The one writer of a log. It belongs to the sync thread.
pub struct LogWriter;

impl LogWriter {
    pub fn get_handle(&self) -> LogHandle {
        todo!()
    }

    /// Makes consecutive `batches` durable with one write and one sync, and returns the durable sequence.
    pub fn commit_batches(&mut self, batches: &[LogBatch]) -> Result<LogSequence, StorageError> {
        self.write_batches(batches)?;
        self.sync_writes()
    }

    /// The first half of [`Self::commit_batches`]. It first syncs the previous write, if that has not been done.
    pub fn write_batches(&mut self, batches: &[LogBatch]) -> Result<(), StorageError> {
        todo!()
    }

    /// The second half of [`Self::commit_batches`].
    pub fn sync_writes(&mut self) -> Result<LogSequence, StorageError> {
        todo!()
    }
}

/// Reads and truncates the log from any thread.
#[derive(Clone)]
pub struct LogHandle;

impl LogHandle {
    /// Returns the sequence of the last durable record, or 0.
    pub fn get_durable_sequence(&self) -> LogSequence {
        todo!()
    }

    /// Returns the sequence of the oldest record that can be read.
    pub fn get_first_sequence(&self) -> LogSequence {
        todo!()
    }

    /// Returns the size of the segments that hold records.
    pub fn get_retained_bytes(&self) -> u64 {
        todo!()
    }

    /// Passes the durable records from `first_sequence` on to `visit`, in order, until it breaks.
    pub fn read_records(
        &self,
        first_sequence: LogSequence,
        visit: impl FnMut(LogSequence, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        todo!()
    }

    /// Lets the log recycle the segments whose records all precede `sequence`, which must not exceed the
    /// [`crate::Checkpoint::log_start`] of the last applied checkpoint. With a maintenance thread, it does no I/O.
    pub fn truncate_below(&self, sequence: LogSequence) {
        todo!()
    }
}
