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
    collections::BTreeMap,
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use vatline_model::{
    ErrorCode, Failure, Key, Now, TimelineId, Timelines, Timestamp, Urgency,
    admin::backup::{BackupId, BackupRequest, CutState, PinnedReplica},
};
use vatline_storage::StateReader;

use super::Replicator;
use crate::{
    ExportJob,
    entry::Payload,
    entry_log::{AppliedState, EntryLog, EntryRun},
    export::{Overlay, payloads_in_cut},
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
    cut: Option<Timestamp>,
    timelines: BTreeMap<TimelineId, PinnedTimeline>,
    /// The replicas that had no entry above the cut at the last `Seal`.
    open_count: usize,
    run_bytes: usize,
    expiry_time: Duration,
}

struct PinnedTimeline {
    /// False for a replica that was created after the view. Its runs start at the first entry.
    is_in_view: bool,
    runs: Vec<Arc<EntryRun>>,
    /// The state after `runs`.
    end: AppliedState,
    overlay: Arc<Mutex<Option<Overlay>>>,
}

impl PinnedTimeline {
    fn is_sealed(&self, cut: Option<Timestamp>) -> bool {
        cut.is_some_and(|cut| self.end.clock > cut)
    }

    fn is_empty(&self, cut: Timestamp) -> bool {
        let has_content = |data| matches!(Payload::decode(data), Payload::Batch(batch) if !batch.is_empty());
        self.runs[0].base.digest == 0 && !payloads_in_cut(&self.runs, cut).any(|payload| has_content(payload.data))
    }

    /// Returns true if the open run of `log` continues the pinned ones.
    fn is_continued_by(&self, log: &EntryLog) -> bool {
        log.open_run().base.index == self.end.index
    }
}

impl Pin {
    fn add_timeline(&mut self, timeline: TimelineId, log: &EntryLog, is_in_view: bool) {
        let base_index = if is_in_view { log.checkpointed_index } else { 0 };
        let runs: Vec<_> = log.sealed_runs().filter(|run| run.base.index >= base_index).cloned().collect();
        self.run_bytes += runs.iter().map(|run| run.get_memory_bytes()).sum::<usize>();
        let end = log.open_run().base.clone();
        self.timelines.insert(timeline, PinnedTimeline { is_in_view, runs, end, overlay: Arc::default() });
    }
}

fn refuse_request<T>(message: String) -> Result<T, Failure> {
    Err(Failure::new(ErrorCode::InvalidRequest, message))
}

fn encode_document(document: &impl serde::Serialize) -> String {
    serde_json::to_string(document).expect("a reply is serializable")
}

impl Replicator {
    /// `clock` is a fresh reading of the node's hybrid clock, which has observed the `cut` of a `Seal`. Otherwise a
    /// message could depend on an entry above the cut without carrying a clock above it.
    pub fn handle_backup_request(
        &mut self,
        now: Now,
        clock: Timestamp,
        request: BackupRequest,
    ) -> Result<BackupReply, Failure> {
        self.begin_input(now);
        Ok(BackupReply::Document(match request {
            BackupRequest::Begin { id } => encode_document(&self.create_pin(id, clock)?),
            BackupRequest::Seal { id, cut } => {
                let mut replicas = self.seal_pin(id, cut, clock)?;
                let uncreated = self.creations.timelines().filter(|timeline| self.is_uncreated(*timeline));
                replicas.extend(uncreated.map(|timeline| PinnedReplica { timeline, state: CutState::Uncreated }));
                encode_document(&replicas)
            }
            BackupRequest::Renew { id } => self.renew_pin(id).map(|_| encode_document(&()))?,
            BackupRequest::ReadRows { id, timeline, start, is_salvage } => {
                return self.create_export_job(id, timeline, Key::from(&*start), is_salvage).map(BackupReply::Export);
            }
            BackupRequest::End { id } => {
                let pin = self.pins.remove(&id);
                let document = encode_document(&pin.is_some());
                self.checkpoints.released_pins.extend(pin);
                document
            }
        }))
    }

