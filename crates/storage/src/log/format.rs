//! The bytes of a segment file, format version 3. Integers are little-endian, and checksums are CRC-32 (IEEE).
//!
//! ```text
//! segment = segment_header length_header padding frame*    the headers have the first block, and never change
//! frame   = parity sector* padding                         zero padding up to the next block
//! parity  = sector{8}                                      the XOR of the content of the frame's other blocks
//! sector  = 508 bytes of the content, checksum:u32
//! content = frame_header record* padding
//! record  = length:u32 bytes
//!
//! segment_header = "VATLNLOG" format_version:u32 log_id:u64 checksum:u32
//! length_header  = created_length:u64 checksum:u32
//! frame_header   = log_id:u64 segment_number:u64 first_sequence:u64 record_count:u64 payload_bytes:u64
//!                  payload_checksum:u32 checksum:u32
//! ```
//!
//! Recycling gives a segment a new number, which invalidates the frames that it holds.
//!
//! Version 2 has no `parity`. Version 1 also has no `length_header`, and a frame is its content, without sectors.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::LogSequence;
use crate::BLOCK_BYTES;

pub(super) const FORMAT_VERSION: u32 = 3;
pub(super) const MAGIC: [u8; 8] = *b"VATLNLOG";
pub(super) const FIRST_FRAME_OFFSET: u64 = BLOCK_BYTES as u64;
const CHECKSUM_BYTES: usize = size_of::<u32>();
/// The smallest unit that a device writes atomically.
pub(super) const SECTOR_BYTES: usize = 512;
const SECTOR_CONTENT_BYTES: usize = SECTOR_BYTES - CHECKSUM_BYTES;
pub(super) const BLOCK_CONTENT_BYTES: usize = BLOCK_BYTES / SECTOR_BYTES * SECTOR_CONTENT_BYTES;
/// The least space that a write takes in the log.
pub const MIN_FRAME_BYTES: usize = 2 * BLOCK_BYTES;

/// A fixed-size structure that is stored with a checksum.
pub(super) trait Header: Serialize + DeserializeOwned {
    /// Includes the checksum.
    const ENCODED_BYTES: usize;

    fn encode_into(&self, block: &mut [u8]) {
        let (fields, checksum) = block[..Self::ENCODED_BYTES].split_at_mut(Self::ENCODED_BYTES - CHECKSUM_BYTES);
        postcard::to_slice(self, fields).expect("ENCODED_BYTES covers the fields");
        checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
    }

    /// Returns `None` if the checksum is wrong.
    fn decode_from(block: &[u8]) -> Option<Self> {
        let (fields, checksum) = block.get(..Self::ENCODED_BYTES)?.split_last_chunk::<CHECKSUM_BYTES>()?;
        (crc32fast::hash(fields).to_le_bytes() == *checksum).then(|| postcard::from_bytes(fields).ok())?
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SegmentHeader {
    pub magic: [u8; 8],
    #[serde(with = "postcard::fixint::le")]
    pub format_version: u32,
    #[serde(with = "postcard::fixint::le")]
    pub log_id: u64,
}

impl Header for SegmentHeader {
    const ENCODED_BYTES: usize = 24;
}

#[derive(Serialize, Deserialize)]
pub(super) struct LengthHeader {
    #[serde(with = "postcard::fixint::le")]
    pub created_length: u64,
}

impl Header for LengthHeader {
    const ENCODED_BYTES: usize = 12;
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FrameHeader {
    #[serde(with = "postcard::fixint::le")]
    pub log_id: u64,
    #[serde(with = "postcard::fixint::le")]
    pub segment_number: u64,
    #[serde(with = "postcard::fixint::le")]
    pub first_sequence: u64,
    #[serde(with = "postcard::fixint::le")]
    pub record_count: u64,
    #[serde(with = "postcard::fixint::le")]
    pub payload_bytes: u64,
    #[serde(with = "postcard::fixint::le")]
    pub payload_checksum: u32,
}

impl Header for FrameHeader {
    const ENCODED_BYTES: usize = 48;
}

impl FrameHeader {
    /// Returns the sequence that follows the frame's last record.
    pub(super) fn get_next_sequence(&self) -> LogSequence {
        LogSequence(self.first_sequence + self.record_count)
    }
}

/// Returns the size of a frame with its header and padding, without its parity.
pub(super) fn compute_frame_bytes(payload_bytes: usize) -> usize {
    (count_sectors(payload_bytes) * SECTOR_BYTES).next_multiple_of(BLOCK_BYTES)
}

fn count_sectors(payload_bytes: usize) -> usize {
    (FrameHeader::ENCODED_BYTES + payload_bytes).div_ceil(SECTOR_CONTENT_BYTES)
}

/// Spreads the content, which is at the start of `frame` and followed by zeros, over its sectors.
pub(super) fn encode_sectors(frame: &mut [u8], content_bytes: usize) {
    for index in (0..content_bytes.div_ceil(SECTOR_CONTENT_BYTES)).rev() {
        frame.copy_within(index * SECTOR_CONTENT_BYTES..(index + 1) * SECTOR_CONTENT_BYTES, index * SECTOR_BYTES);
        let (content, checksum) = frame[index * SECTOR_BYTES..][..SECTOR_BYTES].split_at_mut(SECTOR_CONTENT_BYTES);
        checksum.copy_from_slice(&crc32fast::hash(content).to_le_bytes());
    }
}

/// Replaces `content` with that of `frame`. It verifies nothing, because the frame's header covers the content.
pub(super) fn decode_sectors(frame: &[u8], content: &mut Vec<u8>) {
    content.clear();
    content.reserve(frame.len());
    frame.chunks(SECTOR_BYTES).for_each(|sector| content.extend_from_slice(&sector[..SECTOR_CONTENT_BYTES]));
}

/// Returns true if no write of the log, in this use of the segment or an earlier one, can have produced `sector`.
pub(super) fn is_sector_corrupt(sector: &[u8]) -> bool {
    let (content, checksum) = sector.split_at(SECTOR_CONTENT_BYTES);
    sector != [0; SECTOR_BYTES] && crc32fast::hash(content).to_le_bytes() != checksum
}

pub(super) fn format_segment_name(number: u64) -> String {
    format!("{number:012}.log")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok().filter(|&number| format_segment_name(number) == name)
}
