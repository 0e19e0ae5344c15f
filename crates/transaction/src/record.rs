//! Writes the details of a [`TurnRecord`]: its origin at the end of the execution, and its effects at the commit.
//!
//! The effects are derived from the committed footprint, so no prepare, vote or amendment carries them, and an addition
//! is recorded with the counter's true value. A stream's batch merges the footprints of its members. Until it commits,
//! the details of each member therefore end in that member's own rows.
//!
//! Additions do not conflict, so other footprints can change the counters of one that is partly applied. Their turns are
//! recorded after its turn, with the totals of that order.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use vatline_model::{
    Caller, Invocation, Key, KeySpace, ObjectId, RecordedCall, Row, SmallBytes, TimelineId, Timelines, Timestamp,
    TurnEffect, TurnOrigin, TurnRecord, append_encoded, decode_counter, decode_sequence, encode_turn_time,
};

use crate::{
    cells::{CellFootprint, Footprint, RowBase, RowFootprint, Write},
    codec::decode_cell,
    leader::StoredDeadLetter,
    outcomes::StoredResult,
};

/// Holds a number, a reference or a short string.
const MAX_PREVIOUS_VALUE_BYTES: usize = 32;
const TYPICAL_DETAIL_BYTES: usize = 512;

/// The parts of the engine's layout that hold the class and the revisions of an object, and the type of a field.
const CLASS_OFFSET_IN_HEADER: usize = 1;
const REVISION_HEADER_TAG: u8 = 3;
const COUNTER_SUFFIX: u8 = 0xff;
const COUNTER_KIND: u8 = 0;
const DESCRIPTOR_TAG: u8 = 0x1f;
const COLLECTION_ID_BYTES: usize = 8;

/// Returns the origin for the root, and that for the other participants.
pub(crate) fn encode_origins(
    invocation: &Invocation,
    caller: Caller,
    participants: &SmallVec<[TimelineId; 8]>,
) -> [SmallBytes; 2] {
    // The seed itself would reveal the transaction's random numbers.
    let compute_tag = || *blake3::hash(&invocation.seed).as_bytes().first_chunk().expect("a hash has 32 bytes");
    let tag = (participants.len() > 1).then(compute_tag);
    let arguments = &invocation.arguments[..];
    let (class, facet) = (invocation.target.class.0.to_le_bytes(), invocation.target.facet);
    let call =
        RecordedCall { kind: invocation.kind, class, facet, caller, participants: participants.clone(), arguments };
    let mut encoded = Vec::with_capacity(TYPICAL_DETAIL_BYTES);
    [Some(call), None].map(|call| {
        encoded.clear();
        encoded.extend_from_slice(&encode_turn_time(invocation.wall_time_ms));
        append_encoded(&mut encoded, &TurnOrigin { tag, call });
        encoded[..].into()
    })
}

/// Prepares the turn of `footprint` for being merged into a batch.
pub(crate) fn attach_member_rows(footprint: &mut Footprint) {
    for turn in &mut footprint.turns {
        let mut details = Vec::with_capacity(TYPICAL_DETAIL_BYTES);
        details.extend_from_slice(&turn.details);
        for (key, row) in footprint.rows.iter().filter(|(_, row)| row.is_changed()) {
            let cells: SmallVec<[_; 4]> = row.cells.iter().filter(|cell| cell.is_changed()).collect();
            append_encoded(&mut details, &(key, row.base, cells));
        }
        turn.details = details[..].into();
    }
}

/// Returns the encoded revisions of an object: the first one with facets, and the current one. Its header ends in those varints.
fn get_revisions(row: &Row) -> [&[u8]; 2] {
    let header = row.get_value().filter(|header| header.starts_with(&[REVISION_HEADER_TAG])).unwrap_or_default();
    let mut varints = header.split_inclusive(|byte| *byte < 0x80).rev();
    std::array::from_fn(|_| varints.next().unwrap_or(&[0]))
}

