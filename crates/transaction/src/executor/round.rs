//! One round of parallel fetches, with retransmission and flow control.
//!
//! All fetches leave at once, each with an equal part of [`WINDOW_BYTES`] as its credit. A leader whose rows exceed the
//! credit answers with their size. Those fetches are repeated without a limit, as many at a time as fit in the window.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatline_model::{RowAddress, TimelineId};

use crate::{
    Host,
    cells::{Fetched, Footprint, RowBase},
    router::{Health, Route},
    services::Services,
    wire::{Fetch, FetchMode, Request, TaskId},
};

const WINDOW_BYTES: usize = 4 << 20;
/// This node's own leaders reply within the step. Beyond this size the round continues at its next poll.
const MAX_STEP_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FlowState {
    Initial,
    /// It waits for room in the window.
    Deferred,
    Granted {
        byte_count: usize,
    },
}

#[derive(Debug)]
pub(super) struct PendingFetch {
    pub fetch: Arc<Fetch>,
    /// False if the execution may not use any of it. Such a fetch is dropped when its timeline is not healthy.
    pub is_needed: bool,
    route: Option<Route>,
    resend_at: Duration,
    send_count: u32,
    flow_state: FlowState,
}

impl PendingFetch {
    fn get_granted_bytes(&self) -> usize {
        if let FlowState::Granted { byte_count } = self.flow_state { byte_count } else { 0 }
    }

    fn send(&mut self, services: &mut Services, host: &mut Host, timeline: TimelineId) {
        self.route = services.router.send_request(host, timeline, Request::Fetch(self.fetch.clone()), false);
        self.resend_at = host.now.monotonic + services.timeouts().get_fetch_interval(self.send_count);
        self.send_count += 1;
    }
    /// Stores the rows of the reply.
    pub fn store_reply(
        &self,
        timeline: TimelineId,
        rows: Vec<vatline_model::Row>,
        scans: Vec<Vec<(vatline_model::Key, vatline_model::Row)>>,
        fetched: &mut Fetched,
    ) {
        for (key, row) in self.fetch.keys.iter().zip(rows) {
            fetched.rows.insert(RowAddress { timeline, key: key.clone() }, row);
        }
        for (scan, rows) in self.fetch.scans.iter().zip(scans) {
            fetched.insert_scan(timeline, scan.clone(), rows);
        }
    }
}

#[derive(Debug)]
pub(super) struct Round {
    pending: BTreeMap<TimelineId, PendingFetch>,
    credit_kib: Option<u16>,
    /// The timeline and the size of each fetch in [`FlowState::Deferred`].
    deferred: VecDeque<(TimelineId, usize)>,
    granted_bytes: usize,
    /// The time of the last step, and the bytes that were granted in it.
    step: (Duration, usize),
    pub started_at: Duration,
    /// The replica count of each spare vat that is still missing.
    pub missing_vats: Vec<Option<u8>>,
}

impl Round {
    pub fn new(host: &Host, fetch_count: usize) -> Self {
        Self {
            pending: BTreeMap::new(),
            credit_kib: (fetch_count > 1).then(|| (WINDOW_BYTES >> 10).div_ceil(fetch_count) as u16),
            deferred: VecDeque::new(),
            granted_bytes: 0,
            step: (host.now.monotonic, 0),
            started_at: host.now.monotonic,
            missing_vats: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty() && self.missing_vats.is_empty()
    }

    pub fn send(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        timeline: TimelineId,
        fetch: Fetch,
        is_needed: bool,
    ) {
        let mut pending = PendingFetch {
            fetch: Arc::new(Fetch { credit_kib: self.credit_kib, ..fetch }),
            is_needed,
            route: None,
            resend_at: Duration::ZERO,
            send_count: 0,
            flow_state: FlowState::Initial,
        };
        // A leader that is suspected may only be overloaded, so it gets nothing new until it has answered.
        let is_healthy = services.router.get_health(timeline) == Health::Healthy;
        if is_healthy {
            pending.send(services, host, timeline);
        }
        if is_healthy || is_needed {
            self.pending.insert(timeline, pending);
        }
    }

    /// Returns the request that a reply answers, unless it is a duplicate or belongs to an earlier round.
    pub fn take_pending(&mut self, timeline: TimelineId, round: u32) -> Option<PendingFetch> {
        self.pending.get(&timeline).filter(|pending| pending.fetch.round == round)?;
        self.pending.remove(&timeline).inspect(|pending| self.granted_bytes -= pending.get_granted_bytes())
    }

    /// Puts back a fetch whose rows have `byte_count`, which exceeds its credit.
    pub fn defer_fetch(&mut self, timeline: TimelineId, mut pending: PendingFetch, byte_count: usize) {
        if pending.flow_state == FlowState::Initial {
            pending.flow_state = FlowState::Deferred;
            self.deferred.push_back((timeline, byte_count));
        }
        self.granted_bytes += pending.get_granted_bytes();
        self.pending.insert(timeline, pending);
    }

    /// Repeats deferred fetches until the window is full.
    pub fn fill_window(&mut self, services: &mut Services, host: &mut Host) {
        let (step_time, step_bytes) = &mut self.step;
        if std::mem::replace(step_time, host.now.monotonic) != host.now.monotonic {
            *step_bytes = 0;
        }
        while self.granted_bytes < WINDOW_BYTES
            && *step_bytes < MAX_STEP_BYTES
            && let Some((timeline, byte_count)) = self.deferred.pop_front()
        {
            let Some(pending) = self.pending.get_mut(&timeline) else { continue };
            self.granted_bytes += byte_count;
            *step_bytes += byte_count;
            (pending.flow_state, pending.resend_at) = (FlowState::Granted { byte_count }, Duration::ZERO);
            let fetch = Arc::make_mut(&mut pending.fetch);
            fetch.credit_kib = None;
            if let FetchMode::Snapshot(request) = &mut fetch.mode {
                request.is_long = true;
            }
            if services.router.get_health(timeline) == Health::Healthy {
                pending.send(services, host, timeline);
            }
        }
    }

    /// Probes and resends what is late. Returns a needed timeline that is unavailable, if there is one.
    pub fn poll(&mut self, services: &mut Services, host: &mut Host) -> Option<TimelineId> {
        let (now, probe_delay) = (host.now.monotonic, services.timeouts().probe_delay);
        let mut unavailable = None;
        if now < self.started_at + probe_delay {
            return None;
        }
        self.pending.retain(|&timeline, pending| {
            if pending.flow_state == FlowState::Deferred {
                return true;
            }
            let health = services.router.probe_timeline(host, timeline);
            if health == Health::Unavailable && pending.is_needed {
                unavailable = Some(timeline);
            }
            if health != Health::Healthy {
                return pending.is_needed;
            }
            let has_moved = pending.route.is_some_and(|route| services.router.has_better_route(host, timeline, route));
            if has_moved || now >= pending.resend_at {
                pending.send(services, host, timeline);
            }
            true
        });
        unavailable
    }
}

/// Returns a fetch of the existing rows of `lock_set`.
pub(super) fn fetch_lock_set(task: TaskId, round: u32, lock_set: &Footprint, mode: FetchMode) -> Fetch {
    let existing = lock_set.rows.iter().filter(|(_, row)| row.base != RowBase::New);
    Fetch {
        task,
        round,
        keys: existing.map(|(key, _)| key.clone()).collect(),
        scans: Vec::new(),
        mode,
        credit_kib: None,
    }
}
