//! Proves that a [`crate::snapshot`] has no transaction without those that were acknowledged before it began.
//!
//! Timestamps cannot show that, because a later transaction gets a lower one on a node whose clock is behind. But whatever a
//! snapshot lacks of a timeline was acknowledged after the query's first **contact** with it. So it is enough that every change
//! in the snapshot was logged before every contact. Only readings of one process's clock are compared to show that:
//!
//! - The root had received a later reading from the change's process before it made the contact.
//! - The contact was with that process, at a later reading.
//! - The contact was with the change's sequencer, at a reading after its batch.
//!
//! Where none holds, a **validation** replaces the contact. It follows all reads, and finds that no later change of the cells
//! that were read can have been acknowledged yet. `leader/read_validation.rs` is the other side.
//!
//! A snapshot must also have no turn of a timeline without the earlier ones, which can have higher timestamps. A leader whose
//! reply may skip one reports a change after every contact. Only a validation that finds no skipped turn among the cells that
//! were read replaces that report.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_commit::Process;
use vatline_model::{KeyRange, KeySpace, NodeId, QuorumFollower, TimelineId, Timestamp};

use crate::{
    cells::{Digest, Footprint, Footprints, ScanRead},
    snapshot::Validity,
    wire::Fetch,
};

/// More ranges of one timeline are merged into one that includes the gaps between them.
const MAX_RANGE_COUNT: usize = 16;

/// The latest clock reading that this node has received from each node, with the incarnation. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct KnownClocks(Arc<FxHashMap<NodeId, (u32, Timestamp)>>);

impl KnownClocks {
    pub fn record_reading(&mut self, process: Process, clock: Timestamp) {
        if !self.has_reached(process, clock) {
            Arc::make_mut(&mut self.0).insert(process.node, (process.incarnation, clock));
        }
    }

    fn has_reached(&self, process: Process, clock: Timestamp) -> bool {
        self.0
            .get(&process.node)
            .is_some_and(|&(incarnation, known)| incarnation == process.incarnation && clock <= known)
    }
}

/// Bounds when the changes that a read includes were made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LastChanges {
    /// The leader's.
    pub process: Process,
    /// All but the branches were logged up to this reading of its clock.
    pub logged_at: Timestamp,
    /// By sequencer, the reading at which the last branch was applied, and the timestamp of its batch. A branch is logged
    /// before its transaction executes.
    pub branches: BTreeMap<TimelineId, (Timestamp, Timestamp)>,
}

impl LastChanges {
    pub fn add_branch(&mut self, sequencer: TimelineId, (applied_at, committed_at): (Timestamp, Timestamp)) {
        let last = self.branches.entry(sequencer).or_default();
        *last = (last.0.max(applied_at), last.1.max(committed_at));
    }

