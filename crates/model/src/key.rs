//! The ordered key space of a timeline.

use std::{
    fmt,
    ops::{ControlFlow, Deref},
};

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Row, SmallBytes, TimelineId};

/// The maximum length of a row key, in bytes.
pub const MAX_KEY_BYTES: usize = 4096;
/// A page ends with the row that takes it above this size. Only the result of a collection's scan must stay within it.
pub const MAX_SCAN_BYTES: usize = 20 << 20;

/// The first byte of every key in a vat's timeline. The values are part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum KeySpace {
    /// One permanent row for each leader that has recorded a turn: by the index of its first turn, a random number.
    TurnEpoch = 0x00,
    /// Attempts that this timeline has prepared and not decided.
    Prepared = 0x01,
    /// Paxos acceptor state.
    Acceptor = 0x02,
    /// One row per destination with undelivered messages.
    Channel = 0x03,
    /// Key prefixes whose rows are being deleted in the background.
    Purge = 0x04,
    Timer = 0x05,
    Outbox = 0x06,
    Inbox = 0x07,
    DeadLetter = 0x08,
    /// Permanent outcomes, by session or by idempotency key.
    Outcome = 0x09,
    /// Return values and errors, until they are acknowledged or expire.
    Result = 0x0a,
    /// One row, whose key is this byte alone. It exists once a transaction has claimed the timeline as a vat.
    VatClaim = 0x0b,
    /// One row, with a column for each class that a recent deploy drops.
    RetiredClasses = 0x0c,
    /// The copies of streams that this timeline mirrors. Backups omit them.
    Mirror = 0x0d,
    /// What this timeline has promised and accepted in the recoveries of streams.
    StreamRecovery = 0x0e,
    /// In a vat, the batches that it has sequenced. In the directory, the closures of streams.
    Stream = 0x0f,
    /// One row per object, with one column per field. This space and those above it belong to the [`crate::Engine`].
    Object = 0x10,
    /// Entries of collections.
    Entry = 0x11,
    Facet = 0x12,
    /// The number of objects of each class.
    ClassCount = 0x13,
    /// One row for each pending timer that can be cancelled.
    TimerHandle = 0x14,
}

/// A row key or a column name.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Key(SmallBytes);

impl Key {
    #[inline]
    pub fn new(space: KeySpace) -> Self {
        Self::from(&[space as u8][..])
    }

    #[inline]
    pub fn from_object(object: ObjectId) -> Self {
        Self::new(KeySpace::Object).with_suffix(&object.0)
    }

    #[must_use]
    #[inline]
    pub fn with_suffix(self, suffix: &[u8]) -> Self {
        Self(self.0.with_suffix(suffix))
    }

    pub fn is_in(&self, space: KeySpace) -> bool {
        self.first() == Some(&(space as u8))
    }

    /// Returns the range of the collection, if this is the key of an entry: the key space, an object id, an 8-byte
    /// collection id, and the entry's own key.
    pub fn get_collection_range(&self) -> Option<KeyRange> {
        let prefix = self.get(..1 + size_of::<ObjectId>() + 8).filter(|_| self.is_in(KeySpace::Entry))?;
        Some(KeyRange::from_prefix(&prefix.into()))
    }

    /// Returns the smallest key that is greater than this one.
    pub fn get_successor(&self) -> Self {
        self.clone().with_suffix(&[0])
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The keys from `start` (inclusive) to `end` (exclusive). It is empty unless `start < end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl KeyRange {
    /// Returns the range of the keys that start with `prefix`, whose first byte must be below 0xff.
    pub fn from_prefix(prefix: &Key) -> Self {
        let last_index = prefix.iter().rposition(|&byte| byte != 0xff).expect("prefix starts with a byte below 0xff");
        let end = Key::from(&prefix[..last_index]).with_suffix(&[prefix[last_index] + 1]);
        Self { start: prefix.clone(), end }
    }

    pub fn from_space(space: KeySpace) -> Self {
        Self::from_prefix(&Key::new(space))
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}

/// A request for the first `limit` rows of `range`, or for the last ones in descending order if `is_reverse`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub range: KeyRange,
    pub limit: u32,
    pub is_reverse: bool,
}

impl Scan {
    pub fn forward(range: KeyRange, limit: u32) -> Self {
        Self { range, limit, is_reverse: false }
    }
}

/// The first rows of a [`Scan`]. A row can have megabytes, so a row count alone bounds neither memory nor a frame.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    pub rows: Vec<(Key, Row)>,
    /// The size of the keys and the rows.
    pub byte_count: usize,
    /// The page has ended at one of its limits, so the range can have further rows.
    pub is_full: bool,
}

impl ScanPage {
    /// Takes at most `limit` of `rows`, and ends with the row that takes `byte_count` above `max_bytes`.
    pub fn collect(mut rows: impl Iterator<Item = (Key, Row)>, limit: u32, max_bytes: usize) -> Self {
        let mut page = Self { is_full: limit == 0, ..Self::default() };
        while let Some((key, row)) = (!page.is_full).then(|| rows.next()).flatten() {
            let _ = page.push_row(key, row, limit, max_bytes);
        }
        page
    }

    /// Adds `row` unless it is empty. It breaks at `limit` rows, or at the row that takes `byte_count` above `max_bytes`.
    pub fn push_row(&mut self, key: Key, row: Row, limit: u32, max_bytes: usize) -> ControlFlow<()> {
        if !row.is_empty() {
            self.byte_count += key.len() + row.get_byte_count();
            self.rows.push((key, row));
            self.is_full = self.rows.len() >= limit as usize || self.byte_count > max_bytes;
        }
        if self.is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Returns the key after which a scan continues, or `None` at the end of its range.
    pub fn get_continuation(&self) -> Option<&Key> {
        self.rows.last().filter(|_| self.is_full).map(|(key, _)| key)
    }
}

/// A row anywhere in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowAddress {
    pub timeline: TimelineId,
    pub key: Key,
}
