//! The errors of this crate.

use std::{
    io,
    path::{Path, PathBuf},
};

use vatline_model::NodeId;

use crate::LogSequence;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A write may have taken effect in part. Stop the node; the next start recovers.
    #[error("cannot {operation} path={path:?}: {source}")]
    Io { operation: &'static str, path: PathBuf, source: io::Error },
    /// Data that had been synced is missing or fails its checksum. The node must rejoin with an empty disk.
    #[error("damaged data in path={path:?}: {reason}")]
    Damaged { path: PathBuf, reason: String },
    /// Only the reader of [`crate::StateStore::get_cached_reader`] returns it.
    #[error("the rows are not in the block cache")]
    NotCached,
    /// The requested records are no longer in the log. Read again from `first_retained`.
    #[error("log record sequence={sequence} was truncated: first_retained={first_retained}")]
    Truncated { sequence: LogSequence, first_retained: LogSequence },
    /// Nothing was changed. Run a release that supports the format.
    #[error("path={path:?} has format_version={found}, but this release supports format_version={supported}")]
    UnsupportedFormat { path: PathBuf, found: u32, supported: u32 },
    /// Nothing was changed. Stop the other process, or choose another directory.
    #[error("data_directory={path:?} is in use by another process")]
    Locked { path: PathBuf },
    /// Nothing was changed. Correct the configuration.
    #[error(
        "data_directory={path:?} belongs to node_id={found_node} of cluster_id={found_cluster}, \
         but the configuration has node_id={expected_node} of cluster_id={expected_cluster}"
    )]
    WrongIdentity {
        path: PathBuf,
        found_cluster: String,
        found_node: NodeId,
        expected_cluster: String,
        expected_node: NodeId,
    },
}

impl StorageError {
    /// Returns an argument for `map_err` that adds `operation` and `path` to an I/O error.
    pub(crate) fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation, path: path.to_owned(), source }
    }

    pub(crate) fn from_damage(path: &Path, reason: impl Into<String>) -> Self {
        Self::Damaged { path: path.to_owned(), reason: reason.into() }
    }
}