    pub fn get_last_reading(&self) -> Timestamp {
        self.branches.values().map(|(applied_at, _)| *applied_at).fold(self.logged_at, Timestamp::max)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ValidationRequest {
    pub timestamp: Timestamp,
    /// See [`crate::snapshot::SnapshotRequest::known_clock`].
    pub known_clock: Timestamp,
    pub reads: Arc<Footprint>,
    /// The root asks it in the same round, which spares the leader a confirmation.
    pub follower: Option<QuorumFollower>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Validation {
    /// Those of the cells that were read. `None` if the history no longer reaches the timestamp, or if they skip a turn.
    pub last_changes: Option<LastChanges>,
    /// No change of those cells above the timestamp can have been acknowledged, other than through `sequencers`.
    pub is_current: bool,
    /// The leader is not confirmed, so nothing here holds without the answer of [`ValidationRequest::follower`].
    pub needs_follower: bool,
    pub sequencers: BTreeSet<TimelineId>,
}

#[derive(Clone, Debug)]
struct Contact {
    process: Process,
    clock: Timestamp,
    /// From before the request was sent.
    known_clocks: KnownClocks,
}

impl Contact {
    /// Returns true if this contact with `timeline` provably followed `changes`.
    fn is_after(&self, timeline: TimelineId, changes: &LastChanges) -> bool {
        let has_reached = |clock| {
            (self.process == changes.process && clock <= self.clock)
                || self.known_clocks.has_reached(changes.process, clock)
        };
        has_reached(changes.logged_at)
            && changes.branches.iter().all(|(&sequencer, &(applied_at, committed_at))| {
                has_reached(applied_at) || (sequencer == timeline && committed_at <= self.clock)
            })
    }
}

#[derive(Debug)]
struct TimelineReads {
    contact: Contact,
    horizon: Timestamp,
    follower: Option<QuorumFollower>,
    /// One for each leader that has sent rows.
    changes: Vec<LastChanges>,
    is_validated: bool,
    /// See [`Validation::sequencers`].
    validation_sequencers: BTreeSet<TimelineId>,
}

#[derive(Debug, Default)]
pub(crate) struct ReadOrder {
    /// From the start of the first round, and of the latest.
    initial_clocks: Option<KnownClocks>,
    round_clocks: KnownClocks,
    first_contacts: BTreeMap<NodeId, Contact>,
    timelines: BTreeMap<TimelineId, TimelineReads>,
    /// Their contacts also stand for their branches in other timelines, so no validation replaces them.
    sequencers: BTreeSet<TimelineId>,
    /// They include every row that has been fetched, also before a restart.
    ranges: BTreeMap<TimelineId, Vec<KeyRange>>,
}

impl ReadOrder {
    pub fn start_round(&mut self, clocks: &KnownClocks) {
        self.initial_clocks.get_or_insert_with(|| clocks.clone());
        self.round_clocks = clocks.clone();
    }

    /// Returns a reading of the clock of `node` that precedes every contact.
    pub fn get_known_clock(&self, node: Option<NodeId>) -> Timestamp {
        let known = self.initial_clocks.as_ref().zip(node).and_then(|(clocks, node)| clocks.0.get(&node));
        known.map(|(_, clock)| *clock).unwrap_or_default()
    }

    pub fn record_read(&mut self, timeline: TimelineId, fetch: &Fetch, validity: &Validity) {
        let (changes, clock) = (&validity.last_changes, validity.first_contact.1);
        let create_contact = || Contact { process: changes.process, clock, known_clocks: self.round_clocks.clone() };
        let first_contact = self.first_contacts.entry(changes.process.node).or_insert_with(create_contact);
        let reads = self.timelines.entry(timeline).or_insert_with(|| TimelineReads {
            contact: Contact { clock, ..first_contact.clone() },
            horizon: Timestamp::default(),
            follower: None,
            changes: Vec::new(),
            is_validated: false,
            validation_sequencers: BTreeSet::new(),
        });
        (reads.horizon, reads.follower) = (validity.horizon.1, validity.follower);
        self.sequencers.extend(&validity.sequencers);
        if fetch.is_empty() {
            return;
        }
        match reads.changes.last_mut().filter(|last| last.process == changes.process) {
            Some(last) => {
                last.logged_at = last.logged_at.max(changes.logged_at);
                changes.branches.iter().for_each(|(&sequencer, &times)| last.add_branch(sequencer, times));
            }
            None => reads.changes.push(changes.clone()),
        }
        add_ranges(self.ranges.entry(timeline).or_default(), fetch);
    }

    pub fn get_follower(&self, timeline: TimelineId) -> Option<QuorumFollower> {
        self.timelines.get(&timeline)?.follower
    }

    pub fn record_validation(&mut self, timeline: TimelineId, validation: Validation) {
        let Some(reads) = self.timelines.get_mut(&timeline) else { return };
        if let Some(changes) = validation.last_changes {
            reads.changes = vec![changes];
        }
        if validation.is_current {
            reads.is_validated = true;
            reads.validation_sequencers = validation.sequencers;
        }
    }

    /// Takes in that the execution has read only the timelines that `is_read` selects.
    pub fn retain_timelines(&mut self, is_read: impl Fn(&TimelineId) -> bool) {
        for (_, reads) in self.timelines.iter_mut().filter(|(timeline, _)| !is_read(timeline)) {
            (reads.changes, reads.is_validated) = (Vec::new(), true);
        }
    }

    /// Returns the timelines whose contact may have preceded a change in the snapshot.
    pub fn list_early_contacts(&self) -> BTreeSet<TimelineId> {
        let Some(initial_clocks) = &self.initial_clocks else { return BTreeSet::new() };
        let changes = self.timelines.values().flat_map(|reads| &reads.changes);
        let recent_changes: Vec<_> = changes
            .filter(|changes| !initial_clocks.has_reached(changes.process, changes.get_last_reading()))
            .collect();
        let is_early = |timeline: &TimelineId| {
            recent_changes.iter().any(|changes| !self.timelines[timeline].contact.is_after(*timeline, changes))
        };
        self.timelines.keys().copied().filter(is_early).collect()
    }

    /// Returns true if the reads at `timestamp` provably agree with real time.
    pub fn is_proven(&self, timestamp: Timestamp) -> bool {
        let early_contacts = self.list_early_contacts();
        let covers_branches = |sequencer: &TimelineId| {
            let reads = self.timelines.get(sequencer);
            reads.is_some_and(|reads| reads.horizon <= timestamp && !early_contacts.contains(sequencer))
        };
        self.sequencers.iter().all(covers_branches)
            && self.timelines.iter().all(|(&timeline, reads)| {
                (reads.is_validated && reads.validation_sequencers.iter().all(covers_branches))
                    || !early_contacts.contains(&timeline)
            })
    }

    /// Returns reads of ranges that include every fetched row.
    pub fn create_range_reads(&self) -> Footprints {
        let create_read = |range: &KeyRange| ScanRead { range: range.clone(), row_count: 0, version: Digest([0; 16]) };
        let create_footprint =
            |ranges: &[KeyRange]| Footprint { scans: ranges.iter().map(create_read).collect(), ..Footprint::default() };
        self.ranges.iter().map(|(&timeline, ranges)| (timeline, Arc::new(create_footprint(ranges)))).collect()
    }

    /// Forgets all but the ranges. Returns the timelines that were contacted, and the sequencers of their rows.
    pub fn remove_contacts(&mut self) -> BTreeSet<TimelineId> {
        let Self { timelines, ranges, .. } = std::mem::take(self);
        self.ranges = ranges;
        let mut removed = BTreeSet::new();
        for (timeline, reads) in timelines {
            removed.extend(reads.changes.iter().flat_map(|changes| changes.branches.keys()));
            removed.extend(reads.validation_sequencers.into_iter().chain([timeline]));
        }
        removed
    }
}

fn add_ranges(ranges: &mut Vec<KeyRange>, fetch: &Fetch) {
    let keys = fetch.keys.iter().filter(|key| key[0] >= KeySpace::Object as u8);
    let key_ranges = keys.map(|key| KeyRange { start: key.clone(), end: key.get_successor() });
    for range in key_ranges.chain(fetch.scans.iter().map(|scan| scan.range.clone())) {
        if ranges.iter().any(|other| other.start <= range.start && range.end <= other.end) {
            continue;
        }
        let merge = |first: KeyRange, second: KeyRange| KeyRange {
            start: first.start.min(second.start),
            end: first.end.max(second.end),
        };
        let range = if ranges.len() < MAX_RANGE_COUNT { range } else { ranges.drain(..).fold(range, merge) };
        ranges.push(range);
    }
}
