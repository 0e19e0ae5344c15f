//! The payloads of log entries.
//!
//! ```text
//! (empty)                                       the first entry of a term
//! 1 clock:u64le turn_count turns:bytes write*   a batch; turns holds `TurnRecord`s in postcard
//! 2 membership                                  a `Membership` in postcard
//! 3 entry_count:u32le batch                     a batch whose bytes continue in the next entries, its fragments
//! 4 clock:u64le offset_ms turn_count ...        a batch with a wall time of `clock - offset_ms`; from cluster version 2
//! write = kind:u8 key:bytes value:bytes         counts and lengths are LEB128
//! ```
//!
//! If a term ends before the last fragment of a batch, that batch has no effect.
//!
//! Entries come from this process, from a checksummed disk or from an authenticated peer, so a malformed one is a
//! violated invariant.

use bytes::Bytes;
use vatline_model::{Key, Row, RowUpdate, Timestamp, TurnRecord, TurnView, append_encoded, prefetch::prefetch_value};

use crate::Membership;

const BATCH_TAG: u8 = 1;
const MEMBERSHIP_TAG: u8 = 2;
const FRAGMENTS_TAG: u8 = 3;
const TIMED_BATCH_TAG: u8 = 4;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;
/// The usual size of the kind and the two lengths of a write.
const WRITE_HEADER_BYTES: usize = 3;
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
    #[inline]
    pub fn decode(data: &'a [u8]) -> Self {
        match data.split_first() {
            None => Self::Empty,
            Some((&tag @ (BATCH_TAG | TIMED_BATCH_TAG), remaining)) => {
                let (clock, mut content) = remaining.split_first_chunk().expect(WELL_FORMED);
                let clock = u64::from_le_bytes(*clock);
                let offset = (tag == TIMED_BATCH_TAG).then(|| split_length(&mut content) as u64);
                let time =
                    offset.map(|offset_ms| Timestamp(clock.saturating_sub(offset_ms * NANOSECONDS_PER_MILLISECOND)));
                Self::Batch(WriteBatchView { clock: Timestamp(clock), time, content })
            }
            Some((&MEMBERSHIP_TAG, remaining)) => Self::Membership(postcard::from_bytes(remaining).expect(WELL_FORMED)),
            Some((tag, _)) => panic!("log entry has unknown tag={tag}"),
        }
    }
}

pub(crate) fn is_batch(data: &[u8]) -> bool {
    matches!(data.first(), Some(&(BATCH_TAG | TIMED_BATCH_TAG)))
}

/// Returns the number of entries that the payload starting with the entry `data` takes, and its offset in `data`.
pub(crate) fn decode_extent(data: &[u8]) -> (u64, usize) {
    match data.split_first_chunk::<5>() {
        Some((header @ [FRAGMENTS_TAG, count @ ..], _)) => (u32::from_le_bytes(*count).into(), header.len()),
        _ => (1, 0),
    }
}

/// Returns the number of turns in the payload `data`, whatever its type.
pub(crate) fn count_turns(data: &[u8]) -> u64 {
    if let Payload::Batch(batch) = Payload::decode(data) { batch.get_turn_count() } else { 0 }
}

/// Returns the clock of the payload `data`, if that has a turn or a write.
pub(crate) fn get_content_clock(data: &[u8]) -> Option<Timestamp> {
    match Payload::decode(data) {
        Payload::Batch(batch) if !batch.is_empty() => Some(batch.clock),
        _ => None,
    }
}

pub(crate) fn encode_membership(membership: &Membership) -> Vec<u8> {
    postcard::to_extend(membership, vec![MEMBERSHIP_TAG]).expect("a membership is serializable")
}

/// Returns the writes of the payload `data`, whatever its type.
pub(crate) fn get_encoded_writes(data: &[u8]) -> &[u8] {
    match Payload::decode(data) {
        Payload::Batch(batch) => batch.split_sections().1,
        _ => &[],
    }
}

/// Iterates over the `(kind, key, value)` writes of the payload `data`.
pub(crate) fn decode_writes(data: &[u8]) -> impl Iterator<Item = (WriteKind, &[u8], &[u8])> {
    split_writes(get_encoded_writes(data))
}

/// Iterates over a sequence of encoded writes.
pub(crate) fn split_writes(mut remaining: &[u8]) -> impl Iterator<Item = (WriteKind, &[u8], &[u8])> {
    std::iter::from_fn(move || split_write(&mut remaining))
}

#[inline]
pub(crate) fn split_write<'a>(remaining: &mut &'a [u8]) -> Option<(WriteKind, &'a [u8], &'a [u8])> {
    let kind = [WriteKind::Put, WriteKind::Insert, WriteKind::Patch][usize::from(*remaining.split_off_first()?)];
    Some((kind, split_bytes(remaining), split_bytes(remaining)))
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
    /// [`WriteBatch::time`], rounded down.
    pub time: Option<Timestamp>,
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

    pub fn get_encoded_turns(self) -> &'a [u8] {
        self.split_sections().0
    }

    pub fn turns(self) -> impl Iterator<Item = TurnView<'a>> {
        TurnView::decode_all(self.get_encoded_turns())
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
    /// The leader's wall time at the last turn.
    pub time: Option<Timestamp>,
    writes: Vec<PendingWrite>,
    /// The size of the keys and rows of `writes`.
    write_bytes: usize,
    turn_count: usize,
    turns: Vec<u8>,
    /// They are no part of the payload. See `replica/attachments.rs`.
    pub attachments: Vec<u8>,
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

    pub fn push_turn(&mut self, record: &TurnRecord, epoch: Option<u64>) {
        append_encoded(&mut self.turns, &record.to_view(epoch.filter(|_| self.turn_count == 0)));
        self.turn_count += 1;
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

    /// Appends the payload to `output`, and leaves the batch empty.
    pub fn encode_and_clear(&mut self, output: &mut Vec<u8>) {
        self.encode_and_clear_turns(output);
        self.write_bytes = 0;
        self.writes.drain(..).for_each(|write| write.encode(output));
    }

    /// Appends the part of the payload that precedes the writes.
    fn encode_and_clear_turns(&mut self, output: &mut Vec<u8>) {
        let (clock, time) = (std::mem::take(&mut self.clock), self.time.take().filter(|_| self.turn_count > 0));
        output.push(if time.is_some() { TIMED_BATCH_TAG } else { BATCH_TAG });
        output.extend_from_slice(&clock.0.to_le_bytes());
        if let Some(time) = time {
            append_encoded(output, &clock.0.saturating_sub(time.0).div_ceil(NANOSECONDS_PER_MILLISECOND));
        }
        append_encoded(output, &std::mem::take(&mut self.turn_count));
        push_bytes(output, &self.turns);
        self.turns.clear();
    }
}

