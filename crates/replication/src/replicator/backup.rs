//! Pins the replicas of this node for a backup, and seals the timelines that it leads. See `docs/backup.md`.
//!
//! A pin is a view of the state store, and for each replica the runs of entries from its last checkpoint to the first
//! entry above the cut. Checkpoints go on, and pass their runs to the pin. So a sealed pin no longer depends on the
//! replica, which can lose its leadership or move away.
//!
//! # Invariants
//! - The view has no entry above the cut, because the cut is at least the clock of every entry at the time of the view.
//! - Pinned runs are consecutive and hold only committed entries up to the first above the cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use vatline_model::{
    ErrorCode, Failure, Key, NodeId, Now, TimelineId, TimelineSet, Timelines, Timestamp, Urgency,
    admin::backup::{
        BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, CutState, CutStatus, IDLE_PAGE_SIZE, IdleReplica, LogOrigin,
        PinnedReplica,
    },
};
use vatline_storage::StateReader;

use super::{Replicator, refuted::RefutedReplica};
use crate::{
    ExportJob,
    entry::Payload,
    entry_log::{AppliedState, EntryLog, EntryRun},
    export::{ExportContent, Overlay, payloads_in_cut},
    replica::Replica,
};

const PIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Each pin keeps old tables on disk and entries in memory.
const MAX_PIN_COUNT: usize = 3;
/// One request seals this many led timelines, so that their entries do not delay other work.
const MIN_SEALS_PER_REQUEST: usize = 128;
/// A node with more leaders seals them within this many requests.
const MAX_SEAL_REQUEST_COUNT: usize = 48;

pub enum BackupReply {
    /// The answer, in JSON.
    Document(String),
    /// The job's result is the answer.
    Export(ExportJob),
}

pub(crate) struct Pin {
    view: Arc<dyn StateReader>,
    /// No entry of the view has a higher clock.
    clock: Timestamp,
    hold: Option<Hold>,
    cut: Option<Timestamp>,
    timelines: BTreeMap<TimelineId, PinnedTimeline>,
    /// The replicas that have been unloaded since before `view`. Loading one moves it to `timelines`.
    pub(super) unloaded_timelines: TimelineSet,
    /// The timelines that this node led at the cut. Only those leaders know what has become of the attempts in it.
    led_timelines: TimelineSet,
    /// Those whose rows are in `view`, unless `timelines` has a later replica.
    refuted_replicas: BTreeMap<TimelineId, Arc<RefutedReplica>>,
    /// The replicas that had no entry above the cut at the last `Seal`.
    open_count: usize,
    run_bytes: usize,
    expiry_time: Duration,
}

/// See [`BackupRequest::Hold`].
struct Hold {
    nodes: BTreeSet<NodeId>,
    /// `None` after a timely release.
    deadline: Option<Duration>,
}

struct PinnedTimeline {
    /// The id of its rows in the view. `None` for a replica that was created later, whose runs start at the first entry.
    store_id: Option<TimelineId>,
    runs: Vec<Arc<EntryRun>>,
    /// The state after `runs`.
    end: AppliedState,
    /// A term and an index. The entries of the cut up to there were written before the hold was released.
    held_position: (u64, u64),
    overlay: Arc<Mutex<Option<Overlay>>>,
}

impl PinnedTimeline {
    fn is_sealed(&self, cut: Option<Timestamp>) -> bool {
        cut.is_some_and(|cut| self.end.clock > cut)
    }

    fn describe_sealed(&self, cut: Timestamp) -> CutState {
        let has_content = |data| matches!(Payload::decode(data), Payload::Batch(batch) if !batch.is_empty());
        let iter_content = || payloads_in_cut(&self.runs, cut).filter(|payload| has_content(payload.data));
        if self.runs[0].base.digest == 0 && iter_content().next().is_none() {
            CutState::Empty
        } else if (self.end.term, self.end.index) > self.held_position
            && iter_content().any(|payload| (payload.term, payload.last_index) > self.held_position)
        {
            CutState::Late
        } else {
            CutState::Sealed
        }
    }

