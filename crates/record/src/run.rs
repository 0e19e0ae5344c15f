//! Consecutive turns of one timeline, without the row writes of their entries. It is part of the disk format.

use serde::{Deserialize, Serialize};
use vatline_model::{
    Caller, ClassId, RecordedCall, Reference, TimelineId, Timestamp, TransactionId, TurnView,
    admin::{
        record::{TurnId, TurnPosition},
        replication::ChainPosition,
    },
    append_encoded,
};
use vatline_replication::HistoryRun;

/// A run ends with the entry that reaches this size.
pub(crate) const RUN_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TurnRun {
    pub timeline: TimelineId,
    /// The fields of the [`ChainPosition`] before the first turn.
    start: (u64, u64, [u8; 16]),
    /// No earlier turn has a later timestamp or time.
    pub start_clock: Timestamp,
    /// A sequence of [`EntryTurns`].
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct EntryTurns<'a> {
    #[serde(with = "serde_bytes")]
    digest: [u8; 16],
    #[serde(with = "serde_bytes")]
    turns: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct IndexedTurn<'a> {
    pub timeline: TimelineId,
    pub index: u64,
    pub epoch: u64,
    /// Of the timeline's chain after the turn's entry.
    pub entry_digest: u128,
    pub view: TurnView<'a>,
}

impl<'a> IndexedTurn<'a> {
    pub fn get_id(&self) -> TurnId {
        TurnId { index: self.index, epoch: self.epoch }
    }

    /// Returns `None` unless this is the turn of the root.
    pub fn get_call(&self) -> Option<RecordedCall<'a>> {
        (self.view.root == self.timeline).then(|| self.view.decode_details().0.call)?
    }
}

/// The calls that the text of an id names.
pub trait CallSelector: Send {
    /// Returns every id that a selected call can have.
    fn get_ids(&self) -> &[TransactionId];

    /// Returns false if the text stands for `id` only with another reference.
    fn allows_target(&self, id: &TransactionId, target: &Reference) -> bool;
}

impl IndexedTurn<'_> {
    pub fn is_root_of(&self, calls: &dyn CallSelector) -> bool {
        let Some(RecordedCall { caller, class, facet, .. }) = self.get_call() else { return false };
        let class = ClassId(u32::from_le_bytes(class));
        let target = Reference { timeline: self.timeline, object: self.view.object, class, facet };
        let callers = [caller, clear_secret(caller)];
        calls.get_ids().iter().any(|id| callers.contains(&id.into()) && calls.allows_target(id, &target))
    }
}

/// Returns `caller` as the record's text of its id names it.
pub(crate) fn clear_secret(caller: Caller) -> Caller {
    match caller {
        Caller::Numbered { session, number } => Caller::Numbered { session: session.clear_secret(), number },
        other => other,
    }
}

impl TurnRun {
    /// Iterates over runs with all turns of `history`. None is empty.
    pub fn split_history(timeline: TimelineId, history: &HistoryRun) -> impl Iterator<Item = Self> {
        let (mut position, mut clock) = (history.get_start(), history.get_start_clock());
        let mut batches = history.turn_batches().peekable();
        std::iter::from_fn(move || {
            batches.peek()?;
            let start = (position.entry_index, position.turn_count, position.digest.to_le_bytes());
            let entries = Vec::with_capacity(history.get_byte_count().min(2 * RUN_BYTES));
            let mut run = Self { timeline, start, start_clock: clock, entries };
            while let Some(batch) = batches.next_if(|_| run.entries.len() < RUN_BYTES) {
                let entry = EntryTurns { digest: batch.end.digest.to_le_bytes(), turns: batch.turns };
                append_encoded(&mut run.entries, &entry);
                (position, clock) = (batch.end, batch.end_clock);
            }
            Some(run)
        })
    }

    pub fn get_start(&self) -> ChainPosition {
        let (entry_index, turn_count, digest) = self.start;
        ChainPosition { entry_index, turn_count, digest: u128::from_le_bytes(digest) }
    }

    pub fn get_byte_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the root turns of `calls`.
    pub fn find_calls(&self, calls: &dyn CallSelector) -> Vec<TurnPosition> {
        let turns = self.iter_turns().filter(|turn| turn.is_root_of(calls));
        turns.map(|turn| TurnPosition { timeline: turn.timeline, index: turn.index }).collect()
    }

    pub fn iter_turns(&self) -> impl Iterator<Item = IndexedTurn<'_>> {
        let turns = vatline_model::decode_sequence(&self.entries).flat_map(|EntryTurns { digest, turns }| {
            let epoch = TurnView::decode_epoch(turns);
            TurnView::decode_all(turns).map(move |view| (epoch, u128::from_le_bytes(digest), view))
        });
        let indexes = self.get_start().turn_count + 1..;
        indexes.zip(turns).map(|(index, (epoch, entry_digest, view))| IndexedTurn {
            timeline: self.timeline,
            index,
            epoch,
            entry_digest,
            view,
        })
    }
}