fn is_collection(cell: Option<&[u8]>) -> bool {
    matches!(cell, Some([DESCRIPTOR_TAG, kind, ..]) if *kind != COUNTER_KIND)
}

/// Records the turns of one committed footprint.
pub(crate) struct TurnRecorder {
    timeline: TimelineId,
    committed_at: Timestamp,
    /// The turn whose details are being written.
    turn: Option<TurnRecord>,
    details: Vec<u8>,
    /// The field of the latest [`TurnEffect::Entry`].
    entry_field: Option<Key>,
    /// The object of the latest effect.
    object: Option<ObjectId>,
    /// The row of the object that was looked up last, as the turn leaves it.
    owner: Option<(ObjectId, Row)>,
    /// What the earlier members of a batch have made of its rows.
    member_rows: BTreeMap<Key, Row>,
    /// By object and column, how far a counter's total in the order of the turns is above its stored value.
    counter_offsets: BTreeMap<(ObjectId, Key), i64>,
    /// Whether the turns wait for that of a partly applied footprint.
    is_successor: bool,
    /// The finished turns that follow the turn of a partly applied footprint.
    deferred_turns: Vec<TurnRecord>,
}

impl TurnRecorder {
    /// Must be called before any row of `footprint` is written.
    pub fn new(
        timelines: &mut dyn Timelines,
        timeline: TimelineId,
        footprint: &Footprint,
        committed_at: Timestamp,
    ) -> Self {
        let mut recorder = Self::without_turns(timeline, committed_at);
        recorder.start_turns(timelines, footprint);
        recorder
    }

    /// Like [`Self::new`], while the footprint of this recorder still has `unapplied_rows`. The finished successor goes to
    /// [`Self::append_successor`].
    pub fn create_successor(
        &mut self,
        timelines: &mut dyn Timelines,
        unapplied_rows: &[(Key, RowFootprint)],
        footprint: &Footprint,
        committed_at: Timestamp,
    ) -> Self {
        let mut successor = Self::without_turns(self.timeline, committed_at);
        for (key, row) in footprint.rows.iter().filter(|(key, _)| key.is_in(KeySpace::Object)) {
            let index = unapplied_rows.binary_search_by(|(other, _)| other.cmp(key));
            let (Ok(index), Some(&object)) = (index, key[1..].first_chunk()) else { continue };
            for (column, addition) in row.iter_additions() {
                if let Some(Write::Add(unapplied)) = unapplied_rows[index].1.get_cell(column).map(|cell| &cell.write) {
                    let counter = (ObjectId(object), column.clone());
                    successor.counter_offsets.insert(counter.clone(), unapplied.delta);
                    let offset = self.counter_offsets.entry(counter).or_default();
                    *offset = offset.wrapping_sub(addition.delta);
                }
            }
        }
        successor.is_successor = true;
        successor.start_turns(timelines, footprint);
        successor
    }

    pub fn append_successor(&mut self, successor: Self) {
        self.deferred_turns.extend(successor.deferred_turns);
    }

    fn without_turns(timeline: TimelineId, committed_at: Timestamp) -> Self {
        Self {
            timeline,
            committed_at,
            turn: None,
            details: Vec::with_capacity(TYPICAL_DETAIL_BYTES),
            entry_field: None,
            object: None,
            owner: None,
            member_rows: BTreeMap::new(),
            counter_offsets: BTreeMap::new(),
            is_successor: false,
            deferred_turns: Vec::new(),
        }
    }

    fn start_turns(&mut self, timelines: &mut dyn Timelines, footprint: &Footprint) {
        for turn in &footprint.turns {
            let member_rows = TurnOrigin::split_details(&turn.details).1;
            self.turn = Some(TurnRecord { method: turn.method.clone(), details: SmallBytes::new(), ..*turn });
            self.details.extend_from_slice(&turn.details[..turn.details.len() - member_rows.len()]);
            if footprint.turns.len() > 1 {
                self.replay_member(timelines, member_rows);
            }
        }
    }