    /// Returns true if the open run of `log` continues the pinned ones.
    fn is_continued_by(&self, log: &EntryLog) -> bool {
        log.open_run().base.index == self.end.index
    }
}

impl Pin {
    pub(super) fn needs_leader(&self, timeline: TimelineId) -> bool {
        self.led_timelines.contains(timeline)
    }

    pub(super) fn handle_load(&mut self, replica: &Replica) {
        if self.unloaded_timelines.remove(replica.timeline) {
            self.add_timeline(replica.timeline, replica.log(), Some(replica.get_store_id()));
        }
    }

    /// Adds a replica that was created after the view, if it still has all its entries.
    pub(super) fn add_if_new(&mut self, replica: &Replica) {
        if !self.timelines.contains_key(&replica.timeline) && replica.has_rows() && replica.log().first_index() == 1 {
            self.add_timeline(replica.timeline, replica.log(), None);
        }
    }

    fn add_timeline(&mut self, timeline: TimelineId, log: &EntryLog, store_id: Option<TimelineId>) {
        let base_index = if store_id.is_some() { log.checkpointed_index } else { 0 };
        let runs: Vec<_> = log.sealed_runs().filter(|run| run.base.index >= base_index).cloned().collect();
        self.run_bytes += runs.iter().map(|run| run.get_memory_bytes()).sum::<usize>();
        let end = log.open_run().base.clone();
        self.refuted_replicas.remove(&timeline);
        self.timelines
            .insert(timeline, PinnedTimeline { store_id, runs, end, held_position: (0, 0), overlay: Arc::default() });
    }
}

fn refuse_request<T>(message: String) -> Result<T, Failure> {
    Err(Failure::new(ErrorCode::InvalidRequest, message))
}

fn encode_document(document: &impl serde::Serialize) -> String {
    serde_json::to_string(document).expect("a reply is serializable")
}

/// A node value; see [`BackupRequest::RecordSuccess`].
pub(super) const BACKUP_TIME_KEY: &[u8] = b"\x7fbackup-time";

