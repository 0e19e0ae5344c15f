//! Carries damage that a running node finds over to its next start.
//!
//! Opening the store does not read every block, so damage can surface in any later read. The node stops at that error.
//! A marker file then makes the next start fail with it too, instead of serving until the same read stops it again.

use std::{io, path::Path};

use crate::{StorageError, files};

const MARKER_NAME: &str = "damage.txt";

pub(super) fn check_marker(directory: &Path) -> Result<(), StorageError> {
    match files::read_optional(&directory.join(MARKER_NAME))? {
        Some(reason) => Err(StorageError::from_damage(directory, String::from_utf8_lossy(&reason))),
        None => Ok(()),
    }
}

pub(super) fn record_damage(directory: &Path, reason: String) -> StorageError {
    if let Err(error) = files::write_durably(&directory.join(MARKER_NAME), reason.as_bytes()) {
        tracing::error!(%error, "cannot record damage to the state store");
    }
    StorageError::from_damage(directory, reason)
}

/// Returns an argument for `map_err` that tells damage from other I/O errors, and records it.
pub(super) fn convert_error(operation: &'static str, directory: &Path) -> impl FnOnce(lsm_tree::Error) -> StorageError {
    // `InvalidInput` comes from seeking to the trailer of a truncated table.
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    move |error| match error {
        error if super::tables::is_cache_miss(&error) => StorageError::NotCached,
        lsm_tree::Error::Io(source)
            if !matches!(source.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof) =>
        {
            StorageError::wrap_io(operation, directory)(source)
        }
        error => record_damage(directory, error.to_string()),
    }
}
