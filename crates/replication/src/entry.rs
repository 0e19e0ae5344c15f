//! The payload of a log entry.
//!
//! ```text
//! (empty)                                       the first entry of a term
//! 1 clock:u64le turn_count turns:bytes write*   a batch; turns holds `TurnRecord`s in postcard
//! 2 membership                                  a `Membership` in postcard
//! write = kind:u8 key:bytes value:bytes         counts and lengths are LEB128
//! ```
//!
//! Entries come from this process, from a checksummed disk or from an authenticated peer, so a malformed one is a
//! violated invariant.

use serde::Deserialize;
use vatline_model::{Key, Row, RowUpdate, Timestamp, TurnRecord, append_encoded, prefetch::prefetch_value};

use crate::Membership;

const BATCH_TAG: u8 = 1;
const MEMBERSHIP_TAG: u8 = 2;
const WELL_FORMED: &str = "a log entry is well-formed";

/// A smaller row is always written whole, so that a checkpoint need not read it.
const MIN_PATCHED_ROW_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteKind {
    /// The value is the row. An empty row deletes.
    Put = 0,
    /// Like `Put`, for a key that was absent.
    Insert = 1,
    /// The value is a sequence of `name:bytes is_present:u8 [value:bytes]`, ascending by name.
    Patch = 2,
}

pub(crate) enum Payload<'a> {
    Empty,
    Batch(WriteBatchView<'a>),
    Membership(Membership),
}

impl<'a> Payload<'a> {
    pub fn decode(data: &'a [u8]) -> Self {
        match data.split_first() {
            None => Self::Empty,
            Some((&BATCH_TAG, remaining)) => {
                let (clock, content) = remaining.split_first_chunk().expect(WELL_FORMED);
                Self::Batch(WriteBatchView { clock: Timestamp(u64::from_le_bytes(*clock)), content })
            }
            Some((&MEMBERSHIP_TAG, remaining)) => Self::Membership(postcard::from_bytes(remaining).expect(WELL_FORMED)),
            Some((tag, _)) => panic!("log entry has unknown tag={tag}"),
        }
    }
}

pub(crate) fn is_batch(data: &[u8]) -> bool {
    data.first() == Some(&BATCH_TAG)
}

pub(crate) fn encode_membership(membership: &Membership) -> Vec<u8> {
    postcard::to_extend(membership, vec![MEMBERSHIP_TAG]).expect("a membership is serializable")
}

/// Iterates over the `(kind, key, value)` writes of the entry `data`, whatever its type.
pub(crate) fn decode_writes(data: &[u8]) -> impl Iterator<Item = (WriteKind, &[u8], &[u8])> {
    split_writes(match Payload::decode(data) {
        Payload::Batch(batch) => batch.split_sections().1,
        _ => &[],
    })
}

/// Iterates over a sequence of encoded writes.
pub(crate) fn split_writes(mut remaining: &[u8]) -> impl Iterator<Item = (WriteKind, &[u8], &[u8])> {
    std::iter::from_fn(move || {
        let kind = [WriteKind::Put, WriteKind::Insert, WriteKind::Patch][usize::from(*remaining.split_off_first()?)];
        Some((kind, split_bytes(&mut remaining), split_bytes(&mut remaining)))
    })
}

#[inline]
pub(crate) fn encode_write(output: &mut Vec<u8>, kind: WriteKind, key: &[u8], value: &[u8]) {
    output.push(kind as u8);
    push_bytes(output, key);
    push_bytes(output, value);
}

/// Returns the effect of `earlier` followed by a write. Patches set absolute values, so they can be replayed over a
/// newer row.
pub(crate) fn fold_write(earlier: impl FnOnce() -> Option<RowUpdate>, kind: WriteKind, mut value: &[u8]) -> RowUpdate {
    if kind != WriteKind::Patch {
        return RowUpdate::Put(Row::decode(value).expect(WELL_FORMED));
    }
    let mut update = earlier().unwrap_or_else(RowUpdate::new_identity);
    update.add_changes(std::iter::from_fn(|| {
        let name = (!value.is_empty()).then(|| split_bytes(&mut value))?;
        Some((name, (split_length(&mut value) == 1).then(|| split_bytes(&mut value))))
    }));
    update
}

fn encode_patch(old_row: &Row, new_row: &Row) -> Vec<u8> {
    let mut patch = Vec::new();
    for (name, _, value) in old_row.iter_differences(new_row) {
        push_bytes(&mut patch, name);
        patch.push(value.is_some().into());
        value.inspect(|value| push_bytes(&mut patch, value));
    }
    patch
}

