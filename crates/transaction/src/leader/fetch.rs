//! Serves rows to executors: the latest, the latest under a reservation, or those of a snapshot.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_model::{Key, NodeId, Row};

use super::{
    Leader, LockRequest,
    history::Change,
    locks::{LockGrant, Owner, StreamLock, Waiter},
};
pub(crate) use crate::cells::MAX_SCAN_BYTES;
use crate::{
    Host,
    cells::{Footprint, MAX_FETCH_COST, SCAN_COST, overlay_scan},
    services::Services,
    snapshot::Validity,
    timers::LeaderTimer,
    wire::{Fetch, FetchMode, FetchResult, Priority, Reply, Request},
};

/// A reply takes no further row or scan beyond this size.
pub(super) const TARGET_REPLY_BYTES: usize = 2 << 20;

/// For each changed key, its changes to undo in order.
pub(super) type Undo<'a> = BTreeMap<&'a Key, Vec<&'a Change>>;

/// Orders the requests of one reservation, which can take different routes. A fetch that followed its release would lock
/// its rows until `reservation_timeout`, and a release that followed the next fetch would leave that without an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReservationStep {
    round: u32,
    is_release: bool,
}

impl Leader {
    pub fn handle_fetch(&mut self, services: &mut Services, host: &mut Host, origin: NodeId, mut fetch: Arc<Fetch>) {
        match fetch.mode {
            FetchMode::Latest => self.reply_latest(services, host, origin, &fetch),
            FetchMode::Reserve { priority, ref lock_set, duration_ms, ref stream, .. } => {
                if !self.admit_step(priority, ReservationStep { round: fetch.round, is_release: false }) {
                    return;
                }
                let waiters = self.insert_reservation(
                    services,
                    host,
                    priority,
                    lock_set.clone(),
                    Duration::from_millis(duration_ms.into()),
                    stream.clone(),
                );
                for conflict in self.locks.list_conflicts(LockRequest {
                    stream: stream.as_ref().map(|stream| stream.id),
                    ..LockRequest::new(lock_set, priority)
                }) {
                    if let Some((key, columns)) = conflict.row {
                        self.record_conflict(services, host, key, columns);
                    }
                }
                self.resume_fetch(services, host, origin, fetch);
                self.wake_waiters(services, host, waiters);
            }
            FetchMode::Snapshot(_) => {
                if let FetchMode::Snapshot(request) = &mut Arc::make_mut(&mut fetch).mode {
                    self.admit_snapshot_read(services, host, request);
                }
                self.serve_fetch(services, host, origin, fetch);
            }
            FetchMode::Confirm => {
                let fence = self.request_confirmation(services, host);
                self.report_confirmation(services, host, origin, &fetch, fence);
            }
            FetchMode::Validate(ref request) => self.serve_validation(services, host, origin, &fetch, request),
        }
    }

    /// Returns the waiters of the reservation that it replaces.
    pub(super) fn insert_reservation(
        &mut self,
        services: &mut Services,
        host: &Host,
        priority: Priority,
        footprint: Arc<Footprint>,
        extension: Duration,
        stream: Option<Arc<vatline_commit::stream::Stream>>,
    ) -> Vec<Waiter> {
        let previous = self.locks.remove(Owner::Reserved(priority));
        let duration = services.timeouts().reservation + extension;
        let stream = stream.map(|stream| StreamLock { stream, priority: None, ranges: Vec::new() });
        let grant = LockGrant { stream, ..LockGrant::new(footprint, priority.start, host.now.monotonic + duration) };
        self.locks.insert(Owner::Reserved(priority), grant);
        self.schedule(services, host, duration, LeaderTimer::ExpireReservation(priority));
        previous.map(|grant| grant.waiters).unwrap_or_default()
    }

    pub fn renew_reservation(&mut self, services: &mut Services, host: &Host, priority: Priority, duration_ms: u32) {
        let Some(grant) = self.locks.get_grant(Owner::Reserved(priority)) else { return };
        let duration = services.timeouts().reservation + Duration::from_millis(duration_ms.into());
        grant.time = host.now.monotonic + duration;
        self.schedule(services, host, duration, LeaderTimer::ExpireReservation(priority));
    }

