//! The state that all replicas of a node share.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
    time::Duration,
};

use indexmap::IndexSet;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use vatline_model::{
    ByteReserve, DiskPressure, DiskSpace, MemoryPressure, NodeId, StoreRead, TimelineEvent, TimelineId, Timestamp,
    admin::replication::ReplicationReport,
};
use vatline_storage::{LogSequence, RowReader, StateStore};

use crate::{
    Config, GroupMember, Membership, ReplicaId,
    background_pacer::BackgroundPacer,
    catch_ups::CatchUps,
    conflicts::Conflicts,
    deferred_batches::DeferredBatches,
    entry::WriteBatch,
    fence_ceiling::FenceCeiling,
    followers::Followers,
    message::{Delivery, LogPosition},
    outbox::Outbox,
    peers::Peers,
    read_job::{LoadWaiter, ReadJob, ReadTask},
    replica::idle_index::IdleIndex,
    replica::{CampaignPriority, Leader, attachments::Attachments},
    row_cache::{CacheAccount, RowCache},
    sync_progress::SyncProgress,
};

/// A larger row cache is freed on another thread.
const MAX_FREED_CACHE_BYTES: usize = 1 << 20;
/// The multiple of `max_uncheckpointed_bytes` above which leaders are backlogged, however often the node has restarted.
const BACKLOGGED_LOG_FACTOR: usize = 2;
/// The multiple above which followers drop the entries that a leader can commit without them. It is larger, because a
/// leader's checkpoints can stall later.
const OVERRUN_LOG_FACTOR: usize = 3;

pub(crate) struct Context {
    pub config: Config,
    /// The monotonic time of the latest input.
    pub now: Duration,
    /// This node's own wall clock at `now`.
    pub wall: Duration,
    pub rng: SmallRng,
    /// Separate from `rng`, so that turns do not change the timing of elections and checkpoints.
    pub epoch_rng: SmallRng,
    /// Users choose keys, so maps of keys are seeded.
    pub hash_seed: u64,
    pub store: Arc<dyn StateStore>,
    pub read_jobs: VecDeque<ReadJob>,
    pub logger: slog::Logger,
    pub outbox: Outbox,
    pub peers: Peers,
    pub conflicts: Conflicts,
    /// See [`crate::Replicator::set_failure_domains`].
    pub failure_domains: Option<FxHashMap<NodeId, String>>,
    pub followers: Followers,
    pub catch_ups: CatchUps,
    pub pacer: BackgroundPacer,
    pub attachments: Attachments,
    /// For the small entries of other leaders while the disk is overrun, so that large writers do not stop quiet timelines.
    overrun_reserve: ByteReserve,
    /// While the log is overrun: each leader's commit index, and when it first sent uncommitted entries with that index.
    pending_commits: FxHashMap<TimelineId, (u64, Duration)>,
    pub fence_ceiling: FenceCeiling,
    pub started_at: Duration,
    /// The delivery of the message that is being handled, which its acceptance takes too.
    pub reply_delivery: Delivery,
    pub events: VecDeque<TimelineEvent>,
    pub counters: ReplicationReport,
    pub cache_account: CacheAccount,
    /// The size of the entries that the leaders have queued or proposed, and not committed.
    pub uncommitted_bytes: usize,
    /// By new leaders, since the last flush.
    pub replayed_write_count: usize,
    pub queues: Queues,
    pub idle: IdleIndex,
    /// Every reachable peer has had the chance to object to this node's disk.
    pub is_ready: bool,
    pub sync_progress: SyncProgress,
    pub is_disk_stalled: bool,
    pub disk_space: DiskSpace,
    /// This node or a peer is at [`DiskPressure::Full`].
    pub has_full_disks: bool,
    /// The highest fence that this node has put into an entry. No other entry of its own is ahead of its hybrid clock.
    pub logged_fence: Timestamp,
    /// That of the latest capture for the archive. It binds the unloaded replicas too.
    pub archive_fence: Timestamp,
    pub is_stopping: bool,
    /// Some replica has reached `checkpoint_timeline_bytes` since the last checkpoint was started.
    pub has_long_run: bool,
    /// Leaders that have stepped down. They take reads and writes until their `LeadershipLost` has been delivered.
    pub deposed_leaders: FxHashMap<TimelineId, Box<Leader>>,
    /// One copy of each membership that a tombstone has. Some can be unused.
    pub tombstone_memberships: FxHashSet<Arc<Membership>>,
    /// Buffers are shared by all timelines, so that they stay in the CPU cache and an idle timeline has none.
    pub spare_batches: Vec<WriteBatch>,
    pub encode_buffer: Vec<u8>,
    pub spare_raft_messages: Vec<raft::eraftpb::Message>,
    pub spare_raft_entries: Vec<raft::eraftpb::Entry>,
}

