//! Tells which vats can do without a leader, and holds the requests to such a vat during its election.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{LeaderStatus, StoredWork, TimelineId, TimelineSet, client::ResponseBody};

use crate::{
    ClientRequest, Host, Requester, Transactions,
    store_reads::{ReadWaiter, RowLoads},
};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A request that has waited this long gets the answer for a vat that has lost its leader.
const MAX_WAIT_TIME: Duration = Duration::from_millis(250);
const MAX_HELD_VAT_COUNT: usize = 4096;
const MAX_REQUESTS_PER_VAT: usize = 16;

struct HeldRequest {
    requester: Requester,
    request: ClientRequest,
    arrived_at: Duration,
}

impl HeldRequest {
    fn end_wait(mut self, now: Duration) -> (Requester, ClientRequest) {
        self.request.reduce_timeout(now.saturating_sub(self.arrived_at));
        (self.requester, self.request)
    }
}

#[derive(Default)]
pub(crate) struct HeldRequests {
    /// Each with the end of its wait.
    vats: BTreeMap<TimelineId, (Duration, Vec<HeldRequest>)>,
    next_poll_at: Duration,
}

impl HeldRequests {
    pub fn get_deadline(&self) -> Duration {
        if self.vats.is_empty() { Duration::MAX } else { self.next_poll_at }
    }

    pub fn take_requests(&mut self, now: Duration, vat: TimelineId) -> Vec<(Requester, ClientRequest)> {
        self.vats.remove(&vat).unwrap_or_default().1.into_iter().map(|held| held.end_wait(now)).collect()
    }
}

impl Transactions {
    /// Returns the vats that [`Self::select_idle_vats`] has left out because it lacked their rows, which it now has. Each has the time of that call.
    pub fn get_loaded_vats(&self) -> &[(TimelineId, Duration)] {
        &self.inputs.loaded_vats
    }

    /// Returns those of the led `vats` in which this layer has no work in memory, each with the work in its rows, if any.
    pub fn select_idle_vats(
        &mut self,
        host: &mut Host,
        mut vats: TimelineSet,
    ) -> Vec<(TimelineId, Option<StoredWork>)> {
        let loaded_vats = std::mem::take(&mut self.inputs.loaded_vats);
        self.executor.iter_waiting_roots().for_each(|root| _ = vats.remove(root));
        let find_work = |vat| {
            let has_role = self.sequencers.has_timeline(vat)
                || self.mirrors.has_work(vat)
                || self.live_queries.has_work(&self.services, vat);
            let leader = self.leaders.get_mut(&vat).filter(|_| !has_role)?;
            if host.timelines.is_store_cold() && loaded_vats.iter().all(|&(loaded, _)| loaded != vat) {
                let mut loads = RowLoads::default();
                leader.probe_idleness(host, &mut loads);
                if loads.has_missed() {
                    self.services.read_waiters.start_loads(
                        host.timelines,
                        &mut loads,
                        ReadWaiter::UnusedVat(vat, host.now.monotonic),
                    );
                    return None;
                }
            }
            let mut work = leader.find_stored_work(&self.services, host)?;
            let expiry_time = self.expiry.as_mut()?.expire_before_idleness(leader, &mut self.services, host);
            work.due_time = work.due_time.into_iter().chain(expiry_time).min();
            Some((vat, (work != StoredWork::default()).then_some(work)))
        };
        vats.iter().filter_map(find_work).collect()
    }

    pub(crate) fn handle_or_hold_request(&mut self, host: &mut Host, (requester, request): (Requester, ClientRequest)) {
        // A client that searches for the leader then repeats its requests here, and reports no outage by itself.
        if let ClientRequest::Acknowledge { timeline, numbers, .. } = &request
            && numbers.is_empty()
            && self.services.router.check_slow_election(host, *timeline)
        {
            return self.services.respond(requester, ResponseBody::Done);
        }
        let held = &mut self.held_requests.vats;
        if let Some(vat) = request.get_target_vat().filter(|vat| !self.leaders.contains_key(vat))
            && !self.services.settings.memory.is_exhausted()
        {
            if held.len() < MAX_HELD_VAT_COUNT && host.timelines.is_idle(vat) {
                host.timelines.activate_timeline(vat);
                held.entry(vat).or_insert((host.now.monotonic + MAX_WAIT_TIME, Vec::new()));
            }
            if let Some((_, requests)) =
                held.get_mut(&vat).filter(|(_, requests)| requests.len() < MAX_REQUESTS_PER_VAT)
            {
                return requests.push(HeldRequest { requester, request, arrived_at: host.now.monotonic });
            }
        }
        self.handle_request(host, requester, request);
    }

    /// Ends the waits for the elections that this node has not won in time.
    pub(crate) fn poll_held_requests(&mut self, host: &mut Host) {
        let (now, own_node) = (host.now.monotonic, self.services.node);
        if now < self.held_requests.get_deadline() {
            return;
        }
        self.held_requests.next_poll_at = now + POLL_INTERVAL;
        let ended = self.held_requests.vats.extract_if(.., |&vat, (deadline, _)| {
            now >= *deadline
                || ![LeaderStatus::Electing, LeaderStatus::Known(own_node)]
                    .contains(&host.timelines.get_leader_status(vat))
        });
        for held in Vec::from_iter(ended.flat_map(|(_, (_, requests))| requests)) {
            let (requester, request) = held.end_wait(now);
            self.handle_request(host, requester, request);
        }
    }
}
