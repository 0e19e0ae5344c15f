//! The [`Timelines`] interface of a leader.

use std::{collections::BTreeMap, ops::ControlFlow, time::Duration};

use smallvec::SmallVec;
use vatline_model::{
    FailureDetector, IdleVats, Key, KeyRange, LeaderStatus, LogEntryNumber, Now, QuorumFollower, ReadTicket, Row,
    RowAddress, Scan, ScanPage, StoreRead, TimelineId, TimelineSet, Timelines, Timestamp, TurnRecord, Urgency,
    prefetch::{PREFETCH_GROUP_SIZE, prefetch_value},
};

use vatline_storage::StorageError;

use super::Replicator;
use crate::{
    context::{Context, select_reader},
    entry::{WriteBatch, decode_writes, fold_write},
    read_job::{FinishedRead, LoadWaiter, ReadJob, ReadResult},
    record::RowSlot,
    replica::{Leader, Replica, attachments::MAX_ATTACHED_BYTES},
    row_cache::{expect_readable, visit_overlaid_rows},
};

/// What one flush sweeps while the caches exceed their size, so that idle timelines give up rows too.
const SWEPT_TIMELINES_PER_FLUSH: usize = 4;
const SWEPT_SLOTS_PER_TIMELINE: usize = 128;
/// While the caches shrink because of memory pressure, flushes are at most this far apart.
const EVICTION_INTERVAL: Duration = Duration::from_millis(1);
/// A follower has no index of the entries that wait for a checkpoint. It searches at most this much of them for a row.
const MAX_SEARCHED_ENTRY_BYTES: usize = 1 << 20;

impl Replicator {
    #[inline]
    pub(crate) fn with_leader<T>(
        &mut self,
        timeline: TimelineId,
        action: impl FnOnce(&mut Leader, &mut Context) -> T,
    ) -> T {
        let context = &mut self.context;
        let leader = self.replicas.get_mut(&timeline).and_then(|replica| replica.leader.as_deref_mut());
        if let Some(leader) = leader.filter(|leader| leader.is_serving) {
            return action(leader, context);
        }
        let Some(mut leader) = context.deposed_leaders.remove(&timeline) else {
            panic!("node={} does not lead timeline={timeline}", context.config.node);
        };
        let result = action(&mut leader, context);
        context.deposed_leaders.insert(timeline, leader);
        result
    }

    /// Like [`Timelines::find_committed_row`], but returns an empty row if `range` is known to have none.
    pub fn read_committed_row(&self, timeline: TimelineId, range: &KeyRange) -> Option<Row> {
        let (log, row_slot) = self.find_log(timeline).filter(|(_, row_slot)| *row_slot != RowSlot::None)?;
        let (mut updates, mut first_row) = (BTreeMap::new(), None);
        let (mut index, mut remaining_bytes) = (log.checkpointed_index, MAX_SEARCHED_ENTRY_BYTES);
        while index < log.applied.index {
            let payload = log.get_applied_payload(index + 1);
            (index, remaining_bytes) = (payload.last_index, remaining_bytes.checked_sub(payload.data.len())?);
            for (kind, key, value) in decode_writes(payload.data) {
                if (&*range.start..&*range.end).contains(&key) {
                    let update = fold_write(|| updates.remove(&Key::from(key)), kind, value);
                    updates.insert(Key::from(key), update);
                }
            }
        }
        _ = expect_readable(visit_overlaid_rows(
            (&*self.context.store, row_slot.get_store_id(timeline)),
            range,
            false,
            updates.iter(),
            |_, row| {
                first_row = Some(row).filter(|row| !row.is_empty());
                if first_row.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            },
        ));
        Some(first_row.unwrap_or_default())
    }

    /// Returns false if [`Self::read_committed_row`] would wait for the disk. With `starts_load`, another thread then reads it.
    pub fn probe_committed_row(&mut self, timeline: TimelineId, range: &KeyRange, starts_load: bool) -> bool {
        let Some((_, row_slot)) = self.find_log(timeline).filter(|(_, row_slot)| *row_slot != RowSlot::None) else {
            return true;
        };
        let (store_id, no_updates) = (row_slot.get_store_id(timeline), std::iter::empty());
        let store = (select_reader(&*self.context.store), store_id);
        let result = visit_overlaid_rows(store, range, false, no_updates, |_, _| ControlFlow::Break(()));
        let is_cached = !matches!(result, Err(StorageError::NotCached));
        if !is_cached && starts_load {
            let read = StoreRead::Page { scan: Scan::forward(range.clone(), 1), max_bytes: usize::MAX };
            self.context.start_load(store_id, vec![read], usize::MAX, LoadWaiter::Ticket(ReadTicket::default()));
        }
        is_cached
    }