    /// Adds the effects of a changed row. Rows must come in key order.
    pub fn add_row(
        &mut self,
        timelines: &mut dyn Timelines,
        key: &Key,
        row: &RowFootprint,
        [before, after]: [&Row; 2],
    ) {
        // A batch is finished, and release 0.1.0 prepared no origin.
        if self.details.is_empty() {
            return;
        }
        if key.is_in(KeySpace::Result) {
            match after.get_value().map(|value| decode_cell::<StoredResult>(value).verdict) {
                Some(Ok(result)) => self.add_effect(&TurnEffect::Result(&result)),
                Some(Err(failure)) => self.add_effect(&TurnEffect::Failure(failure)),
                None => {}
            }
        } else if key.is_in(KeySpace::DeadLetter)
            && let Some(value) = after.get_value()
        {
            self.add_effect(&TurnEffect::Failure(decode_cell::<StoredDeadLetter>(value).failure));
        } else if let Some((&object, suffix)) = key[1..].split_first_chunk() {
            let object = ObjectId(object);
            if key.is_in(KeySpace::Object) {
                self.add_object_row(object, row, before, after);
            } else if key.is_in(KeySpace::Entry) && before != after {
                self.load_owner(timelines, object);
                self.add_entry_row(suffix, after);
            } else if key.is_in(KeySpace::Facet) && before.is_empty() != after.is_empty() {
                self.load_owner(timelines, object);
                self.add_change(if after.is_empty() { &TurnEffect::FacetRevoked } else { &TurnEffect::FacetCreated });
            }
        }
    }

    /// Follows the last row of the footprint.
    pub fn finish_footprint(&mut self, timelines: &mut dyn Timelines) {
        self.finish_turn(timelines);
        if !self.is_successor {
            self.deferred_turns.drain(..).for_each(|turn| timelines.record_turn(self.timeline, turn));
        }
    }

    fn finish_turn(&mut self, timelines: &mut dyn Timelines) {
        let Some(TurnRecord { root, object, method, error, .. }) = self.turn.take() else { return };
        let (timestamp, details) = (self.committed_at, self.details[..].into());
        let turn = TurnRecord { timestamp, root, object, method, error, details };
        if self.is_successor {
            self.deferred_turns.push(turn);
        } else {
            timelines.record_turn(self.timeline, turn);
        }
        self.details.clear();
        (self.object, self.entry_field) = (None, None);
    }

    fn replay_member(&mut self, timelines: &mut dyn Timelines, encoded_rows: &[u8]) {
        for (key, base, cells) in decode_sequence::<(Key, RowBase, Vec<CellFootprint>)>(encoded_rows) {
            let row = RowFootprint { cells, base, ..RowFootprint::default() };
            let before = if base == RowBase::New { Row::default() } else { self.read_row(timelines, &key) };
            let after = row.apply(&before);
            self.add_row(timelines, &key, &row, [&before, &after]);
            self.member_rows.insert(key, after);
        }
        self.finish_turn(timelines);
    }

    fn read_row(&self, timelines: &mut dyn Timelines, key: &Key) -> Row {
        self.member_rows.get(key).cloned().unwrap_or_else(|| timelines.read_row(self.timeline, key))
    }

    fn load_owner(&mut self, timelines: &mut dyn Timelines, object: ObjectId) {
        if self.owner.as_ref().is_none_or(|(owner, _)| *owner != object) {
            self.owner = Some((object, self.read_row(timelines, &Key::from_object(object))));
        }
    }

