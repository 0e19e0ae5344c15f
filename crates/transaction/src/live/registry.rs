//! The reads of live queries in the timelines that this node leads. A registration ends with its first report.
//!
//! A change looks up each of its cells, and the prefixes of its key. A range is indexed by the common prefix of its bounds, and a
//! whole row by its key. So a write costs nothing for the watchers of other fields, objects and collections.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    hash::BuildHasher,
    sync::Arc,
    time::Duration,
};

use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};
use vatline_commit::Process;
use vatline_model::{NodeId, TimelineId, client::MAX_WATCH_HOLD_TIME};

use super::{ExecutionId, LiveMessage, QueryKey, Registration, get_max_bytes, messages::SessionId};
use crate::{
    cells::{Footprint, ScanRead},
    leader::{Change, Leader},
    router::Router,
    services::Services,
    wire::Body,
};

/// Exceeds the time for which a subscription relies on a registration.
pub(super) const REGISTRATION_LEASE: Duration = MAX_WATCH_HOLD_TIME.saturating_add(Duration::from_secs(5));
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// The number of sweeps that together visit all registrations.
const SWEEPS_PER_PASS: usize = 32;
const MIN_SWEPT_COUNT: usize = 256;
/// A registration, and each of its cells and ranges, with their entries in the maps.
const ENTRY_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RegistrationKey {
    timeline: TimelineId,
    subscriber: Process,
    query: QueryKey,
}

impl RegistrationKey {
    fn get_first(timeline: TimelineId) -> Self {
        let subscriber = Process { node: NodeId(0), incarnation: 0 };
        Self { timeline, subscriber, query: QueryKey::get_first(TimelineId(0)) }
    }
}

struct WatchedReads {
    execution_number: u64,
    reads: Arc<Footprint>,
    expires_at: Duration,
}

struct Session {
    id: SessionId,
    renewed_at: Duration,
    /// The last reports, which the subscriber has not acknowledged.
    changed: VecDeque<ExecutionId>,
    changed_count: u64,
}

#[derive(Clone, Copy, Hash)]
enum IndexTerm<'a> {
    Prefix(&'a [u8]),
    Cell(&'a [u8], &'a [u8]),
}

impl IndexTerm<'_> {
    fn compute_hash(self, timeline: TimelineId) -> u64 {
        FxBuildHasher.hash_one((timeline, self))
    }
}

fn iter_terms(reads: &Footprint) -> impl Iterator<Item = IndexTerm<'_>> {
    let rows = reads.rows.iter().flat_map(|(key, row)| {
        let cells = row.cells.iter().map(move |cell| IndexTerm::Cell(key, &cell.column));
        cells.chain(row.is_read_whole.then_some(IndexTerm::Prefix(key)))
    });
    rows.chain(reads.scans.iter().map(|ScanRead { range, .. }| {
        let length = range.start.iter().zip(range.end.iter()).take_while(|(first, second)| first == second).count();
        IndexTerm::Prefix(&range.start[..length])
    }))
}

fn estimate_bytes(reads: &Footprint) -> usize {
    let keys = reads.rows.iter().flat_map(|(key, row)| row.cells.iter().map(|cell| &cell.column).chain([key]));
    let bounds = reads.scans.iter().flat_map(|scan| [&scan.range.start, &scan.range.end]);
    ENTRY_BYTES * (1 + iter_terms(reads).count()) + keys.chain(bounds).map(|key| key.len()).sum::<usize>()
}

#[derive(Default)]
pub(crate) struct ReadRegistry {
    registrations: BTreeMap<RegistrationKey, WatchedReads>,
    /// The hash of each term of each registration.
    index: BTreeSet<(u64, RegistrationKey)>,
    /// For each timeline with terms, their number by prefix length. `None` counts the cells.
    term_counts: FxHashMap<TimelineId, BTreeMap<Option<usize>, usize>>,
    sessions: BTreeMap<Process, Session>,
    byte_count: usize,
    sweep_cursor: Option<RegistrationKey>,
    next_sweep_at: Duration,
}

impl ReadRegistry {
    /// A registry without room does not answer. The subscriber then executes again after a timeout.
    pub fn handle_registration(services: &mut Services, now: Duration, leader: &Leader, registration: Registration) {
        let Registration { subscriber, execution, timestamp, reads } = registration;
        if leader.may_have_changed(&reads, timestamp) {
            return services.router.send(subscriber.node, Body::Live(LiveMessage::Changed(execution).into()), false);
        }
        let (timeline, max_bytes) = (leader.timeline, get_max_bytes(services));
        let key = RegistrationKey { timeline, subscriber, query: execution.key };
        let Services { read_registry: registry, random, router, node, .. } = services;
        if registry.registrations.get(&key).is_some_and(|watched| watched.execution_number > execution.number) {
            return;
        }
        registry.remove_registration(key);
        if registry.byte_count >= max_bytes {
            return;
        }
        let expires_at = now + REGISTRATION_LEASE;
        registry.insert_registration(key, WatchedReads { execution_number: execution.number, reads, expires_at });
        let session = registry.sessions.entry(subscriber).or_insert_with(|| {
            let id = SessionId { node: *node, nonce: random.random() };
            Session { id, renewed_at: now, changed: VecDeque::new(), changed_count: 0 }
        });
        let reply = LiveMessage::Registered { execution, timeline, session: session.id };
        router.send(subscriber.node, Body::Live(reply.into()), false);
    }

