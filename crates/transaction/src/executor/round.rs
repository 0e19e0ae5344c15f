//! One round of parallel fetches, with retransmission and flow control.
//!
//! Each fetch carries a credit. A leader whose rows exceed it answers with their size, and that fetch is repeated without
//! a limit when the node's [window](super::fetch_window) has room.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatline_model::{RowAddress, TimelineId};

use super::{
    fetch_window::{FetchShare, FetchWindow},
    follower_check::{FollowerCheck, get_follower, remove_follower},
    stages::Stage,
};
use crate::{
    Host,
    cells::{Fetched, Footprint, MAX_FETCH_COST, RowBase, SCAN_COST},
    router::{Health, Route},
    services::Services,
    wire::{Body, Fetch, FetchMode, Request, TaskId},
};

/// The cost of the fetches that leave in one step, which this node's own leaders also serve in that step.
const MAX_STEP_COST: usize = 2 * MAX_FETCH_COST;
const REQUEST_COST: usize = 4;
const GRANTED_BYTES_PER_COST: usize = 256;
/// A granted fetch is first repeated as late as any other is at this repetition.
const GRANTED_SEND_COUNT: u32 = 7;

#[derive(Debug)]
enum FlowState {
    /// It is in [`Round::queue`].
    Queued,
    Limited,
    Granted {
        _share: FetchShare,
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
    pub follower_check: FollowerCheck,
}

impl PendingFetch {
    fn new(fetch: Fetch, is_needed: bool) -> Self {
        Self {
            fetch: Arc::new(fetch),
            is_needed,
            route: None,
            resend_at: Duration::ZERO,
            send_count: 0,
            flow_state: FlowState::Limited,
            follower_check: FollowerCheck::default(),
        }
    }

    fn get_cost(&self) -> usize {
        REQUEST_COST + MAX_FETCH_COST.min(self.fetch.keys.len() + SCAN_COST * self.fetch.scans.len())
    }

    fn send(&mut self, services: &mut Services, host: &mut Host, timeline: TimelineId) {
        self.route = services.router.send_request(host, timeline, Request::Fetch(self.fetch.clone()), false);
        self.resend_at = host.now.monotonic + services.timeouts().get_fetch_interval(self.send_count);
        self.send_count += 1;
        if let Some(follower) = get_follower(&self.fetch) {
            let (origin, task, round) = (services.node, self.fetch.task, self.fetch.round);
            services.router.send(follower.node, Body::CheckFollower { origin, task, round, timeline, follower }, false);
        }
    }

    /// Repeats a validation whose follower has refused or is late, so that the leader asks its followers itself.
    pub fn send_without_follower(&mut self, services: &mut Services, host: &mut Host, timeline: TimelineId) {
        if remove_follower(&mut self.fetch) {
            self.send(services, host, timeline);
        }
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
            fetched.account.add_overhead(key, false);
            fetched.rows.insert(RowAddress { timeline, key: key.clone() }, row);
        }
        for (scan, rows) in self.fetch.scans.iter().zip(scans) {
            rows.iter().for_each(|(key, _)| fetched.account.add_overhead(key, true));
            fetched.insert_scan(timeline, scan.clone(), rows);
        }
    }
}

#[derive(Debug)]
pub(super) struct Round {
    pending: BTreeMap<TimelineId, PendingFetch>,
    credit_kib: Option<u16>,
    /// The fetches in [`FlowState::Queued`], each with the size of its rows if its leader has deferred it.
    queue: VecDeque<(TimelineId, Option<usize>)>,
    /// Whether the round is in the queue of the window.
    is_enlisted: bool,
    /// Counts the round as running.
    empty_share: FetchShare,
    first_step_cost: usize,
    pub started_at: Duration,
    /// See [`crate::Needs::blocking_timeline`].
    pub blocking_timeline: Option<TimelineId>,
    /// The replica count of each spare vat that is still missing.
    pub missing_vats: Vec<Option<u8>>,
    /// Where a call continues when the round is complete.
    pub next_stage: Stage,
}

impl Round {
    pub fn new(host: &Host, window: &FetchWindow, fetch_count: usize) -> Self {
        Self {
            pending: BTreeMap::new(),
            credit_kib: window.empty_share.compute_credit_kib(fetch_count),
            queue: VecDeque::new(),
            is_enlisted: false,
            empty_share: window.empty_share.create_share(0),
            first_step_cost: 0,
            started_at: host.now.monotonic,
            blocking_timeline: None,
            missing_vats: Vec::new(),
            next_stage: Stage::Deduplicate,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty() && self.missing_vats.is_empty()
    }

    pub fn is_reserving(&self) -> bool {
        self.pending
            .first_key_value()
            .is_some_and(|(_, pending)| matches!(pending.fetch.mode, FetchMode::Reserve { .. }))
    }

    pub fn iter_pending_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.pending.keys().copied()
    }

    /// Returns true if the round waits for a vat, a failed timeline or a lock in doubt, and so causes no load.
    pub fn is_stalled(&self, services: &Services, host: &Host) -> bool {
        !self.missing_vats.is_empty()
            || host.now.monotonic > self.started_at + services.timeouts().branch
            || self.pending.keys().any(|&timeline| services.router.get_health(timeline) != Health::Healthy)
    }

