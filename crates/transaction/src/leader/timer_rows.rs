//! The rows of application timers.
//!
//! A cancellable timer also has a **handle**, a row that holds its due time. A transaction cancels the timer by deleting the handle, whose
//! key is the same in every execution. Firing deletes it too, and waits for its locks. So exactly one of the two happens.

use std::time::Duration;

use vatline_model::{Key, KeySpace, Message, NodeId, Row, Timestamp};

use super::{Leader, locks::Owner, outbox::append_position};
use crate::{
    Host,
    cells::{Footprint, RowBase, RowFootprint, Schedule},
    codec::{decode_row, encode_row},
    services::Services,
    wire::{Position, Priority},
};

/// The key space and the due time.
const PREFIX_BYTES: usize = 1 + size_of::<u64>();
const POSITION_BYTES: usize = size_of::<u64>() + size_of::<u32>();
/// A due timer is older than every transaction. It waits only for prepared attempts, and then needs its handle no more.
const TIMER_PRIORITY: Priority = Priority { start: Timestamp(0), executor: NodeId(0), incarnation: 0 };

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

    /// Deletes the due timers in `rows`. Those that an undecided transaction may cancel are removed from `rows` instead.
    ///
    /// Their handles are reserved until the next call. Otherwise overlapping readers of a handle could delay its timer for ever.
    pub(super) fn take_due_timers(&mut self, services: &mut Services, host: &mut Host, rows: &mut Vec<(Key, Row)>) {
        let mut reserved = Footprint::default();
        rows.retain(|(key, _)| {
            if key.len() > PREFIX_BYTES + POSITION_BYTES {
                let handle = Key::from(&key[PREFIX_BYTES..]);
                if let Some(time) = self.find_oldest_prepare_time(&handle) {
                    // Behind an attempt in doubt, a reservation would hide its lost timelines from the calls that wait.
                    if host.now.monotonic <= time + services.timeouts().recovery {
                        reserved.rows.push((handle, RowFootprint { base: RowBase::Cleared, ..Default::default() }));
                    }
                    return false;
                }
                host.timelines.write_row(self.timeline, handle, Row::default());
            }
            host.timelines.write_row(self.timeline, key.clone(), Row::default());
            true
        });
        if reserved.rows.is_empty() {
            return self.release_reservation(services, host, TIMER_PRIORITY);
        }
        reserved.rows.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        let waiters = self.insert_reservation(services, host, TIMER_PRIORITY, reserved.into(), Duration::ZERO, None);
        self.wake_waiters(services, host, waiters);
    }

    fn find_oldest_prepare_time(&self, key: &Key) -> Option<Duration> {
        let get_time = |(owner, _)| match owner {
            Owner::Prepared(attempt) => Some(self.locks.get_prepared(attempt)?.time),
            Owner::Reserved(_) => None,
        };
        self.locks.iter_row(key).filter_map(get_time).min()
    }
}