impl Replicator {
    /// `clock` is a fresh reading of the node's hybrid clock, which has observed the `cut` of a `SetCut`. Otherwise a
    /// message could depend on an entry above the cut without carrying a clock above it. `check_cut` asks the leader of
    /// a timeline in the transaction layer.
    pub fn handle_backup_request(
        &mut self,
        now: Now,
        clock: Timestamp,
        request: BackupRequest,
        check_cut: impl Fn(TimelineId, Timestamp) -> Option<CutStatus>,
    ) -> Result<BackupReply, Failure> {
        self.begin_input(now);
        Ok(BackupReply::Document(match request {
            BackupRequest::Begin { id, protocol_version: BACKUP_PROTOCOL_VERSION } => {
                self.create_pin(id, clock).map(|()| encode_document(&BACKUP_PROTOCOL_VERSION))?
            }
            BackupRequest::Begin { protocol_version, .. } => {
                return refuse_request(format!(
                    "the command has backup_protocol_version={}, and the node has {BACKUP_PROTOCOL_VERSION}; run `vatline \
                     backup` with the same binary as the nodes",
                    protocol_version.max(1)
                ));
            }
            BackupRequest::Hold { id, nodes, timeout_ms } => {
                encode_document(&self.begin_hold(id, clock, nodes, Duration::from_millis(timeout_ms.into()))?)
            }
            BackupRequest::SetCut { id, cut } => self.set_cut(id, cut).map(|()| encode_document(&()))?,
            BackupRequest::Release { id } => self.release_hold(id).map(|()| encode_document(&()))?,
            BackupRequest::ListIdle { id, first_timeline } => {
                encode_document(&self.list_idle_replicas(id, first_timeline)?)
            }
            BackupRequest::Seal { id, timelines, lost_timelines } => {
                let mut replicas = self.seal_pin(id, &timelines, clock, check_cut)?;
                replicas.extend(lost_timelines.iter().filter_map(|&timeline| {
                    let state = self.pins[&id].refuted_replicas.get(&timeline)?.get_cut_state();
                    Some(PinnedReplica { timeline, state, status: None, origin: self.get_log_origin(timeline) })
                }));
                let uncreated = self
                    .creations
                    .timelines()
                    .filter(|&timeline| timelines.contains(timeline))
                    .chain(lost_timelines)
                    .filter(|timeline| self.is_uncreated(*timeline));
                replicas.extend(uncreated.map(|timeline| PinnedReplica {
                    timeline,
                    state: CutState::Uncreated,
                    status: None,
                    origin: LogOrigin::default(),
                }));
                encode_document(&replicas)
            }
            BackupRequest::Renew { id } => self.renew_pin(id).map(|_| encode_document(&()))?,
            BackupRequest::ReadRows { id, timeline, start, is_salvage, includes_mirror, idle_index, offset } => {
                let content = ExportContent::Rows { start: Key::from(&*start), includes_mirror };
                let job = match idle_index {
                    Some(index) => self.create_idle_export_job(id, timeline, content, offset, index),
                    None => self.create_export_job(id, timeline, content, offset, is_salvage),
                };
                return job.map(BackupReply::Export);
            }
            BackupRequest::ReadHistory { id, timeline, offset } => {
                return self
                    .create_export_job(id, timeline, ExportContent::History, offset, true)
                    .map(BackupReply::Export);
            }
            BackupRequest::RecordSuccess { start_time_ms } => {
                self.context.counters.last_backup_time_ms = start_time_ms;
                let encoded = postcard::to_stdvec(&start_time_ms).expect("a number is serializable");
                self.put_node_value(Key::from(BACKUP_TIME_KEY), Some(encoded.into()));
                encode_document(&())
            }
            BackupRequest::End { id } => {
                let pin = self.pins.remove(&id);
                let document = encode_document(&pin.is_some());
                self.checkpoints.released_pins.extend(pin);
                document
            }
        }))
    }

    /// Returns the time until which a backup holds the frames for `peer`, or without one, the answers to calls and queries.
    pub fn get_hold_deadline(&self, now: Now, peer: Option<NodeId>) -> Option<Duration> {
        let holds = self.pins.values().filter_map(|pin| pin.hold.as_ref());
        let holds = holds.filter(|hold| peer.is_none_or(|peer| !hold.nodes.contains(&peer)));
        holds.filter_map(|hold| hold.deadline).max().filter(|deadline| now.monotonic < *deadline)
    }

    /// An acknowledged entry is in the logs of a majority, which may not know that it is committed.
    fn find_highest_clock(&self, clock: Timestamp) -> Timestamp {
        let refuted_clocks = self.refuted_replicas.values().map(|replica| replica.get_highest_clock());
        let mut clock = refuted_clocks
            .fold(clock.max(self.context.logged_fence).max(self.context.idle.highest_clock), Timestamp::max);
        for log in self.replicas.values().map(|replica| replica.log()) {
            clock = clock.max(log.applied.clock);
            for payload in log.unapplied_payloads() {
                if let Payload::Batch(batch) = Payload::decode(payload.data) {
                    clock = clock.max(batch.clock);
                }
            }
        }
        clock
    }

