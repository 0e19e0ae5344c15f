//! Copies of a cluster's data outside the cluster, in a [`Location`]. See `docs/backup.md`.
//!
//! - [`take_backup`] agrees on a consistent cut with the nodes (`cut`), and copies the rows at that cut (`take`).
//! - [`Backup`] verifies a backup, and writes the data directories of a new cluster from it (`restore`).
//! - [`archive`] keeps every log entry after the nodes have dropped it.

pub mod archive;
mod cut;
mod format;
mod latest_map;
mod location;
mod partial;
mod pins;
mod restore;
mod s3;
mod salvage;
mod sources;
mod take;
mod unreadable;

pub use cut::BackupMode;
pub use format::{ChunkRecord, Manifest, TimelineRecord};
pub use location::Location;
pub use partial::PartialTransaction;
pub use restore::{Backup, RestoredNode};
pub use salvage::{DescribeRun, SalvageReport};
pub use take::{BackupOptions, BackupProgress, TakenBackup, search_partial_transactions, take_backup};
pub use unreadable::UnreadableObjects;

/// The file in which a backup in a directory keeps the cluster key.
pub const CLUSTER_KEY_FILE: &str = "cluster.key";
/// The root of a new ext4 volume has this directory, and still counts as empty.
pub const LOST_AND_FOUND_DIRECTORY: &str = "lost+found";

fn generate_random_number() -> u64 {
    getrandom::u64().expect("the operating system provides random bytes")
}
