//! Restores the order of segments, which can overlap, repeat and overtake each other.

use std::collections::BTreeMap;

use bytes::BytesMut;

/// A segment beyond these limits is dropped, and its sender repeats it.
const MAX_EARLY_SEGMENT_COUNT: usize = 256;
const MAX_EARLY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Reassembly {
    /// All bytes before this offset have been delivered.
    pub end: u64,
    early_segments: BTreeMap<u64, Vec<u8>>,
    pub early_bytes: usize,
}

impl Reassembly {
    /// Appends to `input` the bytes that are now in order.
    pub fn insert_segment(&mut self, offset: u64, payload: &[u8], input: &mut BytesMut) {
        if offset > self.end {
            let has_space = self.early_segments.len() < MAX_EARLY_SEGMENT_COUNT
                && self.early_bytes + payload.len() <= MAX_EARLY_BYTES;
            if has_space && payload.len() > self.early_segments.get(&offset).map_or(0, Vec::len) {
                self.early_bytes += payload.len();
                self.early_bytes -= self.early_segments.insert(offset, payload.to_vec()).unwrap_or_default().len();
            }
            return;
        }
        self.deliver_segment(offset, payload, input);
        while let Some(entry) = self.early_segments.first_entry().filter(|entry| *entry.key() <= self.end) {
            let (offset, payload) = entry.remove_entry();
            self.early_bytes -= payload.len();
            self.deliver_segment(offset, &payload, input);
        }
    }

    fn deliver_segment(&mut self, offset: u64, payload: &[u8], input: &mut BytesMut) {
        let new_bytes = payload.get((self.end - offset) as usize..).unwrap_or_default();
        input.extend_from_slice(new_bytes);
        self.end += new_bytes.len() as u64;
    }
}