    /// Returns `footprint` without its hot rows, or `None` if it has none.
    fn strip_hot_rows(&self, host: &Host, footprint: &Footprint) -> Option<Arc<Footprint>> {
        let is_hot = |(key, row): &_| self.contention.find_stream(host.now, key, row).is_some();
        footprint.rows.iter().any(is_hot).then(|| {
            let rows = footprint.rows.iter().filter(|row| !is_hot(row)).cloned().collect();
            Arc::new(Footprint { rows, scans: footprint.scans.clone(), ..Footprint::default() })
        })
    }

    /// Returns false if a later step has already arrived. Otherwise the caller schedules an expiry, unless one is due.
    fn admit_step(&mut self, priority: Priority, step: ReservationStep) -> bool {
        let latest = self.reservation_steps.entry(priority).or_insert(step);
        *latest = step.max(*latest);
        *latest == step
    }

    pub fn handle_release(&mut self, services: &mut Services, host: &mut Host, priority: Priority, round: u32) {
        if !self.reservation_steps.contains_key(&priority) {
            self.schedule(services, host, services.timeouts().reservation, LeaderTimer::ExpireReservation(priority));
        }
        if self.admit_step(priority, ReservationStep { round, is_release: true }) {
            self.release_reservation(services, host, priority);
        }
    }

    pub(super) fn release_reservation(&mut self, services: &mut Services, host: &mut Host, priority: Priority) {
        if let Some(grant) = self.locks.remove(Owner::Reserved(priority)) {
            self.wake_waiters(services, host, grant.waiters);
        }
    }

    pub(super) fn expire_reservation(&mut self, services: &mut Services, host: &mut Host, priority: Priority) {
        if self.locks.get_grant(Owner::Reserved(priority)).is_none_or(|grant| grant.time <= host.now.monotonic) {
            self.reservation_steps.remove(&priority);
            self.release_reservation(services, host, priority);
        }
    }

    pub(super) fn wake_waiters(&mut self, services: &mut Services, host: &mut Host, mut waiters: Vec<Waiter>) {
        waiters.sort_by_key(Waiter::get_stream_priority);
        let mut waiters = std::collections::VecDeque::from(waiters);
        while let Some(Waiter { origin, request }) = waiters.pop_front() {
            // A snapshot read passes over all writers of its rows, so it is repeated once, after the other inputs of the step.
            if let Request::Fetch(fetch) = &request
                && !matches!(fetch.mode, FetchMode::Snapshot(_))
            {
                waiters.extend(self.exclude_hot_rows(host, fetch));
                self.serve_fetch(services, host, origin, fetch.clone());
            } else {
                services.router.loopback.push_back(Waiter { origin, request }.into_body(self));
            }
        }
    }

    fn resume_fetch(&mut self, services: &mut Services, host: &mut Host, origin: NodeId, fetch: Arc<Fetch>) {
        self.wake_waiters(services, host, vec![Waiter { origin, request: Request::Fetch(fetch) }]);
    }

    /// Removes the hot rows from the reservation of `fetch`, and returns the waiters that this may unblock.
    fn exclude_hot_rows(&mut self, host: &Host, fetch: &Fetch) -> Vec<Waiter> {
        let FetchMode::Reserve { priority, is_alone: false, .. } = fetch.mode else { return Vec::new() };
        let owner = Owner::Reserved(priority);
        let footprint = self.locks.get_grant(owner).map(|grant| grant.footprint.clone());
        let Some(footprint) = footprint.and_then(|footprint| self.strip_hot_rows(host, &footprint)) else {
            return Vec::new();
        };
        let grant = self.locks.remove(owner).expect("the grant was just found");
        self.locks.insert(owner, LockGrant { footprint, waiters: Vec::new(), ..grant });
        grant.waiters
    }

