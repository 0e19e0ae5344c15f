//! A set of changes that the state store applies atomically.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use vatline_model::{Key, Row, RowUpdate, TimelineId};

use crate::LogSequence;

/// A new row that need not be copied out of the log entry that has it.
pub enum FoldedRow<'a> {
    /// A well-formed row. An empty one deletes.
    Encoded(&'a [u8]),
    Decoded(RowUpdate),
}

/// Rows in strictly ascending order of timeline and key.
pub type SortedRows<'a, 'b> = &'b mut dyn Iterator<Item = (TimelineId, &'a [u8], FoldedRow<'a>)>;

impl Default for FoldedRow<'_> {
    fn default() -> Self {
        Self::Encoded(&[])
    }
}

impl FoldedRow<'_> {
    #[inline]
    pub fn is_deletion(&self) -> bool {
        match self {
            Self::Encoded(encoded) => encoded.is_empty(),
            Self::Decoded(update) => update.is_deletion(),
        }
    }

    pub fn into_update(self) -> RowUpdate {
        match self {
            Self::Encoded(encoded) => RowUpdate::Put(Row::decode(encoded).expect("a logged row is well-formed")),
            Self::Decoded(update) => update,
        }
    }
}

/// Wipes take effect first, whatever the order of the calls. Several writes to one key take effect in order.
/// Rows may come in any order, because the store sorts them on the checkpoint thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The first log record that recovery needs on top of this checkpoint. **Every earlier record must be durable
    /// before the checkpoint is applied**: recovery takes a log that ends before it for damaged.
    pub log_start: LogSequence,
    /// Timelines whose stored rows are all deleted. Their metadata is not affected.
    pub wiped_timelines: BTreeSet<TimelineId>,
    /// A patch applies to the stored row, which is read only while the result is written.
    pub rows: Vec<(TimelineId, Key, RowUpdate)>,
    /// `None` deletes. Timelines that are not listed keep their metadata.
    pub replica_metadata: BTreeMap<TimelineId, Option<Bytes>>,
    /// `None` keeps the stored value.
    pub node_metadata: Option<Bytes>,
}

impl Checkpoint {
    pub fn new(log_start: LogSequence) -> Self {
        Self {
            log_start,
            wiped_timelines: BTreeSet::new(),
            rows: Vec::new(),
            replica_metadata: BTreeMap::new(),
            node_metadata: None,
        }
    }

    /// Stores `row`, or deletes the stored row if `row` is empty.
    pub fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        self.rows.push((timeline, key, RowUpdate::Put(row)));
    }

    /// Deletes the stored rows of `timeline`. Rows that this checkpoint writes are not affected.
    pub fn wipe_rows(&mut self, timeline: TimelineId) {
        self.wiped_timelines.insert(timeline);
    }

    /// Stores the metadata of a replica, or deletes it if `metadata` is `None`.
    pub fn set_replica_metadata(&mut self, timeline: TimelineId, metadata: Option<Bytes>) {
        self.replica_metadata.insert(timeline, metadata);
    }

    pub fn set_node_metadata(&mut self, metadata: Bytes) {
        self.node_metadata = Some(metadata);
    }
}
