//! Range reads of the state store together with updates that it does not have yet.

use std::{convert::Infallible, ops::ControlFlow};

use vatline_model::{Key, KeyRange, Row, RowUpdate, TimelineId};
use vatline_storage::{RowReader, StorageError};

/// Like [`RowReader::visit_rows`], after `updates`, which are within `range` and in the order of the visit.
pub(crate) fn visit_overlaid_rows<'a>(
    (store, timeline): (&dyn RowReader, TimelineId),
    range: &KeyRange,
    is_reverse: bool,
    updates: impl Iterator<Item = (&'a Key, &'a RowUpdate)>,
    mut visit: impl FnMut(Key, Row) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, StorageError> {
    let mut updates = updates.peekable();
    let mut visit_stored_row = |stored_key: Key, stored_row: Row| {
        let is_earlier = |(key, _): &(&Key, _)| if is_reverse { **key > stored_key } else { **key < stored_key };
        while let Some((key, update)) = updates.next_if(is_earlier) {
            visit(key.clone(), apply_update(update, Row::default()))?;
        }
        match updates.next_if(|(key, _)| **key == stored_key) {
            Some((_, update)) => visit(stored_key, apply_update(update, stored_row)),
            None => visit(stored_key, stored_row),
        }
    };
    let mut flow = ControlFlow::Continue(());
    store.visit_rows(timeline, range, is_reverse, &mut |key, row| {
        flow = visit_stored_row(key, row);
        flow
    })?;
    if flow.is_break() {
        return Ok(flow);
    }
    Ok(updates.try_for_each(|(key, update)| visit(key.clone(), apply_update(update, Row::default()))))
}

fn apply_update(update: &RowUpdate, old_row: Row) -> Row {
    let Ok(row) = update.clone().into_row(|| Ok::<_, Infallible>(old_row));
    row
}