    fn create_pin(&mut self, id: BackupId, clock: Timestamp) -> Result<(), Failure> {
        if self.pins.contains_key(&id) {
            return Ok(());
        }
        if self.pins.len() >= MAX_PIN_COUNT {
            let message = format!("node={} is serving max_backup_count={MAX_PIN_COUNT}", self.context.config.node);
            return Err(Failure::new(ErrorCode::Overloaded, message));
        }
        let (view, expiry_time) = (self.context.store.open_view().into(), self.context.now + PIN_TIMEOUT);
        let mut unloaded_timelines = self.context.idle.select_timelines(|_| true);
        unloaded_timelines -= &self.context.idle.loaded;
        let mut pin = Pin {
            view,
            clock: self.find_highest_clock(clock),
            hold: None,
            cut: None,
            timelines: BTreeMap::new(),
            unloaded_timelines,
            led_timelines: TimelineSet::default(),
            refuted_replicas: self.refuted_replicas.clone(),
            open_count: usize::MAX,
            run_bytes: 0,
            expiry_time,
        };
        for replica in self.replicas.values() {
            if replica.has_rows() {
                pin.add_timeline(replica.timeline, replica.log(), Some(replica.get_store_id()));
            }
        }
        self.pins.insert(id, pin);
        Ok(())
    }

    fn begin_hold(
        &mut self,
        id: BackupId,
        clock: Timestamp,
        nodes: Vec<NodeId>,
        timeout: Duration,
    ) -> Result<Timestamp, Failure> {
        let (clock, deadline) = (self.find_highest_clock(clock), Some(self.context.now + timeout));
        let pin = self.renew_pin(id)?;
        if pin.hold.is_none() {
            (pin.clock, pin.hold) = (pin.clock.max(clock), Some(Hold { nodes: nodes.into_iter().collect(), deadline }));
        }
        Ok(pin.clock)
    }

    fn set_cut(&mut self, id: BackupId, cut: Timestamp) -> Result<(), Failure> {
        self.renew_pin(id)?;
        let pin = self.pins.get_mut(&id).expect("the pin was just renewed");
        if pin.cut == Some(cut) {
            return Ok(());
        }
        let Some(hold) = pin.hold.as_ref().filter(|_| cut >= pin.clock && pin.cut.is_none()) else {
            return refuse_request(format!(
                "cut={} follows no hold, is below its clock, or differs from an earlier one",
                cut.0
            ));
        };
        if self.context.logged_fence > cut {
            // The entries after the fence are outside the cut, and may have caused messages with a clock below it.
            return refuse_request(format!("a timeline has begun to move, and has logged a clock above cut={}", cut.0));
        }
        pin.cut = Some(cut);
        pin.led_timelines = self.context.queues.eviction_order.iter().copied().collect();
        for (timeline, pinned) in &mut pin.timelines {
            let Some(replica) = self.replicas.get(timeline) else { continue };
            let last_index = replica.log().last_index();
            pinned.held_position = if *timeline == TimelineId::DIRECTORY {
                // Most of its entries have no clock, and none starts a transaction.
                (u64::MAX, u64::MAX)
            } else if replica.get_live_leader(&self.context).is_some_and(|leader| hold.nodes.contains(&leader.node)) {
                // The clock of that leader passes the cut before the release.
                (replica.raft.term, u64::MAX)
            } else {
                (replica.log().get_term(last_index).unwrap_or_default(), last_index)
            };
        }
        Ok(())
    }

    fn release_hold(&mut self, id: BackupId) -> Result<(), Failure> {
        let now = self.context.now;
        let hold = self.renew_pin(id)?.hold.as_mut();
        let Some(hold) = hold.filter(|hold| hold.deadline.is_none_or(|deadline| now < deadline)) else {
            return refuse_request(format!("the hold of backup id={} has timed out", id.0));
        };
        hold.deadline = None;
        Ok(())
    }

    fn renew_pin(&mut self, id: BackupId) -> Result<&mut Pin, Failure> {
        let Some(pin) = self.pins.get_mut(&id) else {
            let node = self.context.config.node;
            return refuse_request(format!("node={node} has restarted, or has let backup id={} expire", id.0));
        };
        pin.expiry_time = self.context.now + PIN_TIMEOUT;
        Ok(pin)
    }