    fn add_object_row(&mut self, object: ObjectId, row: &RowFootprint, before: &Row, after: &Row) {
        self.owner = Some((object, if after.is_empty() { before } else { after }.clone()));
        match (before.is_empty(), after.is_empty()) {
            (true, true) => return,
            (false, true) => return self.add_change(&TurnEffect::Destroyed),
            (true, false) => self.add_change(&TurnEffect::Created),
            (false, false) => {}
        }
        let is_collection_size = |column: &[u8]| {
            is_collection(column.strip_suffix(&[COUNTER_SUFFIX]).and_then(|field| after.get_column(field)))
        };
        for CellFootprint { column, write, .. } in &row.cells {
            match write {
                Write::Put(_) if column.is_empty() => self.add_revisions(before, after),
                Write::Put(_) | Write::Add(_) if is_collection_size(column) => {}
                Write::Put(value) => {
                    let (value, previous) = (value.as_deref(), before.get_column(column));
                    if is_collection(previous) && matches!(value, Some([DESCRIPTOR_TAG, COUNTER_KIND, ..])) {
                        self.add_unchanged_count(column, before, after);
                    }
                    if value != previous {
                        let previous = previous.filter(|previous| previous.len() <= MAX_PREVIOUS_VALUE_BYTES);
                        let (value, previous) = (value.unwrap_or_default(), previous.unwrap_or_default());
                        self.add_change(&TurnEffect::Cell { column, value, previous });
                    }
                }
                Write::Add(addition) if addition.delta != 0 => {
                    let offset = self.counter_offsets.get(&(object, column.clone())).copied().unwrap_or(0);
                    let previous = decode_counter(before.get_column(column)).wrapping_add(offset);
                    self.add_change(&TurnEffect::Addition { column, previous, delta: addition.delta });
                }
                _ => {}
            }
        }
    }

    fn add_revisions(&mut self, before: &Row, after: &Row) {
        let [previous, current] = [before, after].map(get_revisions);
        if previous != current {
            self.add_change(&TurnEffect::ReferenceReplaced { revokes_facets: previous[0] != current[0] });
        }
    }

    /// Records the value of a `Counter` that equals the size of the collection that it replaces. Both use one cell.
    fn add_unchanged_count(&mut self, field: &Key, before: &Row, after: &Row) {
        let column = &field.clone().with_suffix(&[COUNTER_SUFFIX]);
        let [previous, value] = [before, after].map(|row| row.get_column(column).unwrap_or_default());
        if value == previous {
            self.add_change(&TurnEffect::Cell { column, value, previous });
        }
    }

    fn add_entry_row(&mut self, key_suffix: &[u8], after: &Row) {
        let Some(((collection, key), (_, owner))) =
            key_suffix.split_at_checked(COLLECTION_ID_BYTES).zip(self.owner.clone())
        else {
            return;
        };
        let is_descriptor = |cell: &[u8]| matches!(cell, [DESCRIPTOR_TAG, _, id @ ..] if id == collection);
        let field = owner.columns().find_map(|(column, cell)| is_descriptor(cell).then_some(column));
        let value = after.get_value().unwrap_or_default();
        let field = field.unwrap_or_default();
        if self.entry_field.as_deref() == Some(field) {
            return self.add_change(&TurnEffect::NextEntry { key, value });
        }
        self.entry_field = Some(field.into());
        self.add_change(&TurnEffect::Entry { field, key, value });
    }

    /// Adds an effect on `self.owner`.
    fn add_change(&mut self, effect: &TurnEffect) {
        if let Some((object, row)) = self.owner.as_ref().filter(|(object, _)| self.object != Some(*object)) {
            let class = row.get_value().and_then(|header| header.get(CLASS_OFFSET_IN_HEADER..)?.first_chunk());
            self.object = Some(*object);
            let effect = TurnEffect::Object { object: *object, class: class.copied().unwrap_or_default() };
            append_encoded(&mut self.details, &effect);
        }
        self.add_effect(effect);
    }

    fn add_effect(&mut self, effect: &TurnEffect) {
        append_encoded(&mut self.details, effect);
    }
}