    /// Returns a job for a thread that may wait for the disk.
    pub fn poll_read_job(&mut self) -> Option<ReadJob> {
        self.context.read_jobs.pop_front()
    }

    /// Takes the result of [`ReadJob::execute`]. Returns the ticket, if [`Timelines::start_store_read`] has started the job.
    pub fn handle_read_result(&mut self, now: Now, result: ReadResult) -> Option<ReadTicket> {
        self.begin_input(now);
        match result.0 {
            FinishedRead::Load(LoadWaiter::Ticket(ticket)) => return Some(ticket),
            FinishedRead::Load(LoadWaiter::NewLeader { timeline, term }) => {
                self.with_replica(timeline, |replica, context| replica.finish_first_reads(context, term));
            }
            FinishedRead::SnapshotChunk { session_id, rows } => {
                self.handle_chunk_rows(session_id, expect_readable(*rows))
            }
        }
        None
    }

    fn put_row(&mut self, timeline: TimelineId, key: Key, row: Row, is_known_absent: bool) {
        self.with_leader(timeline, |leader, context| {
            leader.open_batch(&mut context.spare_batches);
            let batch = (leader.next_index, leader.batch.as_mut().expect("the batch was just opened"));
            leader.rows.write_row(&*context.store, &mut context.cache_account, batch, key, row, is_known_absent);
        });
    }

    pub(super) fn get_eviction_timeout(&self) -> Option<Duration> {
        let Context { cache_account: account, config, now, .. } = &self.context;
        let is_shrinking = account.max_bytes < config.cache_bytes;
        (is_shrinking && account.byte_count > account.max_bytes + account.pinned_bytes)
            .then(|| *now + EVICTION_INTERVAL)
    }

    pub(super) fn evict_rows(&mut self) {
        self.context.cache_account.max_bytes = self.context.scale_cache_size(self.context.config.cache_bytes);
        let Context { cache_account: account, queues, .. } = &mut self.context;
        for _ in 0..SWEPT_TIMELINES_PER_FLUSH.min(queues.eviction_order.len()) {
            if account.byte_count <= account.max_bytes {
                return;
            }
            self.eviction_cursor = (self.eviction_cursor + 1) % queues.eviction_order.len();
            let replica = self.replicas.get_mut(&queues.eviction_order[self.eviction_cursor]);
            if let Some(leader) = replica.and_then(|replica| replica.leader.as_mut()) {
                leader.rows.sweep_slots(account, SWEPT_SLOTS_PER_TIMELINE);
            }
        }
    }
}

impl Timelines for Replicator {
    fn read_row(&mut self, timeline: TimelineId, key: &Key) -> Row {
        self.with_leader(timeline, |leader, context| leader.read_row(context, key))
    }

    fn scan_page(&mut self, timeline: TimelineId, scan: &Scan, max_bytes: usize) -> ScanPage {
        self.with_leader(timeline, |leader, context| leader.scan_page(context, scan, max_bytes))
    }

    fn is_store_cold(&self) -> bool {
        self.context.store.get_cached_reader().is_some()
    }

    fn is_at_active_limit(&self) -> bool {
        self.count_free_slots() == 0
    }

    fn try_read_row(&mut self, timeline: TimelineId, key: &Key) -> Result<Row, Box<StoreRead>> {
        let row = self.with_leader(timeline, |leader, context| leader.try_read_row(context, key));
        row.ok_or_else(|| Box::new(StoreRead::Row(key.clone())))
    }

    fn try_scan_page(
        &mut self,
        timeline: TimelineId,
        scan: &Scan,
        max_bytes: usize,
    ) -> Result<ScanPage, Box<StoreRead>> {
        let page = self.with_leader(timeline, |leader, context| leader.try_scan_page(context, scan, max_bytes));
        page.map_err(|scan| Box::new(StoreRead::Page { scan: *scan, max_bytes }))
    }

    fn start_store_read(
        &mut self,
        timeline: TimelineId,
        reads: Vec<StoreRead>,
        max_row_bytes: usize,
        ticket: ReadTicket,
    ) {
        self.with_leader(timeline, |leader, context| {
            context.start_load(leader.rows.store_id, reads, max_row_bytes, LoadWaiter::Ticket(ticket))
        });
    }