    fn create_pin(&mut self, id: BackupId, mut clock: Timestamp) -> Result<Timestamp, Failure> {
        if let Some(pin) = self.pins.get(&id) {
            return Ok(pin.clock);
        }
        if self.pins.len() >= MAX_PIN_COUNT {
            let message = format!("node={} is serving max_backup_count={MAX_PIN_COUNT}", self.context.config.node);
            return Err(Failure::new(ErrorCode::Overloaded, message));
        }
        // An acknowledged entry is in the logs of a majority, which may not know that it is committed.
        for log in self.replicas.values().map(|replica| replica.log()) {
            clock = clock.max(log.applied.clock);
            for payload in log.unapplied_payloads() {
                if let Payload::Batch(batch) = Payload::decode(payload.data) {
                    clock = clock.max(batch.clock);
                }
            }
        }
        let (view, expiry_time) = (self.context.store.open_view().into(), self.context.now + PIN_TIMEOUT);
        let mut pin = Pin {
            view,
            clock,
            cut: None,
            timelines: BTreeMap::new(),
            open_count: usize::MAX,
            run_bytes: 0,
            expiry_time,
        };
        for replica in self.replicas.values() {
            if replica.has_rows {
                pin.add_timeline(replica.timeline, replica.log(), true);
            }
        }
        self.pins.insert(id, pin);
        Ok(clock)
    }

    fn renew_pin(&mut self, id: BackupId) -> Result<&mut Pin, Failure> {
        let Some(pin) = self.pins.get_mut(&id) else {
            let node = self.context.config.node;
            return refuse_request(format!("node={node} has restarted, or has let backup id={} expire", id.0));
        };
        pin.expiry_time = self.context.now + PIN_TIMEOUT;
        Ok(pin)
    }

    fn seal_pin(&mut self, id: BackupId, cut: Timestamp, clock: Timestamp) -> Result<Vec<PinnedReplica>, Failure> {
        assert!(clock > cut, "clock={clock:?} has not observed cut={cut:?}");
        let pin = self.renew_pin(id)?;
        if cut < pin.clock || *pin.cut.get_or_insert(cut) != cut {
            return refuse_request(format!("cut={} is below the pinned clock, or differs from an earlier one", cut.0));
        }
        let pin = self.pins.get_mut(&id).expect("the pin was just renewed");
        let (mut unsealed_leaders, mut open_count, mut needs_checkpoint) = (Vec::new(), 0, false);
        for (&timeline, replica) in &self.replicas {
            let log = replica.log();
            if !pin.timelines.contains_key(&timeline) && replica.has_rows && log.first_index() == 1 {
                pin.add_timeline(timeline, log, false);
            }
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
        let describe_replica = |(&timeline, pinned): (&TimelineId, &PinnedTimeline)| {
            let state = if pinned.is_sealed(Some(cut)) {
                if pinned.is_empty(cut) { CutState::Empty } else { CutState::Sealed }
            } else {
                let log = self.replicas.get(&timeline)?.log();
                CutState::Open { term: log.get_term(log.last_index())?, entry_index: log.last_index() }
            };
            Some(PinnedReplica { timeline, state })
        };
        let replicas = pin.timelines.iter().filter_map(describe_replica).collect();
        let leader_count = self.context.queues.eviction_order.len();
        unsealed_leaders.truncate(MIN_SEALS_PER_REQUEST.max(leader_count / MAX_SEAL_REQUEST_COUNT));
        for timeline in unsealed_leaders {
            self.request_commit(timeline, clock, Urgency::Immediate);
        }
        Ok(replicas)
    }

    fn create_export_job(
        &mut self,
        id: BackupId,
        timeline: TimelineId,
        start: Key,
        is_salvage: bool,
    ) -> Result<ExportJob, Failure> {
        self.renew_pin(id)?;
        let (node, pin) = (self.context.config.node, self.pins.get_mut(&id).expect("the pin was just renewed"));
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
        let view = pinned.is_in_view.then(|| pin.view.clone());
        Ok(ExportJob { timeline, cut, view, runs, overlay: pinned.overlay.clone(), start })
    }

    /// Passes the runs that a checkpoint has just taken to the pins that need them.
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
