//! Memory that satisfies the alignment rules of direct I/O.

use std::{mem, ops::Range};

use super::BLOCK_BYTES;

/// A reusable buffer whose slices start at a block boundary.
#[derive(Default)]
pub(crate) struct BlockBuffer(Vec<u8>);

impl BlockBuffer {
    /// Above this size, memory is released as soon as a smaller slice is requested.
    const MAX_RETAINED_BYTES: usize = 4 << 20;

    /// Returns `byte_count` aligned bytes with unspecified contents. A new buffer yields zeros.
    pub(crate) fn allocate_slice(&mut self, byte_count: usize) -> &mut [u8] {
        let required_bytes = byte_count + BLOCK_BYTES;
        if self.0.len() < required_bytes || self.0.len() > Self::MAX_RETAINED_BYTES.max(2 * required_bytes) {
            self.0 = vec![0; required_bytes];
        }
        let start = self.get_start();
        &mut self.0[start..][..byte_count]
    }

    /// Like [`Self::allocate_slice`], but the new slice starts with the bytes `kept` of the previous one.
    pub(crate) fn shift_slice(&mut self, kept: Range<usize>, byte_count: usize) -> &mut [u8] {
        if kept.is_empty() {
            return self.allocate_slice(byte_count);
        }
        let start = self.get_start();
        if start + byte_count <= self.0.len() {
            self.0[start..].copy_within(kept, 0);
            return &mut self.0[start..][..byte_count];
        }
        let previous = mem::take(self);
        let slice = self.allocate_slice(byte_count);
        slice[..kept.len()].copy_from_slice(&previous.0[start..][kept]);
        slice
    }

    /// Returns the first `byte_count` bytes of the slice that was allocated last.
    pub(crate) fn get_slice(&self, byte_count: usize) -> &[u8] {
        &self.0[self.get_start()..][..byte_count]
    }

    fn get_start(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
    }
}
