//! What replication offers to the layers above it: on each timeline that this node leads, an ordered row store whose
//! writes are visible at once and durable later.
//!
//! Followers know nothing of transactions. Everything that must survive a leader is a row.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    FailureDetector, IdleVats, Key, KeyRange, NodeId, Now, Row, RowAddress, Scan, ScanPage, TimelineId, Timestamp,
    TurnRecord,
};

/// Why a node that is alive is so much worse than its peers that they do its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Degradation {
    SlowNetwork,
    SlowDisk,
    Stalls,
    CutLinks,
    StalledCheckpoint,
    /// From cluster version 2 on. The node has not loaded a deploy that its peers run.
    MissingCode,
    /// From cluster version 2 on. The node cannot upload to the archive, and its peers can.
    StalledUploads,
    /// See [`crate::DiskPressure::Full`].
    FullDisk,
}

/// How a node's uploads to the archive are doing. The default is that of a node without an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadProgress {
    /// The time since the last successful upload. `None` before the first, and while uploads fail.
    pub upload_age: Option<Duration>,
    /// For how long data has waited without a successful upload.
    pub stall_time: Option<Duration>,
}

impl fmt::Display for Degradation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::SlowNetwork => "slow network",
            Self::SlowDisk => "slow disk",
            Self::Stalls => "stalls",
            Self::CutLinks => "cut links",
            Self::StalledCheckpoint => "stalled checkpoint",
            Self::MissingCode => "missing code",
            Self::StalledUploads => "stalled uploads",
            Self::FullDisk => "full disk",
        })
    }
}

/// Identifies one period of leadership. It is unique and increasing within a timeline: the log index of an entry that
/// the leader committed before it began to serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// Numbers the log entries of a timeline, increasing within one [`Epoch`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogEntryNumber(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Propose the open entry at the next flush.
    Immediate,
    /// Nobody waits for the open entry, so it stays open for a bounded time, to share an entry with later writes.
    Deferred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimelineEvent {
    /// This node has applied every entry of earlier epochs, and now serves `timeline`. `clock` is at least that of every
    /// committed entry, and at least every fence that an earlier leader has confirmed or will confirm.
    LeadershipGained { timeline: TimelineId, epoch: Epoch, clock: Timestamp },
    /// Entries that were not reported as committed may or may not commit. Their writes are no longer visible.
    LeadershipLost { timeline: TimelineId },
    /// Every entry of the current epoch up to and including `entry` is durable on a majority.
    Committed { timeline: TimelineId, entry: LogEntryNumber },
    /// Every call of [`Timelines::request_confirmation`] in the current epoch with at most `fence` has succeeded.
    Confirmed { timeline: TimelineId, fence: Timestamp },
}

impl TimelineEvent {
    pub fn get_timeline(&self) -> TimelineId {
        let (Self::LeadershipGained { timeline, .. }
        | Self::LeadershipLost { timeline }
        | Self::Committed { timeline, .. }
        | Self::Confirmed { timeline, .. }) = self;
        *timeline
    }
}

/// What the local replica of a timeline knows of its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaderStatus {
    /// This node hosts no replica of the timeline.
    NotHosted,
    /// The leader is not suspected. If it is this node, it may not have begun to serve.
    Known(NodeId),
    /// There is no leader, and a majority appears to be reachable. An idle timeline elects one only after
    /// [`Timelines::activate_timeline`].
    Electing,
    /// No majority is reachable from this node.
    NoQuorum,
}

/// Stored rows that are not in memory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreRead {
    Row(Key),
    Page { scan: Scan, max_bytes: usize },
}

/// Identifies the work that waits for [`Timelines::start_store_read`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReadTicket(pub u64);

/// A follower that forms a majority with the leader of `term`. If both still have these roles after some instant, no later
/// leader had been elected at that instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumFollower {
    pub term: u64,
    pub node: NodeId,
    /// Tells the replica from others that `node` has hosted.
    pub serial: u32,
}

/// The row methods may be called only between `LeadershipGained` and `LeadershipLost`. The node delivers all pending
/// events after each input to replication and before any other call into an upper layer. No method here raises one.
pub trait Timelines {
    /// Returns the latest row, including writes that are not committed. An absent row is empty.
    fn read_row(&mut self, timeline: TimelineId, key: &Key) -> Row;

    /// Returns the latest non-empty rows of `scan`, including writes that are not committed.
    fn scan_page(&mut self, timeline: TimelineId, scan: &Scan, max_bytes: usize) -> ScanPage;

