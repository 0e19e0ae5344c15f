//! The buffer in which the protocol thread collects log records.
//!
//! It holds records in their disk encoding: a 32-bit little-endian length, then the bytes.

use std::{fmt, mem};

use serde::{Deserialize, Serialize};

/// The maximum length of one log record, in bytes.
pub const MAX_RECORD_BYTES: usize = 1 << 30;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Numbers the records of a node's log from 1, without gaps. The default, 0, precedes every record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogSequence(pub u64);

impl LogSequence {
    pub const FIRST: Self = Self(1);

    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    #[must_use]
    pub(super) fn previous(self) -> Self {
        Self(self.0 - 1)
    }
}

impl fmt::Display for LogSequence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Consecutive records that have not been written yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogBatch {
    first_sequence: LogSequence,
    record_count: u64,
    encoded: Vec<u8>,
}

impl LogBatch {
    /// Returns an empty batch whose first record gets `first_sequence`. After recovery, that is the successor of
    /// [`crate::LogHandle::get_durable_sequence`].
    pub fn new(first_sequence: LogSequence) -> Self {
        assert!(first_sequence >= LogSequence::FIRST, "first_sequence must be at least 1");
        Self { first_sequence, record_count: 0, encoded: Vec::new() }
    }

    /// Appends the record that `encode` pushes onto the buffer. `encode` must leave the existing bytes unchanged.
    pub fn append_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> LogSequence {
        let record_offset = self.encoded.len() + LENGTH_BYTES;
        self.encoded.extend_from_slice(&[0; LENGTH_BYTES]);
        encode(&mut self.encoded);
        let record_bytes = self.encoded[record_offset..].len();
        assert!(record_bytes <= MAX_RECORD_BYTES, "record_bytes={record_bytes} exceeds {MAX_RECORD_BYTES}");
        self.encoded[record_offset - LENGTH_BYTES..record_offset].copy_from_slice(&(record_bytes as u32).to_le_bytes());
        self.record_count += 1;
        self.last_sequence()
    }

    pub fn append_bytes(&mut self, record: &[u8]) -> LogSequence {
        self.append_with(|buffer| buffer.extend_from_slice(record))
    }

    /// Removes the records, and leaves an empty batch that continues their sequence. It allocates once.
    pub fn take_records(&mut self) -> Self {
        let encoded = Vec::with_capacity(self.encoded.len().min(1 << 20).next_power_of_two());
        mem::replace(self, Self { first_sequence: self.next_sequence(), record_count: 0, encoded })
    }

    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    pub fn record_count(&self) -> u64 {
        self.record_count
    }

    pub fn byte_count(&self) -> usize {
        self.encoded.len()
    }

    pub fn first_sequence(&self) -> LogSequence {
        self.first_sequence
    }

    /// Returns the sequence of the latest record, which is in an earlier batch if this one is empty.
    pub fn last_sequence(&self) -> LogSequence {
        self.next_sequence().previous()
    }

    /// Returns the sequence that the next appended record gets.
    pub fn next_sequence(&self) -> LogSequence {
        LogSequence(self.first_sequence.0 + self.record_count)
    }

    pub fn records(&self) -> impl Iterator<Item = (LogSequence, &[u8])> {
        split_records(self.first_sequence, &self.encoded)
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }
}

/// Iterates over the records in `encoded`, up to the first that is incomplete.
pub(super) fn split_records(first: LogSequence, mut encoded: &[u8]) -> impl Iterator<Item = (LogSequence, &[u8])> {
    (first.0..).map_while(move |sequence| {
        let length = u32::from_le_bytes(encoded.split_off(..LENGTH_BYTES)?.try_into().ok()?);
        Some((LogSequence(sequence), encoded.split_off(..length as usize)?))
    })
}
