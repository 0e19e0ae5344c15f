//! The rows of application timers.
//!
//! A cancellable timer also has a **handle**, a row that holds its due time. A transaction cancels the timer by deleting the handle, whose
//! key is the same in every execution. Firing deletes it too, and waits for its locks. So exactly one of the two happens.

use vatline_model::{Key, KeySpace, Message, Row};

use super::{Leader, outbox::append_position};
use crate::{
    Host,
    cells::Schedule,
    codec::{decode_row, encode_row},
    wire::Position,
};

/// The key space and the due time.
const PREFIX_BYTES: usize = 1 + size_of::<u64>();
const POSITION_BYTES: usize = size_of::<u64>() + size_of::<u32>();

pub(super) fn get_timer_prefix(due_ms: u64) -> Key {
    Key::new(KeySpace::Timer).with_suffix(&due_ms.to_be_bytes())
}

impl Leader {
    /// Returns the due time, unless the timer has already been cancelled.
    pub(super) fn store_timer(
        &self,
        host: &mut Host,
        schedule: &Schedule,
        position: Position,
        message: &Message,
    ) -> Option<u64> {
        let (due_ms, key) = match *schedule {
            Schedule::Immediate => return None,
            Schedule::Timer { due_ms } => (due_ms, append_position(get_timer_prefix(due_ms), position)),
            Schedule::CancellableTimer { ref handle, .. }
                if host.timelines.read_row(self.timeline, handle).is_empty() =>
            {
                return None;
            }
            Schedule::CancellableTimer { due_ms, ref handle } => (due_ms, get_timer_prefix(due_ms).with_suffix(handle)),
        };
        host.timelines.insert_row(self.timeline, key, encode_row(&(due_ms, message)));
        Some(due_ms)
    }

    /// Follows a write of `handle`, whose earlier content is `before`.
    pub(super) fn delete_cancelled_timer(&self, host: &mut Host, handle: &Key, before: &Row) {
        if let Some(due_ms) = decode_row(before) {
            host.timelines.write_row(self.timeline, get_timer_prefix(due_ms).with_suffix(handle), Row::default());
        }
    }

    /// Deletes the timer with `key`. Returns false instead while an undecided transaction may cancel it.
    pub(super) fn take_due_timer(&self, host: &mut Host, key: &Key) -> bool {
        if key.len() > PREFIX_BYTES + POSITION_BYTES {
            let handle = Key::from(&key[PREFIX_BYTES..]);
            if self.is_prepared(&handle) {
                return false;
            }
            host.timelines.write_row(self.timeline, handle, Row::default());
        }
        host.timelines.write_row(self.timeline, key.clone(), Row::default());
        true
    }
}