    /// Like [`Self::scan_page`], for rows whose size is bounded otherwise.
    fn scan_rows(&mut self, timeline: TimelineId, scan: &Scan) -> Vec<(Key, Row)> {
        self.scan_page(timeline, scan, usize::MAX).rows
    }

    /// Returns true if [`Self::read_row`] and [`Self::scan_page`] are likely to wait for the disk at rows that are not in memory.
    /// Otherwise the next two methods do not fail.
    fn is_store_cold(&self) -> bool {
        false
    }

    /// Returns true if this shard has no room for a further active replica.
    fn is_at_active_limit(&self) -> bool {
        false
    }

    /// Like [`Self::read_row`], but returns what must be loaded instead of waiting for it.
    fn try_read_row(&mut self, timeline: TimelineId, key: &Key) -> Result<Row, Box<StoreRead>> {
        Ok(self.read_row(timeline, key))
    }

    /// Likewise, for [`Self::scan_page`].
    fn try_scan_page(
        &mut self,
        timeline: TimelineId,
        scan: &Scan,
        max_bytes: usize,
    ) -> Result<ScanPage, Box<StoreRead>> {
        Ok(self.scan_page(timeline, scan, max_bytes))
    }

    /// Loads `reads` on another thread, after which the node reports `ticket`, even if the leadership has ended.
    /// It skips the remaining [`StoreRead::Row`] reads once the loaded ones exceed `max_row_bytes`.
    fn start_store_read(
        &mut self,
        _timeline: TimelineId,
        _reads: Vec<StoreRead>,
        _max_row_bytes: usize,
        _ticket: ReadTicket,
    ) {
        unreachable!("no read of a store that is never cold fails")
    }

    /// Returns the first row of `range` in the committed entries that the local replica has applied. The replica need not lead,
    /// and may be arbitrarily outdated. `None` if there is no such row, or if it cannot be read in a bounded time.
    fn find_committed_row(&self, _timeline: TimelineId, _range: &KeyRange) -> Option<Row> {
        None
    }