    fn serve_fetch(&mut self, services: &mut Services, host: &mut Host, origin: NodeId, mut fetch: Arc<Fetch>) {
        let blocker = match fetch.mode {
            FetchMode::Snapshot(_) => match self.serve_snapshot_read(services, host, origin, &mut fetch) {
                Ok(()) => return,
                Err(blocker) => Some(blocker),
            },
            FetchMode::Reserve { priority, ref lock_set, ref stream, is_holding_thread, .. } => {
                // If the reservation has expired or was released, its executor repeats the fetch or needs it no more.
                let Some(grant) = self.locks.get_grant(Owner::Reserved(priority)) else { return };
                let reserved = grant.footprint.clone();
                let mut conflicts = self.locks.list_conflicts(LockRequest {
                    stream: stream.as_ref().map(|stream| stream.id),
                    ..LockRequest::new(&reserved, priority)
                });
                if conflicts.is_empty() && !Arc::ptr_eq(&reserved, lock_set) {
                    // It does not reserve its hot rows, and still waits for what would make their stream refuse it again.
                    let is_obstacle = |grant: &LockGrant| {
                        grant.stream.is_none() || host.now.monotonic > grant.time + services.timeouts().recovery
                    };
                    conflicts = self.locks.list_conflicts_with(LockRequest::new(lock_set, priority), is_obstacle);
                }
                let mut owners = conflicts.iter().map(|conflict| conflict.owner);
                owners.find(|owner| !is_holding_thread || matches!(owner, Owner::Prepared(_)))
            }
            FetchMode::Latest | FetchMode::Validate(_) | FetchMode::Confirm => None,
        };
        let Some(blocker) = blocker else { return self.reply_latest(services, host, origin, &fetch) };
        if let Some(acceptors) = self.find_lost_acceptors(services, host.now, blocker) {
            return services.router.reply(origin, self.create_reply(&fetch, FetchResult::InDoubt { acceptors }));
        }
        if let FetchMode::Reserve { priority, .. } = fetch.mode {
            self.contest_branch(services, blocker, priority);
        }
        self.wait_for_lock(blocker, origin, Request::Fetch(fetch));
    }

    fn reply_latest(&self, services: &mut Services, host: &mut Host, origin: NodeId, fetch: &Fetch) {
        let result = if fetch.is_empty() {
            FetchResult::Reserved { process: services.process, clock: services.clock.tick(host.now) }
        } else {
            self.read_rows(services, host, fetch, &Undo::new(), None)
        };
        services.router.reply(origin, self.create_reply(fetch, result));
    }

    pub(super) fn read_rows(
        &self,
        services: &mut Services,
        host: &mut Host,
        fetch: &Fetch,
        undo: &Undo,
        validity: Option<Box<Validity>>,
    ) -> FetchResult {
        let view = |key: &Key, row: Row| undo.get(key).into_iter().flatten().fold(row, |row, change| change.undo(&row));
        let (mut rows, mut scans, mut hot_rows, mut byte_count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut cost = 0;
        // The executor asks again for what a reply lacks.
        for scan in &fetch.scans {
            let changed_keys: Vec<Key> =
                undo.keys().filter(|key| scan.range.contains(key)).map(|&key| key.clone()).collect();
            let page = overlay_scan(host.timelines, self.timeline, scan, changed_keys, view);
            cost += SCAN_COST + page.rows.len();
            byte_count += page.byte_count;
            scans.push(page.rows);
            if byte_count > TARGET_REPLY_BYTES || cost >= MAX_FETCH_COST {
                break;
            }
        }
        for key in fetch.keys.iter().take(MAX_FETCH_COST) {
            if byte_count > TARGET_REPLY_BYTES {
                break;
            }
            let row = view(key, host.timelines.read_row(self.timeline, key));
            byte_count += row.get_byte_count();
            hot_rows.extend(self.contention.describe_hot_row(host.now, key, || row.clone()));
            rows.push(row);
        }
        if fetch.credit_kib.is_some_and(|credit_kib| byte_count > usize::from(credit_kib) << 10) {
            services.fetch_backlog.record_deferred_bytes(byte_count);
            return FetchResult::Deferred { byte_count };
        }
        FetchResult::Rows { rows, scans, hot_rows, validity }
    }

    pub(super) fn create_reply(&self, fetch: &Fetch, result: FetchResult) -> Reply {
        Reply::Fetched { task: fetch.task, round: fetch.round, timeline: self.timeline, result }
    }
}
