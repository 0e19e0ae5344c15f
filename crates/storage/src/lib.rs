//! What a node keeps on disk: one write-ahead log and one state store. Log records and metadata are opaque here.
//!
//! - The protocol thread appends records to a [`LogBatch`], and reads rows through [`RowReader`].
//! - The sync thread passes batches to [`LogWriter::commit_batches`], and reports the durable [`LogSequence`].
//! - The checkpoint thread calls [`StateStore::apply_checkpoint`], and then [`LogHandle::truncate_below`].
//! - At startup, [`DataDirectory::open`] verifies both, and [`LogHandle::read_records`] replays the log's tail.
//!
//! The simulator runs the same log code through [`open_log`] on a [`SimulatedDisk`], with a [`MemoryStore`].
//!
//! After any error from a write, the node must stop: what reached the disk is unknown until the next recovery.

mod data_directory;
mod disk;
mod error;
mod files;
mod log;
mod priority;
mod state;

pub use data_directory::{DataDirectory, DataDirectoryOptions, DiskCondition};
pub use disk::{BLOCK_BYTES, Disk, DiskFile, FileDisk, SimulatedDisk};
pub use error::StorageError;
pub use files::sync_directory;
pub use log::{LogBatch, LogHandle, LogOptions, LogSequence, LogWriter, MAX_RECORD_BYTES, MIN_FRAME_BYTES, open_log};
pub use priority::{lower_thread_priority, pause_after_work};
pub use state::{Checkpoint, FoldedRow, MemoryStore, RowReader, SortedRows, StateReader, StateStore, StoreSpace};
