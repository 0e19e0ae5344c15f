//! The requests with which `vatline backup` reads a consistent cut from the nodes. Every one can be repeated safely.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    base64_encoding,
    replication::ChainPosition,
    rollback::{HistoryId, HistoryPosition},
};
use crate::{NodeId, TimelineId, TimelineSet, Timestamp};

/// The command and the nodes must have the same. Releases up to 0.2.0 name none.
pub const BACKUP_PROTOCOL_VERSION: u64 = 3;

/// The number of timeline ids that one [`BackupRequest::ListIdle`] covers.
pub const IDLE_PAGE_SIZE: u32 = 1 << 15;

/// Chosen at random for each attempt to take a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupId(pub u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupRequest {
    /// Pins the state of the node's replicas until [`Self::End`], or until no request has named `id` for 30 s.
    /// Answered with the node's [`BACKUP_PROTOCOL_VERSION`].
    Begin {
        id: BackupId,
        #[serde(default)]
        protocol_version: u64,
    },
    /// Until [`Self::Release`], or for `timeout_ms`, the node answers no call or query, and sends frames only to `nodes`.
    /// Answered with a [`Timestamp`] that neither its clock nor any of its log entries exceeded when that began.
    Hold {
        id: BackupId,
        nodes: Vec<NodeId>,
        timeout_ms: u16,
    },
    /// Advances the node's clock past `cut`, which is the maximum of the answers to [`Self::Hold`].
    SetCut {
        id: BackupId,
        cut: Timestamp,
    },
    /// Ends the hold, after every node has answered [`Self::SetCut`]. It is refused if the hold has timed out.
    Release {
        id: BackupId,
    },
    /// Answered with a list of [`IdleReplica`], for [`IDLE_PAGE_SIZE`] timelines.
    ListIdle {
        id: BackupId,
        first_timeline: TimelineId,
    },
    /// Activates `timelines`, and makes some more of those that the node leads commit an entry above the cut.
    /// Answered with a list of [`PinnedReplica`]; repeat the request until they are sealed.
    Seal {
        id: BackupId,
        timelines: TimelineSet,
        /// For a salvage. The node reports these as [`CutState::Uncreated`] even if no peer has confirmed its cluster map.
        /// It reports a replica from before its disk proved old as [`CutState::Open`], and only if it is listed here.
        lost_timelines: Vec<TimelineId>,
    },
    /// Only keeps the pin from expiring.
    Renew {
        id: BackupId,
    },
    /// Answered with a [`RowPage`] of the rows at the cut, from the key `start` on. The replica must be sealed, unless
    /// `is_salvage` accepts whatever its log holds.
    ReadRows {
        id: BackupId,
        timeline: TimelineId,
        #[serde(with = "base64_encoding")]
        start: Bytes,
        is_salvage: bool,
        /// Adds the rows of [`crate::KeySpace::Mirror`], which must not be restored.
        #[serde(default)]
        includes_mirror: bool,
        /// Reads an [`IdleReplica`] with this `entry_index`, which needs no seal.
        #[serde(default)]
        idle_index: Option<u64>,
        /// The number of bytes of the page that earlier answers had.
        #[serde(default)]
        offset: usize,
    },
    /// Like [`Self::ReadRows`] for a salvage, but the page is a `Vec<Bytes>` with the encoded runs of the log entries
    /// that it applies to the stored rows. The record lacks the turns of those that are not known to be committed.
    ReadHistory {
        id: BackupId,
        timeline: TimelineId,
        offset: usize,
    },
    End {
        id: BackupId,
    },
    /// A backup that began at this time is complete. The node stores the time for its metrics.
    RecordSuccess {
        start_time_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedReplica {
    pub timeline: TimelineId,
    pub state: CutState,
    /// `None` unless the node has led the timeline without interruption since the cut.
    pub status: Option<CutStatus>,
    /// Release 0.4.0 omits it.
    #[serde(default)]
    pub origin: LogOrigin,
}

/// The terms of different histories cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogOrigin {
    /// The history that has last changed the log.
    pub history: HistoryPosition,
    /// The disk has missed a rollback, so the log can have commits that the rollback has abandoned.
    pub is_abandoned: bool,
}

/// A replica that has been idle from [`BackupRequest::Begin`] until after [`BackupRequest::Release`]. If a majority has
/// been idle at one index, every later entry commits after the release, so the cut can end at that index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdleReplica {
    pub timeline: TimelineId,
    pub entry_index: u64,
    pub voter_count: u8,
}

/// What has become of the attempts and batches that one timeline has prepared in the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutStatus {
    /// All are decided, and the timeline has aborted none that a restore would commit. This is final.
    Decided,
    Undecided,
    /// As its root or sequencer, the timeline has aborted one that a restore might commit.
    Reverted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutState {
    /// No disk of the node has had a replica. That is evidence only from a founder of the timeline.
    Uncreated,
    /// The replica knows of no committed entry above the cut. Its log ends at this term and index.
    Open {
        term: u64,
        entry_index: u64,
    },
    Sealed,
    /// Sealed, and no entry in the cut has a write or a turn.
    Empty,
    /// Sealed, but the cut has an entry that a node outside the hold may have written after its release.
    Late,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowPage {
    pub history: HistoryId,
    /// The last entry in the cut. It is the same on every sealed replica.
    pub position: ChainPosition,
    /// A `Vec<(Key, Row)>` in postcard, in ascending order of key, from the request's `offset` on.
    #[serde(with = "base64_encoding")]
    pub rows: Bytes,
    /// What follows `rows`. One row can exceed a frame.
    pub remaining_bytes: usize,
    pub is_last: bool,
}

/// The `archive` field of a node report. Fields that end in `_total` count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// The directory or URL of this cluster's archive.
    pub location: String,
    /// Turns on this node's disk that wait for their upload.
    pub spooled_bytes: u64,
    pub max_spool_bytes: u64,
    /// Whether the latest upload failed.
    pub is_failing: bool,
    pub uploaded_bytes_total: u64,
    /// Turns that this node gave up, because its spool was full or damaged. Other replicas may archive them.
    pub discarded_turns_total: u64,
    /// The time since the latest point up to which the archive has every entry of this node's timelines.
    #[serde(default)]
    pub restorable_point_age_seconds: f64,
}