#[derive(Clone, Copy)]
pub(crate) struct WriteBatchView<'a> {
    pub clock: Timestamp,
    /// The turns and the writes, which is what the digest covers.
    pub content: &'a [u8],
}

impl<'a> WriteBatchView<'a> {
    pub fn is_empty(self) -> bool {
        self.content == [0, 0]
    }

    pub fn get_turn_count(mut self) -> u64 {
        split_length(&mut self.content) as u64
    }

    pub fn turns(self) -> impl Iterator<Item = TurnRecord> + 'a {
        let mut deserializer = postcard::Deserializer::from_bytes(self.split_sections().0);
        (0..self.get_turn_count()).map(move |_| TurnRecord::deserialize(&mut deserializer).expect(WELL_FORMED))
    }

    /// Returns the encoded turns and the encoded writes.
    fn split_sections(mut self) -> (&'a [u8], &'a [u8]) {
        split_length(&mut self.content);
        (split_bytes(&mut self.content), self.content)
    }
}

struct PendingWrite {
    key: Key,
    row: Row,
    was_absent: bool,
    /// The row before the batch, if it is large enough for a patch.
    large_old_row: Option<Row>,
}

/// The writes and turns that will form the next entry of a timeline.
#[derive(Default)]
pub(crate) struct WriteBatch {
    pub clock: Timestamp,
    writes: Vec<PendingWrite>,
    /// The size of the keys and rows of `writes`.
    write_bytes: usize,
    turn_count: usize,
    turns: Vec<u8>,
}

impl WriteBatch {
    /// Adds the first write of `key`, and returns its position. `old_row` is `None` if it is unknown.
    pub fn push_write(&mut self, key: Key, row: Row, old_row: Option<Row>) -> usize {
        let was_absent = old_row.as_ref().is_some_and(Row::is_empty);
        let large_old_row = old_row.filter(|old_row| old_row.get_byte_count() >= MIN_PATCHED_ROW_BYTES);
        self.write_bytes += key.len() + row.get_byte_count();
        self.writes.push(PendingWrite { key, row, was_absent, large_old_row });
        self.writes.len() - 1
    }

    pub fn replace_write(&mut self, position: usize, row: Row) {
        self.write_bytes += row.get_byte_count();
        self.write_bytes -= std::mem::replace(&mut self.writes[position].row, row).get_byte_count();
    }

    pub fn push_turn(&mut self, record: &TurnRecord) {
        self.turn_count += 1;
        append_encoded(&mut self.turns, record);
    }

    pub fn get_byte_count(&self) -> usize {
        self.write_bytes + self.turns.len()
    }

    /// Starts to load the first writes and turns. A deferred batch leaves the CPU cache before it is proposed.
    pub fn prefetch_contents(&self) {
        self.writes.iter().take(4).for_each(prefetch_value);
        self.turns.first().inspect(|byte| prefetch_value(*byte));
    }

    pub fn get_turn_count(&self) -> usize {
        self.turn_count
    }

    pub fn get_write_count(&self) -> usize {
        self.writes.len()
    }

    /// Appends the entry's payload to `output`, and leaves the batch empty.
    pub fn encode_and_clear(&mut self, output: &mut Vec<u8>) {
        output.push(BATCH_TAG);
        output.extend_from_slice(&std::mem::take(&mut self.clock).0.to_le_bytes());
        append_encoded(output, &std::mem::take(&mut self.turn_count));
        push_bytes(output, &self.turns);
        self.turns.clear();
        self.write_bytes = 0;
        for PendingWrite { key, row, was_absent, large_old_row } in self.writes.drain(..) {
            if was_absent && row.is_empty() {
                continue;
            }
            let patch = large_old_row.map(|old_row| encode_patch(&old_row, &row));
            match patch.filter(|patch| patch.len() + MIN_PATCHED_ROW_BYTES / 2 < row.get_byte_count()) {
                Some(patch) => encode_write(output, WriteKind::Patch, &key, &patch),
                None if was_absent => encode_write(output, WriteKind::Insert, &key, &row.to_bytes()),
                None => encode_write(output, WriteKind::Put, &key, &row.to_bytes()),
            }
        }
    }
}

fn push_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_encoded(output, &bytes.len());
    output.extend_from_slice(bytes);
}

fn split_length(remaining: &mut &[u8]) -> usize {
    let (length, rest) = postcard::take_from_bytes(remaining).expect(WELL_FORMED);
    *remaining = rest;
    length
}

fn split_bytes<'a>(remaining: &mut &'a [u8]) -> &'a [u8] {
    let length = split_length(remaining);
    remaining.split_off(..length).expect(WELL_FORMED)
}
