//! Many Raft groups on one write-ahead log. Entry point: [`Replicator`], which implements
//! [`vatline_model::Timelines`]. No I/O except reads of the state store, no clock reads and no unseeded randomness.
//!
//! The `raft` crate decides elections, log matching and commitment. It is never ticked, so an idle timeline costs no
//! CPU: one failure detector per pair of nodes starts elections, and only timelines with unacknowledged entries are
//! examined for retransmission.
//!
//! The path of a write:
//! 1. The leader puts the row into its cache, where it is visible at once, and into the timeline's open batch.
//! 2. [`Replicator::flush`] makes the batch a log entry, which goes to the followers and to the log at the same time.
//! 3. Applying a committed entry only advances the turn count and the digest. Followers decode no rows.
//! 4. A [`CheckpointJob`] folds the applied entries into rows of the state store, on another thread.
//!
//! A leader therefore reads the state store through a cache that pins every row written since the last checkpoint, and
//! a new leader builds that cache from its entries.

mod background_pacer;
mod catch_ups;
mod checkpoint_job;
mod cluster_clock;
mod config;
mod conflicts;
mod context;
mod deferred_batches;
mod degradation;
mod entry;
mod entry_log;
mod export;
mod fence_ceiling;
mod folding;
mod followers;
#[cfg(test)]
mod format_tests;
mod history;
mod identity;
mod membership;
mod message;
mod outbox;
mod peers;
mod read_job;
mod record;
mod replica;
mod replicator;
mod restore;
mod rollback_plan;
mod row_cache;
mod sync_progress;
mod turn_epochs;

pub use checkpoint_job::{CheckpointJob, fold_entries};
pub use config::Config;
pub use export::ExportJob;
pub use history::{HistoryEntry, HistoryRun, RecentHistory, TestEntry, TurnBatch, compute_turn_digest};
pub use membership::{GroupMember, Incarnation, Membership, ReplicaId};
pub use message::Message;
pub use read_job::{ReadJob, ReadResult};
pub use replica::ReplicaStatus;
pub use replicator::{
    BackupReply, Replicator, StartError,
    archive::{ArchiveCapture, ArchiveCursor, CaptureHeader, ReplicaReport, ReplicaRole},
};
pub use restore::RestoredReplicas;
pub use rollback_plan::{DiskDescription, RollbackPlan};
pub use turn_epochs::decode_epoch_ends;
