//! How a commit tells a branch what the sequencer's execution wrote. It is part of the disk format.
//!
//! The sequencer sends each amendment to two followers and three mirrors, so it holds only the changed bytes if it can.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{CellValue, TurnRecord, encode_turn_time, split_turn_time};

use crate::{
    cells::{CellFootprint, Footprint, RowFootprint, Write},
    codec::{decode_cell, encode_cell},
    wire::Position,
};

/// Replaces the middle of a prepared value.
#[derive(Debug, Serialize, Deserialize)]
struct ValuePatch {
    row_index: usize,
    cell_index: usize,
    prefix_length: usize,
    suffix_length: usize,
    middle: CellValue,
}

#[derive(Debug, Serialize, Deserialize)]
enum Change {
    Values(Vec<ValuePatch>),
    Replacement(Box<Footprint>),
    /// Like `Replacement`, but the prepared turns stay. The root's holds the arguments of the call.
    Writes(Box<Footprint>),
    /// Another change, after which the prepared turns get this wall time in milliseconds.
    WithTime(u64, Box<Change>),
}

/// Ignores the times of the turns.
fn has_same_turns(prepared: &Footprint, executed: &Footprint) -> bool {
    fn get_content(turn: &TurnRecord) -> impl PartialEq {
        (turn.root, turn.object, &turn.method, turn.error, split_turn_time(&turn.details).1)
    }
    prepared.turns.iter().map(get_content).eq(executed.turns.iter().map(get_content))
}

impl Change {
    /// Adds the time of `executed` to a change that keeps the turns of `prepared`.
    fn with_time(self, prepared: &Footprint, executed: &Footprint) -> Self {
        let get_time = |footprint: &Footprint| split_turn_time(&footprint.turns.first()?.details).0;
        match get_time(executed) {
            Some(wall_time_ms) if get_time(prepared) != Some(wall_time_ms) => Self::WithTime(wall_time_ms, self.into()),
            _ => self,
        }
    }

