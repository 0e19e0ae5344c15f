//! Committed entries on their way to and from the record and the archive.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::{
    Key, Row, Timestamp, TurnRecord, TurnView,
    admin::{
        record::{ReplicaProgress, TurnId},
        replication::ChainPosition,
    },
};

use crate::{
    Membership, StartError,
    entry::{Payload, WriteBatch, count_turns, get_content_clock},
    entry_log::{AppliedState, EntryRun, chain_digest, format_digest},
    record::encode_metadata,
    replicator::decode_metadata,
};

/// Consecutive committed entries of one timeline, with their turns and row writes.
#[derive(Clone, Debug)]
pub struct HistoryRun(pub(crate) Arc<EntryRun>);

/// The turns of one entry, and the state after it.
#[derive(Clone, Copy, Debug)]
pub struct TurnBatch<'a> {
    /// For [`vatline_model::TurnView::decode_all`].
    pub turns: &'a [u8],
    pub end: ChainPosition,
    pub end_clock: Timestamp,
}

/// One entry, or all fragments of a batch.
#[derive(Clone, Copy)]
pub struct HistoryEntry<'a> {
    pub end: ChainPosition,
    /// `None` if the entry has no turn and no write.
    pub clock: Option<Timestamp>,
    /// That of the leader that wrote it.
    pub term: u64,
    pub(crate) data: &'a [u8],
}

impl<'a> HistoryEntry<'a> {
    /// Returns a wall time of its leader that precedes its commit, and the reading of `clock`. Only an entry with turns has one,
    /// from cluster version 2.
    pub fn get_time(&self) -> Option<Timestamp> {
        if let Payload::Batch(batch) = Payload::decode(self.data) { batch.time } else { None }
    }

    pub fn turns(&self) -> impl Iterator<Item = TurnView<'a>> {
        TurnView::decode_all(match Payload::decode(self.data) {
            Payload::Batch(batch) => batch.get_encoded_turns(),
            _ => &[],
        })
    }
}

/// The content of an entry of [`HistoryRun::from_entries`].
#[doc(hidden)]
#[derive(Clone)]
pub struct TestEntry {
    pub term: u64,
    pub clock: Timestamp,
    /// See [`HistoryEntry::get_time`].
    pub time: Option<Timestamp>,
    pub turn: Option<TurnRecord>,
    pub write: Option<(Key, Row)>,
}

/// A part of what one replica has in memory.
#[derive(Clone, Debug)]
pub struct RecentHistory {
    pub progress: ReplicaProgress,
    /// The checkpoints of the entries up to here have finished.
    pub checkpointed_index: u64,
    /// Runs that checkpoints have taken, oldest first.
    pub sealed_runs: Vec<HistoryRun>,
    /// A copy of some later entries.
    pub open_run: HistoryRun,
}

/// `entry_digest` is that of the chain after the turn's entry.
pub fn compute_turn_digest(entry_digest: u128, turn_index: u64) -> String {
    format_digest(chain_digest(entry_digest, turn_index.into()))
}

impl HistoryRun {
    /// Returns a run with one entry for each of `turns`, for the tests of its readers.
    #[doc(hidden)]
    pub fn from_turns(
        start: ChainPosition,
        clock: Timestamp,
        epoch: Option<u64>,
        turns: impl Iterator<Item = TurnRecord>,
    ) -> Self {
        let build_entry =
            |turn: TurnRecord| TestEntry { term: 1, clock: turn.timestamp, time: None, turn: Some(turn), write: None };
        Self::from_entries(start, clock, epoch, turns.map(build_entry))
    }

    /// Like [`Self::from_turns`], with any content.
    #[doc(hidden)]
    pub fn from_entries(
        start: ChainPosition,
        clock: Timestamp,
        epoch: Option<u64>,
        entries: impl Iterator<Item = TestEntry>,
    ) -> Self {
        let membership =
            Membership { version: 0, term: 0, members: Default::default(), target: Default::default(), generation: 0 };
        let ChainPosition { entry_index: index, turn_count, digest } = start;
        let mut run =
            EntryRun::new(AppliedState { index, turn_count, digest, clock, ..AppliedState::new(membership.into()) });
        for entry in entries {
            let (mut batch, mut data) = (WriteBatch::default(), Vec::new());
            (batch.clock, batch.time) = (entry.clock, entry.time);
            entry.turn.inspect(|turn| batch.push_turn(turn, epoch));
            if let Some((key, row)) = entry.write {
                batch.push_write(key, row, None);
            }
            batch.encode_and_clear(&mut data);
            run.put_entry(run.last_index() + 1, entry.term, &data);
        }
        Self(run.into())
    }

    pub fn encode(&self) -> Bytes {
        encode_metadata(&self.0)
    }

    /// `encoded` must have passed a checksum.
    pub fn decode(encoded: &[u8]) -> Result<Self, StartError> {
        decode_metadata(encoded).map(Self)
    }

    /// Iterates over the id of the last turn of each entry that has turns.
    pub fn iter_entry_ends(&self) -> impl Iterator<Item = TurnId> {
        self.turn_batches()
            .map(|batch| TurnId { index: batch.end.turn_count, epoch: TurnView::decode_epoch(batch.turns) })
    }

    /// Returns the position before the first entry.
    pub fn get_start(&self) -> ChainPosition {
        self.0.base.get_position()
    }

    pub fn get_last_entry_index(&self) -> u64 {
        self.0.last_index()
    }

    /// Returns a timestamp that no turn before the first entry exceeds.
    pub fn get_start_clock(&self) -> Timestamp {
        self.0.base.clock
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.get_data_bytes()
    }

    pub fn count_turns(&self) -> u64 {
        self.0.payloads().map(|payload| count_turns(payload.data)).sum()
    }

    /// It hashes the entries.
    pub fn entries(&self) -> impl Iterator<Item = HistoryEntry<'_>> {
        let mut state = self.0.base.clone();
        self.0.payloads().map(move |payload| {
            state.apply_payload(payload);
            HistoryEntry {
                end: state.get_position(),
                clock: get_content_clock(payload.data),
                term: payload.term,
                data: payload.data,
            }
        })
    }

    /// Iterates over the entries that have turns. It hashes all entries.
    pub fn turn_batches(&self) -> impl Iterator<Item = TurnBatch<'_>> {
        self.0.prefetch_entries();
        let mut state = self.0.base.clone();
        self.0.payloads().filter_map(move |payload| {
            state.apply_payload(payload);
            let Payload::Batch(batch) = Payload::decode(payload.data) else { return None };
            let turns = batch.get_encoded_turns();
            (!turns.is_empty()).then(|| TurnBatch { turns, end: state.get_position(), end_clock: state.clock })
        })
    }

    /// Hashes the entries up to `entry_index`, which is that of the start or of an entry of the run.
    pub fn compute_position(&self, entry_index: u64) -> ChainPosition {
        self.0.compute_position(entry_index)
    }
}
