//! One round of parallel fetches, with retransmission.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_model::{RowAddress, TimelineId};

use crate::{
    Host,
    cells::{Fetched, RowBase, Work},
    router::{Health, Route},
    shared::Shared,
    wire::{Fetch, FetchMode, Request, TaskId},
};

#[derive(Debug)]
pub(super) struct PendingFetch {
    pub fetch: Arc<Fetch>,
    /// False if the execution may not use any of it. Such a fetch is dropped when its timeline is not healthy.
    pub is_needed: bool,
    route: Option<Route>,
    resend_at: Duration,
    send_count: u32,
}

impl PendingFetch {
    fn send(&mut self, shared: &mut Shared, host: &mut Host, timeline: TimelineId) {
        self.route = shared.send_request(host, timeline, Request::Fetch(self.fetch.clone()), false);
        self.resend_at =
            host.now.monotonic + shared.scale_interval(shared.settings.probe_delay * (3 + self.send_count.min(7)));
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
    pub started_at: Duration,
    /// The replica count of each spare vat that is still missing.
    pub missing_vats: Vec<Option<u8>>,
}

impl Round {
    pub fn new(host: &Host) -> Self {
        Self { pending: BTreeMap::new(), started_at: host.now.monotonic, missing_vats: Vec::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty() && self.missing_vats.is_empty()
    }

    pub fn send(&mut self, shared: &mut Shared, host: &mut Host, timeline: TimelineId, fetch: Fetch, is_needed: bool) {
        let mut pending =
            PendingFetch { fetch: Arc::new(fetch), is_needed, route: None, resend_at: Duration::ZERO, send_count: 0 };
        // A leader that is suspected may only be overloaded, so it gets nothing new until it has answered.
        let is_healthy = shared.router.get_health(timeline) == Health::Healthy;
        if is_healthy {
            pending.send(shared, host, timeline);
        }
        if is_healthy || is_needed {
            self.pending.insert(timeline, pending);
        }
    }

    /// Returns the request that a reply answers, unless it is a duplicate or belongs to an earlier round.
    pub fn take_pending(&mut self, timeline: TimelineId, round: u32) -> Option<PendingFetch> {
        self.pending.get(&timeline).filter(|pending| pending.fetch.round == round)?;
        self.pending.remove(&timeline)
    }

    /// Probes and resends what is late. Returns a needed timeline that is unavailable, if there is one.
    pub fn poll(&mut self, shared: &mut Shared, host: &mut Host) -> Option<TimelineId> {
        let (now, probe_delay) = (host.now.monotonic, shared.settings.probe_delay);
        let mut unavailable = None;
        if now < self.started_at + probe_delay {
            return None;
        }
        self.pending.retain(|&timeline, pending| {
            let health = shared.probe_timeline(host, timeline);
            if health == Health::Unavailable && pending.is_needed {
                unavailable = Some(timeline);
            }
            if health != Health::Healthy {
                return pending.is_needed;
            }
            let has_moved = pending.route.is_some_and(|route| shared.has_better_route(host, timeline, route));
            if has_moved || now >= pending.resend_at {
                pending.send(shared, host, timeline);
            }
            true
        });
        unavailable
    }
}

/// Returns a fetch of the existing rows of `footprint`.
pub(super) fn fetch_footprint(task: TaskId, round: u32, footprint: &Work, mode: FetchMode) -> Fetch {
    let existing = footprint.rows.iter().filter(|(_, row)| row.base != RowBase::New);
    Fetch { task, round, keys: existing.map(|(key, _)| key.clone()).collect(), scans: Vec::new(), mode }
}