    fn apply(self, footprint: &mut Arc<Footprint>) {
        match self {
            Self::WithTime(wall_time_ms, change) => {
                change.apply(footprint);
                for turn in &mut Arc::make_mut(footprint).turns {
                    turn.details =
                        [&encode_turn_time(wall_time_ms), split_turn_time(&turn.details).1].concat()[..].into();
                }
            }
            Self::Replacement(replacement) => *footprint = replacement.into(),
            Self::Writes(writes) => *footprint = Arc::new(Footprint { turns: footprint.turns.clone(), ..*writes }),
            Self::Values(patches) => {
                for ValuePatch { row_index, cell_index, prefix_length, suffix_length, middle } in patches {
                    let cell = &mut Arc::make_mut(footprint).rows[row_index].1.cells[cell_index];
                    let CellFootprint { write: Write::Put(Some(value)), .. } = cell else {
                        panic!("an amendment patches cell={cell:?}, which has no value");
                    };
                    *value =
                        [&value[..prefix_length], &middle, &value[value.len() - suffix_length..]].concat()[..].into();
                }
            }
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Amendment {
    change: Change,
    /// The position of the first message, if it is not that of the vote.
    pub send_position: Option<Position>,
}

fn compute_patch(row_index: usize, cell_index: usize, old: &[u8], new: &[u8]) -> ValuePatch {
    let is_equal = |(old, new): &(&u8, &u8)| old == new;
    let prefix_length = old.iter().zip(new).take_while(is_equal).count();
    let (old, new) = (&old[prefix_length..], &new[prefix_length..]);
    let suffix_length = old.iter().rev().zip(new.iter().rev()).take_while(is_equal).count();
    ValuePatch { row_index, cell_index, prefix_length, suffix_length, middle: new[..new.len() - suffix_length].into() }
}

impl Amendment {
    pub const EMPTY: Self = Self { change: Change::Values(Vec::new()), send_position: None };

    /// Returns `None` unless `executed` locks exactly what `prepared` does, and differs only in the values that it puts,
    /// for which `prepared` has reserved room.
    pub fn from_values(prepared: &Footprint, executed: &Footprint) -> Option<Self> {
        let has_same_outputs = prepared.rows.len() == executed.rows.len()
            && prepared.scans.iter().map(|scan| &scan.range).eq(executed.scans.iter().map(|scan| &scan.range))
            && prepared.sends == executed.sends
            && prepared.outcomes == executed.outcomes
            && has_same_turns(prepared, executed);
        has_same_outputs.then_some(())?;
        let mut patches = Vec::new();
        for (row_index, ((old_key, old), (new_key, new))) in prepared.rows.iter().zip(&executed.rows).enumerate() {
            let get_shape = |row: &RowFootprint| (row.base, row.is_read_whole, row.cells.len());
            (old_key == new_key && get_shape(old) == get_shape(new)).then_some(())?;
            (new.compute_max_growth(false) <= old.compute_max_growth(true)).then_some(())?;
            for (cell_index, (old, new)) in old.cells.iter().zip(&new.cells).enumerate() {
                (old.column == new.column && old.is_read == new.is_read).then_some(())?;
                match (&old.write, &new.write) {
                    (old, new) if old == new => {}
                    (Write::Put(Some(old)), Write::Put(Some(new))) => {
                        patches.push(compute_patch(row_index, cell_index, old, new));
                    }
                    _ => return None,
                }
            }
        }
        Some(Self { change: Change::Values(patches).with_time(prepared, executed), send_position: None })
    }

    pub fn from_replacement(prepared: &Footprint, executed: &Footprint) -> Self {
        let keep_changes = |row: &RowFootprint| {
            let cells = row.cells.iter().filter(|cell| cell.is_changed()).cloned().collect();
            RowFootprint { cells, base: row.base, ..RowFootprint::default() }
        };
        let changed = executed.rows.iter().filter(|(_, row)| row.is_changed());
        let footprint = Footprint {
            rows: changed.map(|(key, row)| (key.clone(), keep_changes(row))).collect(),
            scans: Vec::new(),
            sends: executed.sends.clone(),
            outcomes: executed.outcomes.clone(),
            turns: Default::default(),
        };
        let change = if has_same_turns(prepared, executed) {
            Change::Writes(Box::new(footprint)).with_time(prepared, executed)
        } else {
            Change::Replacement(Box::new(Footprint { turns: executed.turns.clone(), ..footprint }))
        };
        Self { change, send_position: None }
    }

    /// Returns `None` if it changes nothing.
    pub fn encode(&self) -> Option<Bytes> {
        let is_empty = matches!(&self.change, Change::Values(patches) if patches.is_empty());
        (!is_empty || self.send_position.is_some()).then(|| Bytes::copy_from_slice(&encode_cell(self)))
    }

    /// Turns the prepared `footprint` into the executed one, and returns [`Self::send_position`].
    pub fn apply(encoded: &[u8], footprint: &mut Arc<Footprint>) -> Option<Position> {
        let Self { change, send_position } = decode_cell(encoded);
        change.apply(footprint);
        send_position
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use vatline_model::{Key, ObjectId, Row};

    use super::*;

    fn create_footprint(values: &[Vec<u8>]) -> Footprint {
        let mut row = RowFootprint::default();
        for (column, value) in (0_u8..).zip(values) {
            row.get_or_insert_cell(&[column]).write = Write::Put(Some(CellValue::copy_from_slice(value)));
        }
        Footprint { rows: vec![(Key::from(&b"row"[..]), row)], ..Footprint::default() }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn amendment_turns_the_prepared_work_into_the_executed_one(
            values in prop::array::uniform2(prop::collection::vec(prop::collection::vec(0_u8..2, 0..5), 1..3)),
        ) {
            let [prepared, executed] = values.each_ref().map(|values| create_footprint(values));
            let patched = Amendment::from_values(&prepared, &executed);
            prop_assert_eq!(patched.is_some(), values[0].len() == values[1].len());
            let encoded = patched.unwrap_or_else(|| Amendment::from_replacement(&prepared, &executed)).encode();
            prop_assert_eq!(encoded.is_none(), values[0] == values[1]);
            let mut footprint = Arc::new(prepared);
            encoded.inspect(|encoded| _ = Amendment::apply(encoded, &mut footprint));
            prop_assert_eq!(footprint.rows[0].1.apply(&Row::default()), executed.rows[0].1.apply(&Row::default()));
        }
    }

    #[test]
    fn branch_gets_the_time_of_the_sequencer_without_a_copy_of_the_arguments() {
        let [prepared, executed] = [1000, 1200].map(|wall_time_ms| {
            let details = [&encode_turn_time(wall_time_ms)[..], &[1; 500]].concat()[..].into();
            let (timestamp, root, method) = Default::default();
            let turn = TurnRecord { timestamp, root, object: ObjectId([1; 12]), method, error: None, details };
            Footprint { turns: [turn].into(), ..create_footprint(&[vec![7]]) }
        });
        let patch = Amendment::from_values(&prepared, &executed).unwrap();
        for amendment in [patch, Amendment::from_replacement(&prepared, &executed)] {
            let (encoded, mut footprint) = (amendment.encode().unwrap(), Arc::new(prepared.clone()));
            Amendment::apply(&encoded, &mut footprint);
            assert!(encoded.len() < 50 && footprint.turns == executed.turns);
        }
    }

    #[test]
    fn patch_stays_within_the_growth_that_its_branch_has_reserved() {
        let [prepared, small, large] = [300, 1000, 200_000].map(|byte_count| {
            let mut footprint = create_footprint(&[vec![7; byte_count]]);
            footprint.rows[0].1.get_or_insert_cell(crate::cells::SIZE_COLUMN).is_read = true;
            footprint
        });
        assert!(Amendment::from_values(&prepared, &small).is_some());
        assert!(Amendment::from_values(&prepared, &large).is_none());
    }

    #[test]
    fn patch_holds_only_the_changed_bytes() {
        let [prepared, executed] = [3, 4].map(|serial| create_footprint(&[vec![7; 100], vec![9, 9, serial, 9]]));
        let encoded = Amendment::from_values(&prepared, &executed).unwrap().encode().unwrap();
        assert_eq!(encoded[..], [1, 0, 1, 0, 1, 2, 1, 1, 4, 0]);
    }
}
