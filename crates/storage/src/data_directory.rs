//! Opens a node's data directory.
#![allow(unused_variables)]

use std::{path::Path, sync::Arc};

use vatline_model::NodeId;

use crate::{LogWriter, StateStore, StorageError};

/// What the local checks found at startup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// There was no data: this is a new node, or one that lost its disk.
    Fresh,
    /// The files are those that the previous run left. Peers may still know that they are old.
    Intact,
    /// The files are valid, but were copied or restored, so they may be old. It is reported at every start until
    /// [`DataDirectory::clear_copy_flag`] is called.
    Copied,
    /// The log or the store was damaged. Both have been moved aside and are now empty.
    Damaged,
}

#[derive(Clone, Debug)]
pub struct DataDirectoryOptions {
    pub cluster_id: String,
    pub node: NodeId,
    /// The capacity of the state store's block cache.
    pub cache_bytes: u64,
}

impl DataDirectoryOptions {
    pub fn new(cluster_id: impl Into<String>, node: NodeId) -> Self {
        Self { cluster_id: cluster_id.into(), node, cache_bytes: 32 << 20 }
    }
}

/// An open data directory. Move the fields to their threads; the directory stays locked while `store` exists.
pub struct DataDirectory {
    pub condition: DiskCondition,
    pub log: LogWriter,
    pub store: Arc<dyn StateStore>,
}

impl DataDirectory {
    /// Creates or opens the directory at `path`, and verifies the log.
    pub fn open(path: &Path, options: &DataDirectoryOptions) -> Result<Self, StorageError> {
        todo!()
    }

    /// Ends the reports of [`DiskCondition::Copied`] for the open directory at `path`. Call it once replication has
    /// made the condition durable in its own records, or has resolved it.
    pub fn clear_copy_flag(path: &Path) -> Result<(), StorageError> {
        todo!()
    }
}