    fn list_idle_replicas(&mut self, id: BackupId, first_timeline: TimelineId) -> Result<Vec<IdleReplica>, Failure> {
        self.renew_pin(id)?;
        let timelines = self.pins[&id].unloaded_timelines.iter_from(first_timeline);
        let page = timelines.take_while(|timeline| timeline.0 - first_timeline.0 < IDLE_PAGE_SIZE);
        let describe_replica = |timeline| {
            let applied = &self.unloaded_replicas[&timeline].applied;
            IdleReplica { timeline, entry_index: applied.index, voter_count: applied.membership.voters().count() as u8 }
        };
        Ok(page
            .filter(|&timeline| self.context.is_ready && !self.context.idle.unexamined.contains(timeline))
            .map(describe_replica)
            .collect())
    }

    fn seal_pin(
        &mut self,
        id: BackupId,
        timelines: &TimelineSet,
        clock: Timestamp,
        check_cut: impl Fn(TimelineId, Timestamp) -> Option<CutStatus>,
    ) -> Result<Vec<PinnedReplica>, Failure> {
        let Some(cut) = self.renew_pin(id)?.cut else {
            return refuse_request(format!("backup id={} has no cut", id.0));
        };
        assert!(clock > cut, "clock={clock:?} has not observed cut={cut:?}");
        timelines.iter().for_each(|timeline| self.keep_active(timeline));
        let pin = self.pins.get_mut(&id).expect("the pin was just renewed");
        let (mut unsealed_leaders, mut open_count, mut needs_checkpoint) = (Vec::new(), 0, false);
        for replica in timelines.iter().filter_map(|timeline| self.replicas.get(&timeline)) {
            let (timeline, log) = (replica.timeline, replica.log());
            pin.add_if_new(replica);
            if log.applied.clock <= cut {
                open_count += 1;
                unsealed_leaders.extend(replica.get_status().is_leader.then_some(timeline));
            } else if let Some(pinned) = pin.timelines.get(&timeline) {
                needs_checkpoint |= !pinned.is_sealed(pin.cut) && pinned.is_continued_by(log);
            }
        }
        // One checkpoint serves all replicas, so it waits for as long as further ones pass the cut.
        let is_advancing = (1..mem::replace(&mut pin.open_count, open_count)).contains(&open_count);
        self.checkpoints.is_requested |= needs_checkpoint && !is_advancing;
        let pin = &self.pins[&id];
        let describe_replica = |timeline| {
            let pinned = pin.timelines.get(&timeline)?;
            let state = if pinned.is_sealed(Some(cut)) {
                pinned.describe_sealed(cut)
            } else {
                let log = self.replicas.get(&timeline)?.log();
                CutState::Open { term: log.get_term(log.last_index())?, entry_index: log.last_index() }
            };
            let is_past_cut = self
                .replicas
                .get(&timeline)
                .is_some_and(|replica| replica.leader.is_some() && replica.log().applied.clock > cut);
            let status = check_cut(timeline, cut).map(|status| if is_past_cut { status } else { CutStatus::Undecided });
            Some(PinnedReplica { timeline, state, status, origin: self.get_log_origin(timeline) })
        };
        let replicas = timelines.iter().filter_map(describe_replica).collect();
        let leader_count = self.context.queues.eviction_order.len();
        unsealed_leaders.truncate(MIN_SEALS_PER_REQUEST.max(leader_count / MAX_SEAL_REQUEST_COUNT));
        for timeline in unsealed_leaders {
            self.request_commit(timeline, clock, Urgency::Immediate);
        }
        Ok(replicas)
    }