/// What a follower's admission needs of an `Append` with entries.
pub(crate) struct AppendSummary<'a> {
    pub timeline: TimelineId,
    /// The follower's.
    pub membership: &'a Membership,
    pub byte_count: usize,
    pub last_index: u64,
    /// The leader's.
    pub commit_index: u64,
}

/// The timelines that need work, so that nothing has to scan the idle ones. Any item can be stale.
#[derive(Default)]
pub(crate) struct Queues {
    /// Leaders whose open batch is proposed at the next flush.
    pub immediate_batches: Vec<TimelineId>,
    pub deferred_batches: DeferredBatches,
    /// Entries whose leader waits for its own sync, with the record that makes each durable, in no order.
    pub unsynced_proposals: Vec<(LogSequence, TimelineId, LogPosition)>,
    /// Leaders whose requested fence is sent at the next flush.
    pub confirming_leaders: Vec<TimelineId>,
    /// Leaders whose requested fence is above the durable ceiling.
    pub uncovered_leaders: Vec<TimelineId>,
    /// Deadlines of elections and of leadership transfers.
    pub timers: BinaryHeap<Reverse<(Duration, TimelineId)>>,
    /// Replicas whose campaign is due.
    pub campaigns: BinaryHeap<(CampaignPriority, Reverse<TimelineId>)>,
    /// Leaders whose `write_count` is not zero.
    pub written_leaders: Vec<TimelineId>,
    /// Leaders with an uncommitted batch in fragments. Only the first few send them. No item is stale.
    pub fragmenting_leaders: Vec<TimelineId>,
    /// New leaders whose row cache is incomplete.
    pub replaying_leaders: VecDeque<TimelineId>,
    /// Leaders to examine at the next tick.
    pub active_leaders: Vec<TimelineId>,
    /// Leaders whose membership change or transfer may advance at the next flush.
    pub changing_leaders: Vec<TimelineId>,
    /// Followers that wait for a snapshot from this node.
    pub snapshot_requests: IndexSet<(TimelineId, ReplicaId), FxBuildHasher>,
    /// Replicas that have changed since the last checkpoint.
    pub dirty_replicas: Vec<TimelineId>,
    /// The led timelines, in the order in which cache eviction visits them.
    pub eviction_order: IndexSet<TimelineId, FxBuildHasher>,
}

/// Returns the reader that does not wait for the disk.
pub(crate) fn select_reader(store: &dyn StateStore) -> &dyn RowReader {
    store.get_cached_reader().unwrap_or(store)
}

