//! Writes a checkpoint as one sorted run.

use std::path::Path;

use lsm_tree::{AnyTree, Slice};
use vatline_model::{Row, RowUpdate};

use super::{damage::convert_error, keys, view::View, write_back::WriteBack};
use crate::{Checkpoint, FoldedRow, RowReader, SortedRows, StateReader, StorageError};

/// Writes and syncs the tables, and then adds them all to `tree` with one atomic and durable change of its manifest.
/// `stored` is the state that `sorted_rows` and then `checkpoint` change.
pub(super) fn ingest_checkpoint(
    tree: &AnyTree,
    directory: &Path,
    stored: &View,
    sorted_rows: SortedRows,
    mut checkpoint: Checkpoint,
) -> Result<(), StorageError> {
    let wrap_error = |error| convert_error("write a checkpoint to", directory)(error);
    let mut write_back = WriteBack::new(directory);
    let mut ingestion = tree.ingestion().map_err(wrap_error)?;
    let mut sorted_rows = sorted_rows.peekable();
    // Without the first key, the sorted chunks of snapshots overlap neither each other nor the earlier tables.
    let has_only_rows = checkpoint.node_metadata.is_none() && sorted_rows.peek().is_some();
    if !has_only_rows || checkpoint.log_start != stored.get_log_start()? {
        ingestion.write(keys::LOG_START, checkpoint.log_start.0.to_le_bytes()).map_err(wrap_error)?;
    }
    if let Some(metadata) = &checkpoint.node_metadata {
        ingestion.write(keys::NODE_METADATA, &metadata[..]).map_err(wrap_error)?;
    }
    let mut write_entry = |key: Slice, value: Option<&[u8]>| {
        write_back.add_bytes(key.len() + value.map_or(0, <[u8]>::len))?;
        match value {
            Some(value) => ingestion.write(key, value),
            None => ingestion.write_tombstone(key),
        }
    };
    for (timeline, metadata) in &checkpoint.replica_metadata {
        write_entry(Slice::new(&keys::encode_replica_key(*timeline)), metadata.as_deref()).map_err(wrap_error)?;
    }

    // The tree has no range tombstones, so a wipe deletes each stored row that the checkpoint does not write.
    let mut wiped_keys =
        checkpoint.wiped_timelines.iter().flat_map(|&timeline| stored.list_row_keys(timeline)).peekable();
    checkpoint.rows.sort_by(|left, right| (left.0, &*left.1).cmp(&(right.0, &*right.1)));
    let later_rows = checkpoint.rows.iter_mut().map(|(timeline, key, update)| {
        (*timeline, &**key, FoldedRow::Decoded(std::mem::replace(update, RowUpdate::Put(Row::default()))))
    });
    let mut later_rows = later_rows.peekable();
    loop {
        let is_first = |row: &(_, &[u8], _)| later_rows.peek().is_none_or(|later| (row.0, row.1) <= (later.0, later.1));
        let Some((timeline, row_key, mut row)) = sorted_rows.next_if(is_first).or_else(|| later_rows.next()) else {
            break;
        };
        let key = Slice::new(&keys::encode_row_key(timeline, row_key));
        while let Some(wiped_key) =
            wiped_keys.next_if(|next| !next.as_ref().is_ok_and(|next| *next > key)).transpose().map_err(wrap_error)?
        {
            if wiped_key != key {
                write_entry(wiped_key, None).map_err(wrap_error)?;
            }
        }
        let decode_row = |row: FoldedRow| {
            row.into_update().into_row(|| match checkpoint.wiped_timelines.contains(&timeline) {
                true => Ok(Row::default()),
                false => stored.get_row(timeline, &row_key.into()),
            })
        };
        while let Some((.., later_row)) = later_rows.next_if(|later| (later.0, later.1) == (timeline, row_key)) {
            row = FoldedRow::Decoded(RowUpdate::Put(later_row.into_update().into_row(|| decode_row(row))?));
        }
        let write_value = |value: &[u8]| write_entry(key, (!value.is_empty()).then_some(value)).map_err(wrap_error);
        match row {
            FoldedRow::Encoded(value) => write_value(value)?,
            row => write_value(&decode_row(row)?.to_bytes())?,
        }
    }
    wiped_keys.try_for_each(|wiped_key| write_entry(wiped_key?, None)).map_err(wrap_error)?;
    ingestion.finish().map_err(wrap_error)
}