    /// Reports the registrations that have read what `change` writes.
    #[inline]
    pub fn report_change(&mut self, router: &mut Router, timeline: TimelineId, change: &Change) {
        if self.term_counts.contains_key(&timeline) {
            self.find_readers(timeline, change).into_iter().for_each(|key| self.report_registration(router, key));
        }
    }

    /// Reports all registrations of `timeline`.
    pub fn report_timeline(&mut self, router: &mut Router, timeline: TimelineId) {
        while let Some((&key, _)) = self.registrations.range(RegistrationKey::get_first(timeline)..).next()
            && key.timeline == timeline
        {
            self.report_registration(router, key);
        }
    }

    pub fn has_timeline(&self, timeline: TimelineId) -> bool {
        self.term_counts.contains_key(&timeline)
    }

    /// Returns the answer to [`LiveMessage::Renew`].
    pub fn renew_session(
        &mut self,
        now: Duration,
        subscriber: Process,
        id: SessionId,
        received_count: u64,
    ) -> LiveMessage {
        let Some(session) = self.sessions.get_mut(&subscriber).filter(|session| session.id == id) else {
            return LiveMessage::Expired(id);
        };
        session.renewed_at = now;
        let unacknowledged_count = session.changed_count.saturating_sub(received_count) as usize;
        session.changed.drain(..session.changed.len().saturating_sub(unacknowledged_count));
        let changed = session.changed.iter().copied().collect();
        LiveMessage::Renewed { session: id, changed, changed_count: session.changed_count }
    }

    /// Nothing cancels a registration, so those of ended subscriptions stay until this finds them.
    pub fn remove_expired(&mut self, now: Duration) {
        if now < self.get_deadline() {
            return;
        }
        self.next_sweep_at = now + SWEEP_INTERVAL;
        self.sessions.retain(|_, session| now < session.renewed_at + SESSION_TIMEOUT);
        let first_key = self.sweep_cursor.unwrap_or(RegistrationKey::get_first(TimelineId(0)));
        let mut remaining = self.registrations.range(first_key..);
        let swept = remaining.by_ref().take(MIN_SWEPT_COUNT.max(self.registrations.len() / SWEEPS_PER_PASS));
        let expired = Vec::from_iter(swept.filter(|(_, watched)| now >= watched.expires_at).map(|(key, _)| *key));
        self.sweep_cursor = remaining.next().map(|(key, _)| *key);
        expired.into_iter().for_each(|key| _ = self.remove_registration(key));
    }

    pub fn get_deadline(&self) -> Duration {
        if self.registrations.is_empty() && self.sessions.is_empty() { Duration::MAX } else { self.next_sweep_at }
    }

    pub fn get_registration_count(&self) -> usize {
        self.registrations.len()
    }

    fn find_readers(&self, timeline: TimelineId, change: &Change) -> Vec<RegistrationKey> {
        let mut readers = Vec::new();
        let mut add_readers = |term: IndexTerm| {
            let hash = term.compute_hash(timeline);
            let entries = self.index.range((hash, RegistrationKey::get_first(timeline))..);
            let keys = entries.map_while(|&(other, key)| (other == hash && key.timeline == timeline).then_some(key));
            readers.extend(keys.filter(|key| change.affects_reads(&self.registrations[key].reads)));
        };
        let prefixes = self.term_counts[&timeline].keys().flatten().map_while(|&length| change.key.get(..length));
        prefixes.for_each(|prefix| add_readers(IndexTerm::Prefix(prefix)));
        change.visit_columns(|column| add_readers(IndexTerm::Cell(&change.key, column)));
        readers
    }

    fn report_registration(&mut self, router: &mut Router, key: RegistrationKey) {
        if let Some(watched) = self.remove_registration(key)
            && let Some(session) = self.sessions.get_mut(&key.subscriber)
        {
            let execution = ExecutionId { key: key.query, number: watched.execution_number };
            session.changed.push_back(execution);
            session.changed_count += 1;
            router.send(key.subscriber.node, Body::Live(LiveMessage::Changed(execution).into()), false);
        }
    }

    fn insert_registration(&mut self, key: RegistrationKey, watched: WatchedReads) {
        for term in iter_terms(&watched.reads) {
            self.index.insert((term.compute_hash(key.timeline), key));
            *self.term_counts.entry(key.timeline).or_default().entry(get_prefix_length(term)).or_default() += 1;
        }
        self.byte_count += estimate_bytes(&watched.reads);
        self.registrations.insert(key, watched);
    }

    fn remove_registration(&mut self, key: RegistrationKey) -> Option<WatchedReads> {
        let watched = self.registrations.remove(&key)?;
        let counts = self.term_counts.entry(key.timeline).or_default();
        for term in iter_terms(&watched.reads) {
            self.index.remove(&(term.compute_hash(key.timeline), key));
            match counts.entry(get_prefix_length(term)) {
                Entry::Occupied(count) if *count.get() == 1 => _ = count.remove(),
                entry => _ = entry.and_modify(|count| *count -= 1),
            }
        }
        if counts.is_empty() {
            self.term_counts.remove(&key.timeline);
        }
        self.byte_count -= estimate_bytes(&watched.reads);
        Some(watched)
    }
}

fn get_prefix_length(term: IndexTerm) -> Option<usize> {
    if let IndexTerm::Prefix(prefix) = term { Some(prefix.len()) } else { None }
}
