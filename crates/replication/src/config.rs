//! Settings.

use std::time::Duration;

use vatline_model::{MemoryBudget, NodeId};
use vatline_storage::DiskCondition;

/// The heap of an active replica, as the mean of a leader and two followers.
const ACTIVE_REPLICA_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// Must differ at every start of every node: boot ids and disk incarnations are drawn from it.
    pub seed: u64,
    /// What the local checks of the data directory have found.
    pub disk_condition: DiskCondition,
    pub memory: MemoryBudget,
    /// The period of heartbeats and retransmissions. Default 250 ms.
    pub tick_interval: Duration,
    /// A peer is suspected at this many ticks without a message. Default 4, minimum 3.
    pub suspicion_tick_count: u32,
    /// A wall clock that differs by more from those of a majority of the peers is ignored. Default 100 ms.
    pub max_clock_error: Duration,
    /// The delay between the campaigns of successive voters, and the base of the retry backoff. Default 120 ms.
    pub election_delay: Duration,
    /// A node whose log has not synced for this long, and for three times as long as its recent syncs took, gives up its
    /// leaderships and is suspected. Default 1.25 s.
    pub disk_stall_timeout: Duration,
    /// How long a batch with `Urgency::Deferred` stays open, and the longest time that a message for which nobody
    /// waits is deferred. Default 400 ms.
    pub deferred_batch_delay: Duration,
    /// A leader waits for a follower that a majority does not need if it has not waited for that node for this long. With
    /// zero it always asks all followers at once, which takes twice the packets. Default 250 ms.
    pub follower_sample_interval: Duration,
    /// The longest pause of commits for a leadership transfer, after which it is abandoned. Default 150 ms.
    pub transfer_timeout: Duration,
    /// A checkpoint starts at 75 to 100% of this many bytes of log records. Default 320 MiB.
    pub checkpoint_bytes: usize,
    /// A checkpoint also starts when one timeline has this many bytes of further entries, which its next leader replays
    /// before it serves. Default 80 MiB.
    pub checkpoint_timeline_bytes: usize,
    /// A checkpoint also starts when this many further rows of the led timelines wait for one, and all timelines are
    /// backlogged until it can. A new leader caches those rows, which takes longer than reading small ones. Default 1,000,000.
    pub checkpoint_row_count: usize,
    /// A checkpoint starts this long after the first record that it covers, or three times as long if 16 MiB follow. Default 10 s.
    pub checkpoint_interval: Duration,
    /// The size of the row cache of all led timelines. Rows that wait for a checkpoint can exceed it. Default 256 MiB.
    pub cache_bytes: usize,
    /// Checkpointed entries kept for readers of turns and for future leaders. Default 32 MiB.
    pub history_bytes: usize,
    /// Further entries kept for unavailable followers, which otherwise need snapshots. Default 256 MiB.
    pub catch_up_bytes: usize,
    /// A timeline is backlogged above this many bytes of uncommitted entries, and a batch is full above an eighth of
    /// them. Default 32 MiB.
    pub max_uncommitted_bytes: usize,
    /// A larger batch is split into entries of this size. Default 512 KiB, minimum 16.
    pub fragment_bytes: usize,
    /// The writes that new leaders put into their row caches in one flush. Default 4,096.
    pub max_replayed_write_count: usize,
    /// All timelines are backlogged above this many bytes of unsynced log records. Default 64 MiB.
    pub max_unsynced_bytes: usize,
    /// All timelines are backlogged above this many bytes of records whose checkpoint has not finished, which a restart
    /// would replay. Default 768 MiB, minimum twice `checkpoint_bytes`.
    pub max_uncheckpointed_bytes: usize,
    /// The entries kept for followers that are receiving a snapshot or catching up. A backup can keep twice as many.
    /// Default 384 MiB.
    pub max_pinned_bytes: usize,
    /// The approximate size of a snapshot message. Default 512 KiB.
    pub snapshot_chunk_bytes: usize,
    /// The size of the received chunks that go to the state store together. Every few jobs start a compaction of up to
    /// 256 MiB, however small they are, so one job per chunk limits a large snapshot to 2 MB/s. Default 32 MiB.
    pub snapshot_buffer_bytes: usize,
    /// The highest rate of `background_pacer`, at which this node sends the rows of snapshots. Default 1 GiB/s.
    pub snapshot_bytes_per_second: usize,
    /// The elections that this node runs at one time. Default 1,024.
    pub max_campaign_count: usize,
    /// A node with at most this many active replicas deactivates no timeline. Default 8,192.
    pub min_active_replica_count: usize,
    /// With this many, it deactivates timelines after a sixteenth of `deactivation_delay`, and also those whose entries an
    /// unavailable follower lacks. Default 65,536.
    pub max_active_replica_count: usize,
    /// How long a timeline stays active without use, just above `min_active_replica_count`. Default 30 s.
    pub deactivation_delay: Duration,
}