    fn find_committed_row(&self, timeline: TimelineId, range: &KeyRange) -> Option<Row> {
        self.read_committed_row(timeline, range).filter(|row| !row.is_empty())
    }

    fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        self.put_row(timeline, key, row, false);
    }

    fn insert_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        self.put_row(timeline, key, row, true);
    }

    fn record_turn(&mut self, timeline: TimelineId, record: TurnRecord) {
        let epoch_start = self.with_leader(timeline, |leader, context| {
            leader.last_turn_index += 1;
            let epoch_start = leader.start_turn_epoch(context);
            let epoch = leader.latest_epoch_start.map(|start| start.epoch);
            leader.open_batch(&mut context.spare_batches).push_turn(&record, epoch);
            epoch_start
        });
        if let Some((key, row)) = epoch_start {
            self.write_row(timeline, key, row);
        }
    }

    fn set_entry_time(&mut self, timeline: TimelineId, now: Now) {
        let time = Timestamp(self.get_wall_time(now).as_nanos() as u64);
        self.with_leader(timeline, |leader, _| leader.batch.iter_mut().for_each(|batch| batch.time = Some(time)));
    }

    fn request_commit(&mut self, timeline: TimelineId, clock: Timestamp, urgency: Urgency) -> LogEntryNumber {
        self.with_leader(timeline, |leader, context| leader.request_commit(context, timeline, clock, urgency))
    }

    fn attach_message(&mut self, timeline: TimelineId, append_message: &dyn Fn(&mut Vec<u8>)) {
        self.with_leader(timeline, |leader, _| {
            let Some(WriteBatch { attachments, .. }) = &mut leader.batch else { return };
            let old_length = attachments.len();
            append_message(attachments);
            if attachments.len() > MAX_ATTACHED_BYTES {
                attachments.truncate(old_length);
                attachments.shrink_to(MAX_ATTACHED_BYTES);
            }
        });
    }

    fn expedite_commit(&mut self, timeline: TimelineId, batch: LogEntryNumber) {
        self.with_replica(timeline, |replica, context| replica.expedite_commit(context, batch));
    }

    fn request_confirmation(&mut self, timeline: TimelineId, fence: Timestamp) {
        self.with_replica(timeline, |replica, context| replica.request_confirmation(context, fence));
    }

    fn choose_quorum_follower(&self, timeline: TimelineId) -> Option<QuorumFollower> {
        self.replicas.get(&timeline)?.choose_quorum_follower(&self.context)
    }

    fn has_majority_with(&self, timeline: TimelineId, follower: QuorumFollower) -> bool {
        self.replicas.get(&timeline).is_some_and(|replica| replica.has_majority_with(&self.context, follower))
    }

    fn is_following(&self, timeline: TimelineId, follower: QuorumFollower) -> bool {
        self.replicas.get(&timeline).is_some_and(|replica| replica.is_following(&self.context, follower))
    }

    fn set_entry_held(&mut self, timeline: TimelineId, is_held: bool) {
        self.with_replica(timeline, |replica, context| replica.set_batch_held(context, is_held));
    }

    fn close_full_entry(&mut self, timeline: TimelineId) {
        self.with_leader(timeline, |leader, context| leader.close_full_entry(context, timeline));
    }

    fn prefetch_timelines(&self, timelines: &[TimelineId]) {
        let replicas = || timelines.iter().filter_map(|timeline| self.replicas.get(timeline));
        replicas().for_each(|replica| replica.prefetch_lease_fields());
        replicas().filter_map(|replica| replica.leader.as_deref()).for_each(prefetch_value);
    }

    /// Each pass follows one more pointer of every row.
    fn prefetch_rows(&self, rows: &[RowAddress]) {
        type List<T> = SmallVec<[T; 4 * PREFETCH_GROUP_SIZE]>;
        // The lists are filled in place, because `collect` would copy their whole capacity.
        let mut replicas = List::new();
        let mut leaders = List::new();
        let mut lookups = List::new();
        let mut slots = List::new();
        for row in rows {
            let Some(replica) = self.replicas.get(&row.timeline) else { continue };
            prefetch_value(&replica.leader);
            replicas.push((replica, &row.key));
        }
        for &(replica, key) in &replicas {
            let Some(leader) = replica.leader.as_deref() else { continue };
            prefetch_value(leader);
            leaders.push((&leader.rows, key));
        }
        for &(cache, key) in &leaders {
            cache.prefetch_bucket(key).into_iter().for_each(|hash| lookups.push((cache, hash)));
        }
        for &(cache, hash) in &lookups {
            cache.prefetch_slot(hash).into_iter().for_each(|index| slots.push((cache, index)));
        }
        slots.iter().for_each(|&(cache, index)| cache.prefetch_row(index));
    }

    fn get_leader_status(&self, timeline: TimelineId) -> LeaderStatus {
        match self.replicas.get(&timeline) {
            Some(replica) => replica.get_leader_status(&self.context),
            None => match self.unloaded_replicas.get(&timeline) {
                Some(replica) if self.context.has_quorum(&replica.applied.membership) => LeaderStatus::Electing,
                Some(_) => LeaderStatus::NoQuorum,
                None => LeaderStatus::NotHosted,
            },
        }
    }

    fn is_electing(&self, timeline: TimelineId) -> bool {
        self.replicas.get(&timeline).is_some_and(|replica| replica.is_electing(&self.context))
    }

    fn has_deploy_lease(&self, timeline: TimelineId, time: Duration) -> bool {
        let Context { peers, config, .. } = &self.context;
        let duration = config.get_deploy_lease_duration();
        let has_granted = |node| {
            let start = peers.get(node).and_then(|peer| peer.deploy_lease_start);
            node == config.node || start.is_some_and(|start| time < start + duration)
        };
        let replica = self.replicas.get(&timeline);
        replica.is_some_and(|replica| replica.is_node_majority(has_granted))
    }

    fn is_idle(&self, timeline: TimelineId) -> bool {
        self.replicas
            .get(&timeline)
            .map_or_else(|| self.unloaded_replicas.contains_key(&timeline), |replica| replica.is_idle())
    }

    fn list_idle_vats(&self) -> IdleVats {
        if self.context.is_ready { self.context.idle.list_examined() } else { IdleVats::default() }
    }

    fn list_idle_vats_with_dead_letters(&self) -> TimelineSet {
        if self.context.is_ready { self.context.idle.with_dead_letters.clone() } else { TimelineSet::default() }
    }

    fn activate_timeline(&mut self, timeline: TimelineId) {
        if self.try_activate(timeline) {
            self.with_replica(timeline, Replica::prioritize_campaign);
        }
    }

    fn ping_leader(&mut self, timeline: TimelineId) {
        self.start_leader_pings(timeline);
    }

    fn has_full_disks(&self) -> bool {
        self.context.has_full_disks
    }

    fn check_disk_space(
        &self,
        replicas: &[vatline_model::NodeId],
        pressure: vatline_model::DiskPressure,
    ) -> Result<(), vatline_model::Failure> {
        self.check_majority_space(replicas, pressure)
    }

    fn is_backlogged(&self, timeline: TimelineId) -> bool {
        self.context.config.memory.is_exhausted() || self.is_log_backlogged(timeline)
    }

    fn is_log_backlogged(&self, timeline: TimelineId) -> bool {
        let max_bytes = self.context.config.max_uncommitted_bytes;
        self.context.is_disk_backlogged()
            || self.context.lacks_space_for(timeline)
            || self.snapshots.backpressure.is_slowed(timeline)
            || self.context.uncommitted_bytes > self.context.config.memory.get_shard_bytes() / 32
            || self.replicas.get(&timeline).is_some_and(|replica| replica.get_uncommitted_bytes() > max_bytes)
    }

    fn get_steady_wall_time(&self, now: Now) -> Option<Duration> {
        self.liveness.clock.get_steady_wall_time(now)
    }

    fn get_reached_time(&self, now: Now) -> Duration {
        self.liveness.clock.get_reached_time(now, self.context.config.max_clock_error)
    }

    fn get_wall_time(&self, now: Now) -> Duration {
        self.liveness.clock.get_wall_time(now, self.context.config.max_clock_error)
    }

    fn get_round_trip(&self) -> std::time::Duration {
        self.context.peers.own_health.peer_round_trip
    }

    fn get_sync_time(&self) -> std::time::Duration {
        self.context.peers.own_health.typical_sync_time
    }

    fn set_serving_cluster(&mut self, is_serving_cluster: bool) {
        self.context.peers.own_health.is_serving_cluster = is_serving_cluster;
    }

    fn set_cut_link_count(&mut self, cut_link_count: u32) {
        self.measurements.cut_link_count = cut_link_count;
    }

    fn get_failure_detector(&self) -> &FailureDetector {
        &self.context.peers.detector
    }

    fn get_failure_detector_mut(&mut self) -> &mut FailureDetector {
        &mut self.context.peers.detector
    }
}
