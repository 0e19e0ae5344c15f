//! Which turns a follower has returned: its cursor, and the positions of the vats that the cursor does not list.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use vatline_client::{RecordCursor, UnlistedVats};
use vatline_model::{TimelineId, TimelineSet, admin::record::TurnId};
use xxhash_rust::xxh3::xxh3_64;

/// Ends the `cluster_id` of a cursor with `ahead` or `unlisted`. The Node.js client of release 0.5.0 would ignore those fields
/// and repeat turns. With this it refuses the cursor.
const FORMAT_SUFFIX: &str = " (cursor format 2)";

static NO_INDEXES: BTreeSet<u64> = BTreeSet::new();

#[derive(Default)]
pub struct Positions {
    pub cursor: RecordCursor,
    /// The last returned turn of each vat of [`RecordCursor::unlisted`], apart from `unknown_vats`.
    unlisted_turns: FxHashMap<TimelineId, TurnId>,
    /// The unlisted vats whose position has not been restored. Their turns must not be read.
    pub unknown_vats: TimelineSet,
}

/// The term of one vat in [`UnlistedVats::checksum`].
pub fn hash_position(vat: TimelineId, TurnId { index, epoch }: TurnId) -> u64 {
    xxh3_64([vat.0.into(), index, epoch].map(u64::to_le_bytes).as_flattened())
}

impl Positions {
    /// An application may have changed [`RecordCursor::positions`], which takes precedence.
    pub fn new(mut cursor: RecordCursor) -> Self {
        cursor.cluster_id = cursor.cluster_id.map(|id| id.trim_end_matches(FORMAT_SUFFIX).to_owned());
        if let Some(unlisted) = &mut cursor.unlisted {
            for &vat in cursor.positions.keys() {
                if unlisted.vats.remove(vat) {
                    unlisted.checksum = None;
                }
            }
        }
        let unknown_vats = cursor.unlisted.as_ref().map(|unlisted| unlisted.vats.clone()).unwrap_or_default();
        let mut positions = Self { cursor, unlisted_turns: FxHashMap::default(), unknown_vats };
        for vat in Vec::from_iter(positions.cursor.ahead.keys().copied()) {
            positions.merge_ahead_indexes(vat);
        }
        positions
    }

    pub fn to_cursor(&self) -> RecordCursor {
        let mut cursor = self.cursor.clone();
        if let Some(id) = cursor.cluster_id.as_mut().filter(|_| !cursor.ahead.is_empty() || cursor.unlisted.is_some()) {
            id.push_str(FORMAT_SUFFIX);
        }
        cursor
    }

    /// All turns up to the result have been returned.
    pub fn get_position(&self, vat: TimelineId) -> u64 {
        let unlisted_index = || self.unlisted_turns.get(&vat).map_or(0, |turn| turn.index);
        self.cursor.positions.get(&vat).copied().unwrap_or_else(unlisted_index)
    }

    pub fn get_ahead_indexes(&self, vat: TimelineId) -> &BTreeSet<u64> {
        self.cursor.ahead.get(&vat).unwrap_or(&NO_INDEXES)
    }

    pub fn get_last_returned_index(&self, vat: TimelineId) -> u64 {
        self.get_ahead_indexes(vat).last().copied().unwrap_or_else(|| self.get_position(vat))
    }

    pub fn get_verified_turn(&self, vat: TimelineId) -> TurnId {
        self.cursor.epochs.get(&vat).or_else(|| self.unlisted_turns.get(&vat)).copied().unwrap_or_default()
    }

    /// Returns the turn up to which all and only the returned turns of `vat` are, if a leader has verified it.
    pub fn get_exact_turn(&self, vat: TimelineId) -> Option<TurnId> {
        let is_exact = |turn: &TurnId| turn.index == self.get_position(vat) && !self.cursor.ahead.contains_key(&vat);
        Some(self.get_verified_turn(vat)).filter(|turn| is_exact(turn) && !self.unknown_vats.contains(vat))
    }

    pub fn mark_returned(&mut self, vat: TimelineId, turn: TurnId) {
        self.list_vat(vat);
        if turn.index > self.get_last_returned_index(vat) {
            self.cursor.epochs.insert(vat, turn);
        }
        if turn.index == self.get_position(vat) + 1 {
            self.cursor.positions.insert(vat, turn.index);
            self.merge_ahead_indexes(vat);
        } else {
            self.cursor.ahead.entry(vat).or_default().insert(turn.index);
        }
    }

    /// `turn` must have [`Self::get_last_returned_index`].
    pub fn set_verified_turn(&mut self, vat: TimelineId, turn: TurnId) {
        self.list_vat(vat);
        self.cursor.epochs.insert(vat, turn);
    }

    /// Counts all turns up to `turn` as returned.
    pub fn skip_turns(&mut self, vat: TimelineId, turn: TurnId) {
        self.set_verified_turn(vat, turn);
        self.cursor.positions.insert(vat, turn.index);
        self.cursor.ahead.remove(&vat);
    }

    fn merge_ahead_indexes(&mut self, vat: TimelineId) {
        let mut position = self.get_position(vat);
        let Some(indexes) = self.cursor.ahead.get_mut(&vat) else { return };
        while let Some(&index) = indexes.first().filter(|index| **index <= position.saturating_add(1)) {
            position = position.max(index);
            indexes.pop_first();
        }
        if indexes.is_empty() {
            self.cursor.ahead.remove(&vat);
        }
        self.cursor.positions.insert(vat, position);
    }

    /// Moves `vat` from [`RecordCursor::unlisted`] to the positions, if it is there.
    pub fn list_vat(&mut self, vat: TimelineId) {
        if let Some((turn, unlisted)) = self.unlisted_turns.remove(&vat).zip(self.cursor.unlisted.as_mut()) {
            unlisted.toggle_vat(vat, hash_position(vat, turn));
            self.cursor.positions.insert(vat, turn.index);
            self.cursor.epochs.insert(vat, turn);
        }
    }

    /// Reverses [`Self::list_vat`] for `vats`, which must have exact turns. All unlisted turns must be before `before_ms`.
    pub fn unlist_vats(&mut self, vats: &[TimelineId], before_ms: u64) {
        let unlisted = self.cursor.unlisted.get_or_insert_with(UnlistedVats::default);
        unlisted.before_ms = before_ms;
        for &vat in vats {
            self.cursor.positions.remove(&vat);
            if let Some(turn) = self.cursor.epochs.remove(&vat).filter(|turn| turn.index > 0) {
                unlisted.toggle_vat(vat, hash_position(vat, turn));
                self.unlisted_turns.insert(vat, turn);
            }
        }
    }

    pub fn iter_unlisted_turns(&self) -> impl Iterator<Item = (TimelineId, TurnId)> {
        self.unlisted_turns.iter().map(|(vat, turn)| (*vat, *turn))
    }

    pub fn restore_position(&mut self, vat: TimelineId, turn: TurnId) {
        self.unknown_vats.remove(vat);
        self.unlisted_turns.insert(vat, turn);
    }

    /// Reverses [`Self::restore_position`].
    pub fn forget_position(&mut self, vat: TimelineId) {
        self.unlisted_turns.remove(&vat);
        self.unknown_vats.insert(vat);
    }

    /// Returns the unlisted vats to their start.
    pub fn discard_unlisted_vats(&mut self) {
        (self.cursor.unlisted, self.unlisted_turns, self.unknown_vats) = Default::default();
    }
}