impl Context {
    pub fn new(
        now: Duration,
        config: Config,
        store: Arc<dyn StateStore>,
        outbox: Outbox,
        peers: Peers,
        fence_ceiling: FenceCeiling,
    ) -> Self {
        let (mut rng, epoch_seed) = (SmallRng::seed_from_u64(config.seed), !config.seed);
        Self {
            now,
            hash_seed: rng.random(),
            rng,
            epoch_rng: SmallRng::seed_from_u64(epoch_seed),
            store,
            read_jobs: VecDeque::new(),
            logger: slog::Logger::root(slog::Discard, slog::o!()),
            outbox,
            peers,
            conflicts: Conflicts::default(),
            failure_domains: None,
            followers: Followers::default(),
            catch_ups: CatchUps::default(),
            pacer: BackgroundPacer::new(&config),
            attachments: Attachments::default(),
            overrun_reserve: ByteReserve::new(config.checkpoint_bytes / 4),
            pending_commits: FxHashMap::default(),
            fence_ceiling,
            started_at: now,
            wall: Duration::ZERO,
            reply_delivery: Delivery::Immediate,
            events: VecDeque::new(),
            counters: ReplicationReport::default(),
            cache_account: CacheAccount { max_bytes: config.cache_bytes, ..CacheAccount::default() },
            uncommitted_bytes: 0,
            replayed_write_count: 0,
            queues: Queues::default(),
            idle: IdleIndex::default(),
            is_ready: false,
            sync_progress: SyncProgress::default(),
            is_disk_stalled: false,
            disk_space: DiskSpace::default(),
            has_full_disks: false,
            logged_fence: Timestamp::default(),
            archive_fence: Timestamp::default(),
            is_stopping: false,
            has_long_run: false,
            deposed_leaders: FxHashMap::default(),
            tombstone_memberships: FxHashSet::default(),
            spare_batches: Vec::new(),
            encode_buffer: Vec::new(),
            spare_raft_messages: Vec::new(),
            spare_raft_entries: Vec::new(),
            config,
        }
    }

    pub fn start_read(&mut self, store_id: TimelineId, task: ReadTask) {
        self.read_jobs.push_back(ReadJob { store: self.store.clone(), store_id, task });
    }

    pub fn start_load(
        &mut self,
        store_id: TimelineId,
        reads: Vec<StoreRead>,
        max_row_bytes: usize,
        waiter: LoadWaiter,
    ) {
        self.counters.background_reads_total += reads.len() as u64;
        self.start_read(store_id, ReadTask::Load { reads, max_row_bytes, waiter });
    }

    pub fn discard_rows(&mut self, rows: RowCache) {
        self.cache_account.byte_count -= rows.byte_count();
        if rows.byte_count() > MAX_FREED_CACHE_BYTES {
            vatline_model::drop_in_background(rows);
        }
    }

    /// Returns true unless `member` is known to be unable to acknowledge entries.
    pub fn is_available(&self, member: &GroupMember) -> bool {
        if member.id.node == self.config.node {
            !self.is_disk_stalled
        } else {
            !self.peers.is_suspected(member.id.node) && !self.peers.is_lost(member)
        }
    }

    pub fn has_quorum(&self, membership: &Membership) -> bool {
        membership.is_majority(|member| self.is_available(member))
    }

    /// The directory's entries are small, and an operator needs them to add or drain a node.
    #[inline]
    pub fn lacks_space_for(&self, timeline: TimelineId) -> bool {
        self.disk_space.pressure == DiskPressure::Exhausted && timeline != TimelineId::DIRECTORY
    }

    /// Returns true if the log or the checkpoints are too far behind for new work.
    pub fn is_disk_backlogged(&self) -> bool {
        self.outbox.get_unsynced_bytes() > self.config.max_unsynced_bytes || self.are_checkpoints_backlogged()
    }

    pub fn are_checkpoints_backlogged(&self) -> bool {
        self.outbox.bytes_since_checkpoint + self.outbox.get_pending_padding_bytes()
            > self.get_max_bytes_since_checkpoint()
            || (self.outbox.checkpointing_bytes > 0 && self.has_rows_for_checkpoint())
            || self.has_uncheckpointed_bytes_above(BACKLOGGED_LOG_FACTOR)
    }