    /// Adds a write to the open entry. An empty `row` deletes. An entry commits atomically, and ends only at a flush or
    /// in [`Self::close_full_entry`]. The caller must call [`Self::request_commit`] before it returns to the node.
    fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row);

    /// Like [`Self::write_row`], for a key that the caller knows to be absent. If the row is deleted before the next
    /// checkpoint, it never reaches the state store.
    fn insert_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        self.write_row(timeline, key, row);
    }

    /// Adds `record` to the open entry, and thereby to the timeline's digest chain.
    fn record_turn(&mut self, timeline: TimelineId, record: TurnRecord);

    /// Stores the wall time of `now` with the turns of the open entry, for point-in-time recovery. It opens no entry.
    fn set_entry_time(&mut self, _timeline: TimelineId, _now: Now) {}

    /// Returns the number of the open entry, and opens an empty one if there is none. Because the entry is proposed
    /// after this call, its commit also proves that this node was still the leader at the time of the call.
    fn request_commit(&mut self, timeline: TimelineId, clock: Timestamp, urgency: Urgency) -> LogEntryNumber;

    /// Follows [`Self::request_commit`], and attaches the bytes that `append_message` appends to the open entry. A follower may pass
    /// them to its own node once that entry is durable on a majority, which can be before [`TimelineEvent::Committed`] is raised here.
    fn attach_message(&mut self, _timeline: TimelineId, _append_message: &dyn Fn(&mut Vec<u8>)) {}

    /// Makes `entry`, which was requested with [`Urgency::Deferred`], commit as soon as it can. It opens no entry.
    fn expedite_commit(&mut self, _timeline: TimelineId, _entry: LogEntryNumber) {}

    /// Asks for a proof that this node still leads `timeline` at the time of the call, and that the clock of every later
    /// leader starts at or above `fence`. It writes no entry. `fence` must be above that of the previous call in the epoch.
    fn request_confirmation(&mut self, timeline: TimelineId, fence: Timestamp);

    /// Returns the fastest follower for which [`Self::has_majority_with`] holds.
    fn choose_quorum_follower(&self, _timeline: TimelineId) -> Option<QuorumFollower> {
        None
    }

    /// Returns true if this node leads `timeline` in the term of `follower`, and every election needs one of the two.
    fn has_majority_with(&self, _timeline: TimelineId, _follower: QuorumFollower) -> bool {
        false
    }

    /// Returns true if the local replica is `follower`, and still follows the leader of its term.
    fn is_following(&self, _timeline: TimelineId, _follower: QuorumFollower) -> bool {
        false
    }

    /// Ends the open entry if it is full and no write has followed the last [`Self::request_commit`]. The earlier writes
    /// can then commit without the later ones. A call before each transaction bounds the size of a log entry.
    fn close_full_entry(&mut self, _timeline: TimelineId) {}

    /// While the open entry is held, nothing ends it. So writes that take several steps still commit atomically.
    fn set_entry_held(&mut self, _timeline: TimelineId, _is_held: bool) {}

    /// Hints that these timelines are about to be used. They need not be led or hosted here.
    fn prefetch_timelines(&self, _timelines: &[TimelineId]) {}

    /// Hints that these rows are about to be used. It loads the CPU cache only, and never reads the disk.
    fn prefetch_rows(&self, _rows: &[RowAddress]) {}

    fn get_leader_status(&self, timeline: TimelineId) -> LeaderStatus;

    /// Reports that a request waits for a leader of `timeline`. The local replica, if it is idle, starts an election. That
    /// election precedes those for which nothing waits.
    fn activate_timeline(&mut self, _timeline: TimelineId) {}

    /// Reports that the leader of `timeline` has not answered a node. A follower then pings it, to suspect it sooner.
    fn ping_leader(&mut self, _timeline: TimelineId) {}

    /// Returns true if no deploy that this node does not require can have returned by the monotonic `time`, unless it has
    /// missed a majority of `timeline`. The next heartbeats of a majority make it true for any past `time`.
    fn has_deploy_lease(&self, _timeline: TimelineId, _time: Duration) -> bool {
        true
    }

    /// Returns true if the local replica reaches a majority, and either can campaign or has won and does not serve yet.
    fn is_electing(&self, _timeline: TimelineId) -> bool {
        false
    }

    /// Returns true if the local replica has no leader only because nothing has needed one.
    fn is_idle(&self, _timeline: TimelineId) -> bool {
        false
    }

    /// It is empty until the node has checked its disk.
    fn list_idle_vats(&self) -> IdleVats {
        IdleVats::default()
    }

    /// Returns those of [`Self::list_idle_vats`] that have dead letters.
    fn list_idle_vats_with_dead_letters(&self) -> crate::TimelineSet {
        crate::TimelineSet::default()
    }

    /// Returns true if no execution may start on `timeline`, because too many bytes wait for the disk or for followers,
    /// or because the node's [`crate::MemoryBudget`] is exhausted.
    fn is_backlogged(&self, timeline: TimelineId) -> bool;

    /// Returns false if [`Self::check_disk_space`] succeeds for all nodes.
    fn has_full_disks(&self) -> bool {
        false
    }

    /// Fails if every running majority of `replicas` has a disk that is known to be [`crate::DiskPressure::Full`].
    fn check_disk_space(&self, _replicas: &[NodeId]) -> Result<(), crate::Failure> {
        Ok(())
    }

    /// Like [`Self::is_backlogged`], for an execution that frees memory and therefore ignores the budget.
    fn is_log_backlogged(&self, timeline: TimelineId) -> bool {
        self.is_backlogged(timeline)
    }

    fn get_failure_detector(&self) -> &FailureDetector;

    fn get_failure_detector_mut(&mut self) -> &mut FailureDetector;

    /// Returns the recent time until the median node has synced a log record.
    fn get_sync_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the recent round trip of the median peer, to its own median peer. No minority of slow nodes changes it.
    fn get_round_trip(&self) -> Duration {
        Duration::ZERO
    }

    /// Tells the failure detector how many running nodes this one reaches only through a third.
    fn set_cut_link_count(&mut self, _cut_link_count: u32) {}

    /// Tells the failure detector whether this node is a hub, a relay, or a sequencer with a backlog.
    fn set_serving_cluster(&mut self, _is_serving_cluster: bool) {}

    /// Returns the time since the Unix epoch: `now.wall`, unless the clocks of the peers show that it is wrong.
    fn get_wall_time(&self, now: Now) -> Duration {
        now.wall
    }

    /// Returns the time by which timers fire and results expire. It is before [`Self::get_wall_time`] while no second
    /// clock has confirmed that, and the clocks of the peers are behind it.
    fn get_reached_time(&self, now: Now) -> Duration {
        self.get_wall_time(now)
    }

    /// Returns the first time on which three clocks voted, plus the monotonic time since. No later step of any clock affects it.
    fn get_steady_wall_time(&self, _now: Now) -> Option<Duration> {
        None
    }
}
