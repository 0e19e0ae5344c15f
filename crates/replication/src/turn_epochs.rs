//! Tells a turn from another that gets the same index after a rollback of the nodes. See `journal/decisions/record/cursor-epochs.md`.
//!
//! The entry with a leader's first turn also writes a row of [`KeySpace::TurnEpoch`]. Its key has that turn's index in big-endian,
//! and its value a random `u64` in little-endian. A turn's epoch is that of the last row at or before its index, or else 0.
//! The first turn of each entry repeats its epoch, so that a reader can compare a stored turn with those rows.
//!
//! # Invariants
//! - A leadership records each index at most once. So two histories with the same [`TurnId`] agree up to that turn.
//! - No epoch depends on stored data, which a rollback repeats. The generator's seed is new at each start of the process.
//! - A leadership without a turn writes no row.

use std::mem;

use rand::Rng;
use vatline_model::{
    Key, KeyRange, KeySpace, Row, Scan,
    admin::record::{EpochEnds, TurnId},
};

use crate::{context::Context, replica::Leader};

fn encode_key(index: u64) -> Key {
    Key::new(KeySpace::TurnEpoch).with_suffix(&index.to_be_bytes())
}

fn decode_epoch_start((key, row): &(Key, Row)) -> TurnId {
    let fields = key[1..].try_into().ok().zip(row.get_value().and_then(|value| value.try_into().ok()));
    let (index, epoch) = fields.expect("an index and an epoch have 8 bytes");
    TurnId { index: u64::from_be_bytes(index), epoch: u64::from_le_bytes(epoch) }
}

/// Returns the epochs of a replica with `turn_count` turns. `rows` are in the order of their keys, and can be of any key space.
pub fn decode_epoch_ends(rows: &[(Key, Row)], turn_count: u64) -> EpochEnds {
    let (mut ends, mut epoch) = (Vec::new(), 0);
    for start in rows.iter().filter(|(key, _)| key.is_in(KeySpace::TurnEpoch)).map(decode_epoch_start) {
        ends.push(TurnId { index: start.index - 1, epoch: mem::replace(&mut epoch, start.epoch) });
    }
    ends.push(TurnId { index: turn_count, epoch });
    EpochEnds(ends)
}

impl Leader {
    /// Is called for each turn. For the first one, it returns the row to write in the same entry.
    #[inline]
    pub(crate) fn start_turn_epoch(&mut self, context: &mut Context) -> Option<(Key, Row)> {
        if mem::replace(&mut self.has_recorded_turn, true) {
            return None;
        }
        let start = TurnId { index: self.last_turn_index, epoch: context.epoch_rng.random() };
        self.latest_epoch_start = Some(start);
        Some((encode_key(start.index), Row::from_value(&start.epoch.to_le_bytes())))
    }

    /// Returns `None` if the timeline ends before `index`. The turn need not be committed.
    pub(crate) fn find_turn_id(&mut self, context: &mut Context, index: u64) -> Option<TurnId> {
        let latest = self.latest_epoch_start.unwrap_or_else(|| self.read_epoch_start(context, u64::MAX));
        self.latest_epoch_start = Some(latest);
        let start = if latest.index <= index { latest } else { self.read_epoch_start(context, index) };
        (index <= self.last_turn_index).then_some(TurnId { index, ..start })
    }

    /// Covers the turns from `from_index` to `last_index`, which must exist. It reads one row for each epoch.
    pub(crate) fn list_epoch_ends(&mut self, context: &mut Context, from_index: u64, mut last_index: u64) -> EpochEnds {
        let mut ends = Vec::new();
        while last_index >= from_index.max(1) {
            let start = self.read_epoch_start(context, last_index);
            ends.push(TurnId { index: last_index, ..start });
            last_index = start.index.saturating_sub(1);
        }
        ends.reverse();
        EpochEnds(ends)
    }

    fn read_epoch_start(&mut self, context: &mut Context, index: u64) -> TurnId {
        let range = KeyRange { start: Key::new(KeySpace::TurnEpoch), end: encode_key(index).with_suffix(&[0]) };
        let page = self.scan_page(context, &Scan { range, limit: 1, is_reverse: true }, usize::MAX);
        page.rows.first().map(decode_epoch_start).unwrap_or_default()
    }
}