impl PendingWrite {
    #[inline]
    fn encode(self, output: &mut Vec<u8>) {
        let Self { key, row, was_absent, large_old_row } = self;
        if was_absent && row.is_empty() {
            return;
        }
        let patch = large_old_row.map(|old_row| encode_patch(&old_row, &row));
        match patch.filter(|patch| patch.len() + MIN_PATCHED_ROW_BYTES / 2 < row.get_byte_count()) {
            Some(patch) => encode_write(output, WriteKind::Patch, &key, &patch),
            None if was_absent => encode_write(output, WriteKind::Insert, &key, &row.to_bytes()),
            None => encode_write(output, WriteKind::Put, &key, &row.to_bytes()),
        }
    }

    /// Returns about the size of the encoding. It gives up a patch that would save nothing.
    fn plan_encoding(&mut self) -> usize {
        let row_bytes = self.row.get_byte_count();
        let value_bytes = self.large_old_row.as_ref().map_or(row_bytes, |old_row| {
            let changes = old_row.iter_differences(&self.row);
            changes.map(|(name, _, value)| WRITE_HEADER_BYTES + name.len() + value.map_or(0, <[u8]>::len)).sum()
        });
        self.large_old_row.take_if(|_| value_bytes + MIN_PATCHED_ROW_BYTES / 2 >= row_bytes);
        WRITE_HEADER_BYTES + self.key.len() + if self.large_old_row.is_some() { value_bytes } else { row_bytes }
    }
}

/// A payload that is encoded entry by entry. The number of entries is fixed first, and the last takes what remains.
#[derive(Default)]
pub(crate) struct PayloadEncoder {
    pub remaining_entry_count: u64,
    /// About the size of the remaining entries.
    pub byte_count: usize,
    pub is_fragmented: bool,
    /// Precedes `writes`.
    encoded: Bytes,
    writes: std::vec::IntoIter<PendingWrite>,
}

impl PayloadEncoder {
    pub fn from_membership(membership: &Membership) -> Self {
        Self { remaining_entry_count: 1, encoded: encode_membership(membership).into(), ..Self::default() }
    }

    pub fn from_batch(mut batch: WriteBatch, fragment_bytes: usize) -> Self {
        let byte_count = batch.turns.len() + batch.writes.iter_mut().map(PendingWrite::plan_encoding).sum::<usize>();
        let (entry_count, mut encoded) = (byte_count.div_ceil(fragment_bytes).max(1) as u32, Vec::new());
        if entry_count > 1 {
            encoded.push(FRAGMENTS_TAG);
            encoded.extend_from_slice(&entry_count.to_le_bytes());
        }
        batch.encode_and_clear_turns(&mut encoded);
        Self {
            remaining_entry_count: entry_count.into(),
            byte_count,
            is_fragmented: entry_count > 1,
            encoded: encoded.into(),
            writes: batch.writes.into_iter(),
        }
    }

    pub fn take_entry(&mut self, fragment_bytes: usize) -> Bytes {
        self.remaining_entry_count -= 1;
        let max_bytes = if self.remaining_entry_count == 0 { usize::MAX } else { fragment_bytes };
        self.byte_count = self.byte_count.saturating_sub(max_bytes);
        if self.encoded.len() < max_bytes {
            let mut encoded = Vec::with_capacity(2 * fragment_bytes);
            encoded.extend_from_slice(&self.encoded);
            while encoded.len() < max_bytes
                && let Some(write) = self.writes.next()
            {
                write.encode(&mut encoded);
            }
            self.encoded = encoded.into();
        }
        self.encoded.split_to(max_bytes.min(self.encoded.len()))
    }
}

#[inline]
fn push_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        length @ ..0x80 => output.push(length as u8),
        length @ ..0x4000 => output.extend_from_slice(&[length as u8 | 0x80, (length >> 7) as u8]),
        length => append_encoded(output, &length),
    }
    output.extend_from_slice(bytes);
}

#[inline]
fn split_length(remaining: &mut &[u8]) -> usize {
    let (length, rest) = match *remaining {
        [low @ ..0x80, rest @ ..] => (usize::from(*low), rest),
        [low, high @ ..0x80, rest @ ..] => (usize::from(low & 0x7f) | usize::from(*high) << 7, rest),
        encoded => postcard::take_from_bytes(encoded).expect(WELL_FORMED),
    };
    *remaining = rest;
    length
}

#[inline]
fn split_bytes<'a>(remaining: &mut &'a [u8]) -> &'a [u8] {
    let length = split_length(remaining);
    remaining.split_off(..length).expect(WELL_FORMED)
}
