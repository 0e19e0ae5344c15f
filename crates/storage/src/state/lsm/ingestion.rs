//! Writes a checkpoint as one sorted run.

use std::path::Path;

use lsm_tree::{AnyTree, Slice};
use vatline_model::Row;

use super::{damage::convert_error, keys, view::View, write_back::WriteBack};
use crate::{Checkpoint, RowReader, StorageError};

/// Writes and syncs the tables, and then adds them all to `tree` with one atomic and durable change of its manifest.
/// `stored` is the state that `checkpoint` changes.
pub(super) fn ingest_checkpoint(
    tree: &AnyTree,
    directory: &Path,
    stored: &View,
    mut checkpoint: Checkpoint,
) -> Result<(), StorageError> {
    let wrap_error = |error| convert_error("write a checkpoint to", directory)(error);
    let mut write_back = WriteBack::new(directory);
    let mut ingestion = tree.ingestion().map_err(wrap_error)?;
    ingestion.write(keys::LOG_START, checkpoint.log_start.0.to_le_bytes()).map_err(wrap_error)?;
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
    let mut rows = checkpoint.rows.into_iter().peekable();
    while let Some((timeline, row_key, update)) = rows.next() {
        let key = Slice::new(&keys::encode_row_key(timeline, &row_key));
        while let Some(wiped_key) =
            wiped_keys.next_if(|next| !next.as_ref().is_ok_and(|next| *next > key)).transpose().map_err(wrap_error)?
        {
            if wiped_key != key {
                write_entry(wiped_key, None).map_err(wrap_error)?;
            }
        }
        let mut row = update.into_row(|| match checkpoint.wiped_timelines.contains(&timeline) {
            true => Ok(Row::default()),
            false => stored.get_row(timeline, &row_key),
        })?;
        while let Some((_, _, later_update)) = rows.next_if(|next| next.0 == timeline && next.1 == row_key) {
            row = later_update.into_row(|| Ok::<_, StorageError>(row))?;
        }
        write_entry(key, (!row.is_empty()).then(|| row.to_bytes()).as_deref()).map_err(wrap_error)?;
    }
    wiped_keys.try_for_each(|wiped_key| write_entry(wiped_key?, None)).map_err(wrap_error)?;
    ingestion.finish().map_err(wrap_error)
}
