//! The bytes and the names of archived objects and of spool files.
//!
//! ```text
//! block      = length:u32le blake3:32 payload       the hash covers the payload, which is LZ4 after its size as a u32le
//! object     = "VLARCH01" block*                    each block is a `HistoryRun`, and none leaves a gap
//! spool file = "VLSPOOL1" block block*              the first block is a `Vec<BlockRecord>` in postcard
//! name       = <timeline>/<last entry>-<first entry>-<last turn>[-<earliest>-<latest>[-<first turn>-<epoch>]]
//! ```
//!
//! The numbers after the timeline have 20 decimal digits. Release 0.1.0 did not name the timestamps of the turns, and
//! releases up to 0.3.0 not the first turn and the epoch of the last one.

use anyhow::{Context, Result, ensure};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, Timestamp, admin::record::TurnId};
use vatline_replication::HistoryRun;

pub const OBJECT_MAGIC: &[u8; 8] = b"VLARCH01";
pub const SPOOL_MAGIC: &[u8; 8] = b"VLSPOOL1";
pub const BLOCK_HEADER_BYTES: usize = 4 + blake3::OUT_LEN;

/// Consecutive entries of one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub first_entry_index: u64,
    pub last_entry_index: u64,
    /// The number of turns of the timeline up to the last entry.
    pub last_turn_index: u64,
}

/// Describes a block of a spool file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockRecord {
    pub timeline: TimelineId,
    pub extent: Extent,
    pub turn_count: u64,
    pub byte_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectName {
    pub extent: Extent,
    /// The bounds of the timestamps of the turns.
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// The index of the first turn, and the epoch of the last one.
    pub turn_bounds: Option<(u64, u64)>,
}

impl ObjectName {
    /// Returns the name of an object whose turns can have any timestamp.
    pub fn from_extent(extent: Extent) -> Self {
        Self { extent, earliest: Timestamp(0), latest: Timestamp(u64::MAX), turn_bounds: None }
    }

    pub fn get_last_turn(self) -> TurnId {
        TurnId { index: self.extent.last_turn_index, epoch: self.turn_bounds.map_or(0, |(_, epoch)| epoch) }
    }

    /// Names sort by their last entry, so that a listing can start at the objects that reach a given entry.
    pub fn to_path(self, timeline: TimelineId) -> Path {
        let Extent { first_entry_index, last_entry_index, last_turn_index } = self.extent;
        let mut path = format!("{timeline}/{last_entry_index:020}-{first_entry_index:020}-{last_turn_index:020}");
        if self != Self::from_extent(self.extent) {
            path += &format!("-{:020}-{:020}", self.earliest.0, self.latest.0);
        }
        if let Some((first_turn_index, epoch)) = self.turn_bounds {
            path += &format!("-{first_turn_index:020}-{epoch:020}");
        }
        path.into()
    }

    pub fn from_path(path: &Path) -> Option<Self> {
        let numbers: Vec<u64> = path.filename()?.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let (&[last_entry_index, first_entry_index, last_turn_index], period) = numbers.split_first_chunk()?;
        let extent = Extent { first_entry_index, last_entry_index, last_turn_index };
        let (earliest, latest, turn_bounds) = match *period {
            [] => return Some(Self::from_extent(extent)),
            [earliest, latest] => (earliest, latest, None),
            [earliest, latest, first_turn_index, epoch] => (earliest, latest, Some((first_turn_index, epoch))),
            _ => return None,
        };
        Some(Self { extent, earliest: Timestamp(earliest), latest: Timestamp(latest), turn_bounds })
    }
}

/// Appends a block to `output`, and returns its size.
pub fn append_block(output: &mut Vec<u8>, content: &[u8]) -> usize {
    let payload = lz4_flex::compress_prepend_size(content);
    output.extend_from_slice(&u32::try_from(payload.len()).expect("a checkpoint is below 4 GiB").to_le_bytes());
    output.extend_from_slice(blake3::hash(&payload).as_bytes());
    output.extend_from_slice(&payload);
    BLOCK_HEADER_BYTES + payload.len()
}

/// Returns the size of the block that starts with `header`.
pub fn get_block_bytes(header: &[u8]) -> Result<usize> {
    Ok(BLOCK_HEADER_BYTES + u32::from_le_bytes(*header.first_chunk().context("a block is truncated")?) as usize)
}

/// Removes a block from the start of `remaining`, and returns its verified payload.
pub fn split_block<'a>(remaining: &mut &'a [u8]) -> Result<&'a [u8]> {
    let block = remaining.split_off(..get_block_bytes(remaining)?).context("a block is truncated")?;
    let (header, payload) = block.split_at(BLOCK_HEADER_BYTES);
    ensure!(blake3::hash(payload) == header[4..], "a block does not match its checksum");
    Ok(payload)
}

/// Removes the block of a run from the start of `remaining`.
pub fn split_run(remaining: &mut &[u8]) -> Result<HistoryRun> {
    Ok(HistoryRun::decode(&decompress_payload(split_block(remaining)?)?)?)
}

pub fn decode_object(object: &[u8]) -> Result<impl Iterator<Item = Result<HistoryRun>>> {
    let mut remaining = strip_magic(object, OBJECT_MAGIC)?;
    Ok(std::iter::from_fn(move || (!remaining.is_empty()).then(|| split_run(&mut remaining))))
}

pub fn decompress_payload(payload: &[u8]) -> Result<Vec<u8>> {
    Ok(lz4_flex::decompress_size_prepended(payload)?)
}

pub fn strip_magic<'a>(bytes: &'a [u8], magic: &[u8; 8]) -> Result<&'a [u8]> {
    let (found, expected) = (bytes[..bytes.len().min(8)].escape_ascii(), magic.escape_ascii());
    bytes.strip_prefix(magic).with_context(|| format!("it has format={found}, but this release supports {expected}"))
}
