//! Snapshot transfer. A snapshot is a stream of row writes, with one chunk in flight per session.
//!
//! The stream holds the rows of the sender's state store, and the later writes to the rows that it has already carried.
//! So the sender keeps neither old tables nor old entries for it, however long it takes. See `journal/decisions/replication/snapshots.md`.

mod backpressure;
mod recipient;
mod sender;
mod source;

use vatline_model::{Key, KeyRange, MAX_KEY_BYTES};

pub(crate) use self::source::ChunkRows;
use super::Replicator;

/// Returns the range of all keys.
pub(crate) fn get_full_range() -> KeyRange {
    KeyRange { start: Key::default(), end: Key::from(&[0xff; MAX_KEY_BYTES + 1][..]) }
}

#[derive(Default)]
pub(super) struct Snapshots {
    pub outgoing: sender::OutgoingSessions,
    pub backpressure: backpressure::Backpressure,
    pub incoming: recipient::IncomingSessions,
}

impl Replicator {
    pub(super) fn tick_snapshots(&mut self) {
        self.snapshots.incoming.expire_sessions();
        self.tick_outgoing_sessions();
        self.tick_backpressure();
    }
}