impl Config {
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self {
            node,
            seed,
            disk_condition: DiskCondition::Intact,
            memory: MemoryBudget::default(),
            tick_interval: Duration::from_millis(250),
            suspicion_tick_count: 4,
            max_clock_error: Duration::from_millis(100),
            election_delay: Duration::from_millis(120),
            disk_stall_timeout: Duration::from_millis(1250),
            deferred_batch_delay: Duration::from_millis(400),
            follower_sample_interval: Duration::from_millis(250),
            transfer_timeout: Duration::from_millis(150),
            checkpoint_bytes: 320 << 20,
            checkpoint_timeline_bytes: 80 << 20,
            checkpoint_row_count: 1_000_000,
            checkpoint_interval: Duration::from_secs(10),
            cache_bytes: 256 << 20,
            history_bytes: 32 << 20,
            catch_up_bytes: 256 << 20,
            max_uncommitted_bytes: 32 << 20,
            fragment_bytes: 512 << 10,
            max_replayed_write_count: 4096,
            max_unsynced_bytes: 64 << 20,
            max_uncheckpointed_bytes: 768 << 20,
            max_pinned_bytes: 384 << 20,
            snapshot_chunk_bytes: 512 << 10,
            snapshot_buffer_bytes: 32 << 20,
            snapshot_bytes_per_second: 1 << 30,
            max_campaign_count: 1024,
            min_active_replica_count: 8192,
            max_active_replica_count: 65_536,
            deactivation_delay: Duration::from_secs(30),
        }
    }

    /// Also lowers each size to its share of `memory`. These bound what a follower holds, because it must accept entries
    /// whatever the pressure.
    pub fn set_memory_budget(&mut self, memory: &MemoryBudget) {
        self.memory = memory.clone();
        for (size, divisor) in [
            (&mut self.cache_bytes, 4),
            (&mut self.max_pinned_bytes, 5),
            (&mut self.catch_up_bytes, 8),
            (&mut self.max_uncheckpointed_bytes, 10),
            (&mut self.history_bytes, 8),
            (&mut self.checkpoint_bytes, 24),
            (&mut self.max_unsynced_bytes, 32),
            (&mut self.max_uncommitted_bytes, 64),
            (&mut self.snapshot_buffer_bytes, 32),
            (&mut self.min_active_replica_count, 32 * ACTIVE_REPLICA_BYTES),
            (&mut self.max_active_replica_count, 8 * ACTIVE_REPLICA_BYTES),
        ] {
            *size = (*size).min(memory.get_shard_bytes() / divisor);
        }
    }

    /// See [`vatline_model::Timelines::has_deploy_lease`]. Two heartbeats can be two ticks apart.
    pub(crate) fn get_deploy_lease_duration(&self) -> Duration {
        Duration::from_secs(1) + self.tick_interval.max(Duration::from_millis(250)) * 3
    }

    /// Returns a description of the first invalid setting.
    pub(crate) fn find_invalid_setting(&self) -> Option<String> {
        let Self { node, tick_interval, election_delay, suspicion_tick_count, .. } = self;
        let Self { checkpoint_bytes, max_uncheckpointed_bytes, snapshot_bytes_per_second, .. } = self;
        if node.0 == 0 {
            Some("node=0 must be at least 1".into())
        } else if tick_interval.is_zero() || election_delay.is_zero() {
            Some(format!("tick_interval={tick_interval:?} and election_delay={election_delay:?} must be positive"))
        } else if *suspicion_tick_count < 3 {
            Some(format!("suspicion_tick_count={suspicion_tick_count} must be at least 3"))
        } else if *checkpoint_bytes > max_uncheckpointed_bytes / 2 {
            Some(format!(
                "checkpoint_bytes={checkpoint_bytes} must be at most half of max_uncheckpointed_bytes={max_uncheckpointed_bytes}"
            ))
        } else if self.max_campaign_count == 0 {
            Some("max_campaign_count=0 must be positive".into())
        } else if self.fragment_bytes < 16 {
            Some(format!("fragment_bytes={} must be at least 16", self.fragment_bytes))
        } else if *snapshot_bytes_per_second == 0 {
            Some("snapshot_bytes_per_second=0 must be positive".into())
        } else {
            None
        }
    }
}