    /// Returns true above `factor` times `max_uncheckpointed_bytes`. Each start of the process gets a new allowance from
    /// [`Self::get_max_bytes_since_checkpoint`], so this bounds the log if no checkpoint finishes between restarts.
    fn has_uncheckpointed_bytes_above(&self, factor: usize) -> bool {
        self.outbox.get_uncheckpointed_bytes() > self.config.max_uncheckpointed_bytes.saturating_mul(factor)
    }

    /// Returns the total of row reads and log records.
    pub fn count_operations(&self) -> u64 {
        self.cache_account.hit_count + self.cache_account.miss_count + self.outbox.record_count
    }

    /// Returns the current size of a cache whose configured size is `byte_count`.
    pub fn scale_cache_size(&self, byte_count: usize) -> usize {
        match self.config.memory.get_pressure() {
            MemoryPressure::Low => byte_count,
            MemoryPressure::High | MemoryPressure::Exhausted => byte_count / 16,
        }
    }

    pub fn has_rows_for_checkpoint(&self) -> bool {
        self.cache_account.pinned_row_count >= self.config.checkpoint_row_count
            || self.cache_account.pinned_bytes >= self.config.memory.get_shard_bytes() / 12
    }

    /// Returns whether the disk has room for the entries of `append`.
    pub fn admit_entries(&mut self, append: &AppendSummary) -> bool {
        let &AppendSummary { timeline, byte_count, .. } = append;
        if byte_count > 0 && self.lacks_space_for(timeline) {
            return false;
        }
        let is_log_overrun = if self.has_uncheckpointed_bytes_above(OVERRUN_LOG_FACTOR) {
            // A new leader serves nothing until its whole log has committed, so only the memory budget stops a required voter.
            !self.is_required_for_commit(append) || self.config.memory.is_exhausted()
        } else {
            self.pending_commits.clear();
            false
        };
        // Elections, whose entries are empty, and the commands of operators continue.
        if is_log_overrun && byte_count > 0 && timeline != TimelineId::DIRECTORY {
            return false;
        }
        if is_log_overrun || self.is_disk_overrun() {
            // Each message can cause a sync, whose frame is padded.
            return self.overrun_reserve.take_bytes(timeline, byte_count.max(vatline_storage::MIN_FRAME_BYTES));
        }
        self.overrun_reserve.refill_shares(|_| true);
        true
    }

    /// Returns true if the other available voters are no majority, or have left entries uncommitted for half a tick.
    fn is_required_for_commit(&mut self, append: &AppendSummary) -> bool {
        let &AppendSummary { timeline, membership, last_index, commit_index, .. } = append;
        if !membership.is_majority(|member| member.id.node != self.config.node && self.is_available(member)) {
            return true;
        } else if last_index <= commit_index {
            return false;
        }
        let (known_index, pending_since) = self.pending_commits.entry(timeline).or_insert((commit_index, self.now));
        if *known_index != commit_index {
            (*known_index, *pending_since) = (commit_index, self.now);
        }
        self.now >= *pending_since + self.config.tick_interval / 2
    }

    /// Returns true if the disk is too far behind even for the entries of other leaders, whose work has been admitted.
    fn is_disk_overrun(&self) -> bool {
        self.outbox.get_unsynced_bytes() / 2 > self.config.max_unsynced_bytes
            || self.outbox.bytes_since_checkpoint
                > self.get_max_bytes_since_checkpoint() + self.config.checkpoint_bytes / 2
    }

    /// Each of the running checkpoint and the next leaves the other at least `checkpoint_bytes` of the limit. So writes
    /// continue during any checkpoint, also the large one that follows a restart.
    fn get_max_bytes_since_checkpoint(&self) -> usize {
        let Config { checkpoint_bytes, max_uncheckpointed_bytes, .. } = self.config;
        max_uncheckpointed_bytes
            .saturating_sub(self.outbox.checkpointing_bytes.max(checkpoint_bytes))
            .max(checkpoint_bytes)
    }
}
