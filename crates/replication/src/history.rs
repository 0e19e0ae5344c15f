//! Committed entries on their way to and from an archive.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::admin::replication::{ChainPosition, TurnDescription};

use crate::{StartError, entry::Payload, entry_log::EntryRun, record::encode_metadata, replicator::decode_metadata};

/// Consecutive committed entries of one timeline, with their turns and row writes.
#[derive(Clone, Debug)]
pub struct HistoryRun(pub(crate) Arc<EntryRun>);

impl HistoryRun {
    pub fn encode(&self) -> Bytes {
        encode_metadata(&self.0)
    }

    /// `encoded` must have passed a checksum.
    pub fn decode(encoded: &[u8]) -> Result<Self, StartError> {
        decode_metadata(encoded).map(Self)
    }

    /// Returns the position before the first entry.
    pub fn get_start(&self) -> ChainPosition {
        self.0.base.get_position()
    }

    pub fn get_last_entry_index(&self) -> u64 {
        self.0.last_index()
    }

    pub fn count_turns(&self) -> u64 {
        let count_entry_turns = |data| match Payload::decode(data) {
            Payload::Batch(batch) => batch.get_turn_count(),
            _ => 0,
        };
        self.0.payloads().map(|payload| count_entry_turns(payload.data)).sum()
    }

    /// Hashes the entries up to `entry_index`, which is that of the start or of an entry of the run.
    pub fn compute_position(&self, entry_index: u64) -> ChainPosition {
        self.0.compute_position(entry_index)
    }

    /// Iterates over the turns of the entries up to `last_entry_index`, starting with the turn `from_turn_index`.
    pub fn turns(&self, from_turn_index: u64, last_entry_index: u64) -> impl Iterator<Item = TurnDescription> {
        self.0.turns(from_turn_index, last_entry_index)
    }
}