    pub fn send(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        timeline: TimelineId,
        fetch: Fetch,
        is_needed: bool,
    ) {
        let mut pending = PendingFetch::new(Fetch { credit_kib: self.credit_kib, ..fetch }, is_needed);
        // A leader that is suspected may only be overloaded, so it gets nothing new until it has answered.
        let is_healthy = services.router.get_health(timeline) == Health::Healthy;
        if is_healthy && self.first_step_cost >= MAX_STEP_COST {
            pending.flow_state = FlowState::Queued;
            self.queue.push_back((timeline, None));
        } else if is_healthy {
            self.first_step_cost += pending.get_cost();
            pending.send(services, host, timeline);
        }
        if is_healthy || is_needed {
            self.pending.insert(timeline, pending);
        }
    }

    /// Waits for a reply that needs no request. `fetch` is sent if that is late, and dropped if `timeline` is not healthy.
    pub fn await_reply(&mut self, timeline: TimelineId, fetch: Fetch) {
        self.pending.insert(timeline, PendingFetch::new(fetch, false));
    }

    /// Returns the request that a reply answers, unless it is a duplicate or belongs to an earlier round.
    pub fn take_pending(&mut self, timeline: TimelineId, round: u32) -> Option<PendingFetch> {
        self.pending.get(&timeline).filter(|pending| pending.fetch.round == round)?;
        self.pending.remove(&timeline)
    }

    /// Puts back a fetch that needs another reply.
    pub fn restore_pending(&mut self, timeline: TimelineId, pending: PendingFetch) {
        self.pending.insert(timeline, pending);
    }

    /// Puts back a fetch whose rows have `byte_count`, which exceeds its credit.
    pub fn defer_fetch(&mut self, timeline: TimelineId, mut pending: PendingFetch, byte_count: usize) {
        if matches!(pending.flow_state, FlowState::Limited) {
            pending.flow_state = FlowState::Queued;
            self.queue.push_back((timeline, Some(byte_count)));
        }
        self.pending.insert(timeline, pending);
    }

    /// Returns true if the caller must add the round to the queue of the window.
    pub fn enlist_in_window(&mut self) -> bool {
        !self.queue.is_empty() && !std::mem::replace(&mut self.is_enlisted, true)
    }

    /// Sends queued fetches until the window or the step is full. Returns true if none is left.
    pub fn send_queued_fetches(&mut self, services: &mut Services, host: &mut Host, step_cost: &mut usize) -> bool {
        while *step_cost < MAX_STEP_COST
            && !self.empty_share.is_window_full()
            && let Some((timeline, byte_count)) = self.queue.pop_front()
        {
            let Some(pending) = self.pending.get_mut(&timeline) else { continue };
            let is_healthy = services.router.get_health(timeline) == Health::Healthy;
            *step_cost += pending.get_cost() + byte_count.unwrap_or(0) / GRANTED_BYTES_PER_COST;
            (pending.flow_state, pending.resend_at) = (FlowState::Limited, Duration::ZERO);
            if let Some(byte_count) = byte_count.filter(|_| is_healthy) {
                pending.flow_state = FlowState::Granted { _share: self.empty_share.create_share(byte_count) };
                pending.send_count = GRANTED_SEND_COUNT;
                let fetch = Arc::make_mut(&mut pending.fetch);
                fetch.credit_kib = None;
                if let FetchMode::Snapshot(request) = &mut fetch.mode {
                    request.is_long = true;
                }
            }
            if is_healthy {
                pending.send(services, host, timeline);
            }
        }
        self.is_enlisted = !self.queue.is_empty();
        self.queue.is_empty()
    }

    /// Probes and resends what is late. Returns the blocking timeline if it is unavailable.
    pub fn poll(&mut self, services: &mut Services, host: &mut Host) -> Option<TimelineId> {
        let (now, probe_delay) = (host.now.monotonic, services.timeouts().probe_delay);
        let mut unavailable = None;
        if now < self.started_at + probe_delay {
            return None;
        }
        self.pending.retain(|&timeline, pending| {
            if matches!(pending.flow_state, FlowState::Queued) {
                return true;
            }
            let health = services.router.probe_timeline(host, timeline);
            if matches!(pending.flow_state, FlowState::Granted { .. }) && now >= pending.resend_at {
                // A leader that does not answer must not keep the window full, so the fetch asks for a new grant.
                pending.flow_state = FlowState::Limited;
                Arc::make_mut(&mut pending.fetch).credit_kib = self.credit_kib;
            }
            if health == Health::Unavailable {
                unavailable = unavailable.or(self.blocking_timeline.filter(|&blocking| blocking == timeline));
                return false;
            }
            if health != Health::Healthy {
                return pending.is_needed;
            }
            let has_moved = pending.route.is_some_and(|route| services.router.has_better_route(host, timeline, route));
            if get_follower(&pending.fetch).is_some() && !pending.follower_check.is_following {
                pending.send_without_follower(services, host, timeline);
            } else if has_moved || now >= pending.resend_at {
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
