//! Collects the transactions of one page.

use rustc_hash::FxHashSet;
use vatline_model::admin::record::{Change, JsonText, RecordedTurn};

use crate::assembler::TransactionNumber;

/// A page ends with the transaction that reaches this much of [`estimate_turn_bytes`].
const MAX_PAGE_BYTES: usize = 16 << 20;
/// The names and ids of a turn or of a change.
const STRING_BYTES: usize = 128;

pub struct PageBuilder {
    pub turns: Vec<RecordedTurn>,
    pub limit: usize,
    /// The turns have only the changes of some classes, and those without one are omitted.
    is_filtered: bool,
    byte_count: usize,
    /// Whether the cursor has passed a turn, which may have been omitted.
    pub has_advanced: bool,
    pub is_full: bool,
}

/// Returns the approximate size in memory.
pub fn estimate_turn_bytes(turn: &RecordedTurn) -> usize {
    let count_bytes = |texts: [&Option<JsonText>; 3]| -> usize {
        STRING_BYTES + texts.into_iter().flatten().map(|text| text.get().len()).sum::<usize>()
    };
    let estimate_change =
        |change: &Change| size_of::<Change>() + count_bytes([&change.key, &change.value, &change.previous]);
    let change_bytes: usize = turn.changes.iter().map(estimate_change).sum();
    size_of::<RecordedTurn>() + count_bytes([&turn.arguments, &turn.result, &turn.failure]) + change_bytes
}

impl PageBuilder {
    pub fn new(limit: usize, is_filtered: bool) -> Self {
        Self { turns: Vec::new(), limit, is_filtered, byte_count: 0, has_advanced: false, is_full: false }
    }

    /// Returns false, and ends the page, if it has turns and `turn_count` further ones would exceed its limit.
    pub fn reserve_turns(&mut self, turn_count: usize) -> bool {
        self.is_full |= !self.turns.is_empty() && self.turns.len() + turn_count > self.limit;
        !self.is_full
    }

    /// `turns` must have all turns of their transactions.
    pub fn add_transactions(&mut self, mut turns: Vec<(TransactionNumber, RecordedTurn)>) {
        self.has_advanced = true;
        if self.is_filtered {
            // A truncated turn can lack a change of the classes.
            let is_selected =
                |turn: &RecordedTurn| !turn.changes.is_empty() || (turn.is_truncated && turn.error.is_none());
            let selected_numbers =
                FxHashSet::from_iter(turns.iter().filter(|(_, turn)| is_selected(turn)).map(|(number, _)| *number));
            turns.retain(|(number, turn)| {
                is_selected(turn) || (selected_numbers.contains(number) && turn.timeline == turn.root)
            });
        }
        self.byte_count += turns.iter().map(|(_, turn)| estimate_turn_bytes(turn)).sum::<usize>();
        self.turns.extend(turns.into_iter().map(|(_, turn)| turn));
        self.is_full |= self.turns.len() >= self.limit || self.byte_count >= MAX_PAGE_BYTES;
    }
}