    fn create_idle_export_job(
        &mut self,
        id: BackupId,
        timeline: TimelineId,
        content: ExportContent,
        offset: usize,
        index: u64,
    ) -> Result<ExportJob, Failure> {
        self.renew_pin(id)?;
        let pin = &self.pins[&id];
        let viewed = match pin.timelines.get(&timeline) {
            Some(pinned) => pinned.store_id.zip(Some(pinned.runs.first().map_or(&pinned.end, |run| &run.base))),
            None => (self.unloaded_replicas.get(&timeline))
                .filter(|_| pin.unloaded_timelines.contains(timeline))
                .map(|replica| (replica.row_slot.get_store_id(timeline), &replica.applied)),
        };
        let (Some(cut), Some((store_id, state))) = (pin.cut, viewed.filter(|(_, state)| state.index == index)) else {
            let node = self.context.config.node;
            return refuse_request(format!("node={node} has not pinned timeline={timeline} at idle_index={index}"));
        };
        let (view, runs) = (Some((pin.view.clone(), store_id)), vec![Arc::new(EntryRun::new(state.clone()))]);
        Ok(ExportJob {
            history: self.get_history_id(),
            timeline,
            cut,
            view,
            runs,
            overlay: Arc::default(),
            content,
            offset,
        })
    }

    fn create_export_job(
        &mut self,
        id: BackupId,
        timeline: TimelineId,
        content: ExportContent,
        offset: usize,
        is_salvage: bool,
    ) -> Result<ExportJob, Failure> {
        self.renew_pin(id)?;
        self.load_replica(timeline);
        let history = self.get_history_id();
        let (node, pin) = (self.context.config.node, self.pins.get_mut(&id).expect("the pin was just renewed"));
        if let (Some(cut), Some(replica)) = (pin.cut, pin.refuted_replicas.get(&timeline).filter(|_| is_salvage)) {
            let (view, runs) =
                (Some((pin.view.clone(), replica.get_row_slot().get_store_id(timeline))), replica.list_runs());
            return Ok(ExportJob { history, timeline, cut, view, runs, overlay: Arc::default(), content, offset });
        }
        let (Some(cut), Some(pinned)) = (pin.cut, pin.timelines.get_mut(&timeline)) else {
            return refuse_request(format!("node={node} has no cut of timeline={timeline}"));
        };
        let mut runs = pinned.runs.clone();
        if !pinned.is_sealed(pin.cut) {
            let log = self.replicas.get(&timeline).map(|replica| replica.log());
            // A replica that stands in for a failed one can be above the cut, and still wait for its checkpoint.
            let Some(log) = log.filter(|log| (is_salvage || log.applied.clock > cut) && pinned.is_continued_by(log))
            else {
                return refuse_request(format!("timeline={timeline} is not sealed on node={node}"));
            };
            runs.push(Arc::new(log.open_run().clone()));
            if log.applied.clock > cut {
                (pinned.runs, pinned.end) = (runs.clone(), log.applied.clone());
            }
        }
        let view = pinned.store_id.map(|store_id| (pin.view.clone(), store_id));
        Ok(ExportJob { history, timeline, cut, view, runs, overlay: pinned.overlay.clone(), content, offset })
    }

    /// Passes the runs that a checkpoint, or the removal of a replica, has just taken to the pins that need them.
    pub(super) fn extend_pins(&mut self, runs: &[(TimelineId, Arc<EntryRun>)]) {
        for pin in self.pins.values_mut() {
            for (timeline, run) in runs {
                let pinned = pin.timelines.get_mut(timeline);
                if let Some(pinned) = pinned.filter(|pinned| !pinned.is_sealed(pin.cut))
                    && pinned.end.index == run.base.index
                {
                    pinned.runs.push(run.clone());
                    pinned.end = self.replicas[timeline].log().open_run().base.clone();
                    pin.run_bytes += run.get_memory_bytes();
                }
            }
        }
    }

    /// Drops the pins of abandoned backups, and those that have grown too large while they waited for their seal.
    pub(super) fn expire_pins(&mut self) {
        let (now, max_bytes) = (self.context.now, self.context.config.max_pinned_bytes);
        for (id, pin) in self.pins.extract_if(.., |_, pin| now >= pin.expiry_time || pin.run_bytes > 2 * max_bytes) {
            tracing::warn!(id = id.0, run_bytes = pin.run_bytes, "dropped the pin of a backup");
            self.checkpoints.released_pins.push(pin);
        }
    }
}
