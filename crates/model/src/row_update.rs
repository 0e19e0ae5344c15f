//! The combined effect of writes to a row whose earlier content has not been read.

use crate::Row;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowUpdate {
    /// Replaces the row. An empty row deletes.
    Put(Row),
    /// Changes some columns. Its size does not depend on the others.
    Patch(Box<RowPatch>),
}

/// A column for each changed one, whose value is empty for a removal and otherwise follows a marker byte.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowPatch(Row);

impl RowUpdate {
    /// Returns the update that changes nothing.
    pub fn new_identity() -> Self {
        Self::Patch(Box::default())
    }

    /// Adds later changes, as for [`Row::with_changes`].
    pub fn add_changes<'a>(&mut self, changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) {
        match self {
            Self::Put(row) => *row = row.with_changes(changes),
            Self::Patch(patch) => {
                let mark_value = |value: Option<&[u8]>| value.map(|value| [&[1], value].concat()).unwrap_or_default();
                let marked: Vec<_> = changes.into_iter().map(|(name, value)| (name, mark_value(value))).collect();
                patch.0 = patch.0.with_changes(marked.iter().map(|(name, value)| (*name, Some(&value[..]))));
            }
        }
    }

    /// Returns the updated row. Only a patch calls `read_old_row`.
    #[inline]
    pub fn into_row<E>(self, read_old_row: impl FnOnce() -> Result<Row, E>) -> Result<Row, E> {
        match self {
            Self::Put(row) => Ok(row),
            Self::Patch(patch) => {
                Ok(read_old_row()?.with_changes(patch.0.columns().map(|(name, value)| (name, value.get(1..)))))
            }
        }
    }

    #[inline]
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Put(row) if row.is_empty())
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Put(row) => row.get_byte_count(),
            Self::Patch(patch) => patch.0.get_byte_count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{
        collection::{btree_map, vec},
        prelude::*,
        test_runner::RngSeed,
    };

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn a_combined_patch_equals_its_changes_in_order(
            batches in vec(btree_map(vec(0..3u8, 0..2), proptest::option::of(vec(any::<u8>(), 0..3)), 0..4), 1..6)
        ) {
            let mut changes = batches.iter().map(|batch| batch.iter().map(|(name, value)| (&name[..], value.as_deref())));
            let old_row = Row::default().with_changes(changes.next().unwrap());
            let (mut update, mut expected) = (RowUpdate::new_identity(), old_row.clone());
            for batch in changes {
                update.add_changes(batch.clone());
                expected = expected.with_changes(batch);
            }
            prop_assert_eq!(update.into_row(|| Ok::<_, ()>(old_row)), Ok(expected));
        }
    }
}
