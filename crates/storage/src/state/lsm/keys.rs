//! The keys of the tree. They are part of the data directory's format.
//!
//! ```text
//! 00 00                        the log start, as a little-endian u64
//! 00 01                        the node's metadata
//! 01 timeline:u32be            a replica's metadata
//! 02 timeline:u32be row_key    a row
//! ```

use std::ops::Range;

use vatline_model::{Key, TimelineId};

pub(super) const LOG_START: &[u8] = &[0, 0];
pub(super) const NODE_METADATA: &[u8] = &[0, 1];
const REPLICA_TAG: u8 = 1;
const ROW_TAG: u8 = 2;

pub(super) fn encode_replica_key(timeline: TimelineId) -> Key {
    Key::from(&[REPLICA_TAG][..]).with_suffix(&timeline.0.to_be_bytes())
}

pub(super) fn encode_row_key(timeline: TimelineId, row_key: &[u8]) -> Key {
    Key::from(&[ROW_TAG][..]).with_suffix(&timeline.0.to_be_bytes()).with_suffix(row_key)
}

/// Encodes an end of a range. The tree panics at a key above 64 KiB, and the truncated bound has the same position
/// among the stored keys, which are shorter.
pub(super) fn encode_bound(timeline: TimelineId, bound: &[u8]) -> Key {
    encode_row_key(timeline, &bound[..bound.len().min(vatline_model::MAX_KEY_BYTES + 1)])
}

/// Splits a replica key or a row key into the timeline and the remaining bytes.
pub(super) fn decode_key(key: &[u8]) -> (TimelineId, &[u8]) {
    let (timeline, row_key) = key[1..].split_first_chunk().expect("a timeline follows the tag");
    (TimelineId(u32::from_be_bytes(*timeline)), row_key)
}

pub(super) fn get_replica_range() -> Range<Key> {
    Key::from(&[REPLICA_TAG][..])..Key::from(&[ROW_TAG][..])
}

/// Returns the range of all rows of `timeline`.
pub(super) fn get_row_range(timeline: TimelineId) -> Range<Key> {
    let range = vatline_model::KeyRange::from_prefix(&encode_row_key(timeline, &[]));
    range.start..range.end
}
