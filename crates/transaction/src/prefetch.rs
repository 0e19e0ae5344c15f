//! Handles inputs in groups, and requests the memory of a whole group before it uses any of it.
//!
//! Nearly every input is for another of thousands of timelines, whose state is outside the CPU cache. Misses that
//! overlap cost a tenth of misses that follow each other. Nothing here influences a result.

use std::{mem, vec};

use smallvec::SmallVec;
use vatline_model::{
    Key, RowAddress, TimelineId, TransactionId,
    prefetch::{PREFETCH_GROUP_SIZE, prefetch_value},
};

use crate::{
    ClientRequest, Host, Requester, Transactions,
    claim::Claim,
    context::Context,
    leader::Leader,
    outcomes::OutcomeId,
    store_reads::LeaderStep,
    wire::{Body, Routed},
};

/// Requests that would wait for more runs enter the fair queue, which costs a tenth of an ordinary call.
const MAX_DEFERRED_RUN_COUNT: usize = 5;

pub(crate) type RowList = SmallVec<[RowAddress; 4 * PREFETCH_GROUP_SIZE]>;

/// The inputs that wait for [`Transactions::run`].
#[derive(Default)]
pub(crate) struct Inputs {
    pub messages: Vec<Body>,
    /// Empty between runs. It keeps its capacity.
    own_messages: Vec<Body>,
    pub requests: Vec<(Requester, ClientRequest)>,
    pub loaded_steps: Vec<LeaderStep>,
    pub loaded_vats: Vec<(TimelineId, std::time::Duration)>,
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.requests.is_empty() && self.loaded_steps.is_empty()
    }
}

impl Transactions {
    /// If it `may_defer`, a few requests that exceed the steps of this run wait for the next one, in their order of arrival.
    pub(crate) fn handle_inputs(&mut self, host: &mut Host, may_defer: bool) {
        mem::take(&mut self.inputs.loaded_steps).into_iter().for_each(|step| self.run_loaded_step(host, step));
        let (mut messages, mut requests) = (mem::take(&mut self.inputs.messages), mem::take(&mut self.inputs.requests));
        self.drain_in_groups(host, messages.drain(..), Self::prefetch_messages, Self::dispatch);
        if !requests.is_empty() {
            self.dispatch_waiting_loopback(host);
        }
        let step_count = self.executor.count_direct_steps();
        let is_deferring =
            may_defer && step_count >= PREFETCH_GROUP_SIZE && requests.len() <= MAX_DEFERRED_RUN_COUNT * step_count;
        let handled_count = if is_deferring { step_count.min(requests.len()) } else { requests.len() };
        self.drain_in_groups(host, requests.drain(..handled_count), Self::prefetch_requests, |this, host, request| {
            this.handle_or_hold_request(host, request);
            // A call that has run at once takes the locks of this node before the next one looks at them.
            this.dispatch_loopback(host);
        });
        (self.inputs.messages, self.inputs.requests) = (messages, requests);
    }

    pub(crate) fn handle_request(&mut self, host: &mut Host, requester: Requester, request: ClientRequest) {
        let Transactions { services, leaders, executor, live_queries, .. } = self;
        let context = &mut Context { host, services, leaders };
        match request {
            ClientRequest::Watch(request) => live_queries.handle_request(context, requester, request),
            request => executor.handle_request(context, requester, request),
        }
    }

    /// Like `dispatch_loopback`, for messages that commits and other inputs have caused, and whose memory is not in use.
    pub(crate) fn dispatch_waiting_loopback(&mut self, host: &mut Host) {
        while !self.services.router.loopback.is_empty() {
            let mut messages = mem::take(&mut self.inputs.own_messages);
            messages.extend(self.services.router.loopback.drain(..));
            self.drain_in_groups(host, messages.drain(..), Self::prefetch_messages, Self::dispatch_own_message);
            self.inputs.own_messages = messages;
        }
    }

    fn drain_in_groups<T>(
        &mut self,
        host: &mut Host,
        mut remaining: vec::Drain<T>,
        prefetch_group: impl Fn(&Self, &Host, &[T]),
        handle_item: impl Fn(&mut Self, &mut Host, T),
    ) {
        while remaining.len() > 0 {
            prefetch_group(self, host, &remaining.as_slice()[..remaining.len().min(PREFETCH_GROUP_SIZE)]);
            remaining.by_ref().take(PREFETCH_GROUP_SIZE).for_each(|item| handle_item(self, host, item));
        }
    }

    /// Starts to load the rows that the next transactions read first.
    pub(crate) fn prefetch_transactions(&self, host: &Host) {
        let transactions = || self.executor.iter_admitted();
        let leaders = self.prefetch_leaders(transactions().map(|(target, _)| target.timeline));
        let mut rows = RowList::new();
        for (target, claim) in transactions() {
            let timeline = target.timeline;
            rows.push(RowAddress { timeline, key: Key::from_object(target.object) });
            if let Some(Claim::Outcome { id, .. }) = claim {
                rows.push(RowAddress { timeline, key: id.get_outcome_key() });
            }
        }
        leaders.into_iter().for_each(Leader::prefetch_queues);
        host.timelines.prefetch_rows(&rows);
    }

    /// Starts to load what the next events of `timelines` use, which are nearly all commits.
    pub fn prefetch_commits(&self, timelines: impl Iterator<Item = TimelineId>) {
        let leaders: SmallVec<[_; PREFETCH_GROUP_SIZE]> =
            timelines.filter_map(|timeline| self.leaders.get(&timeline)).collect();
        leaders.iter().for_each(|leader| leader.prefetch_commit_fields());
        leaders.iter().for_each(|leader| leader.prefetch_first_gated());
    }

    fn prefetch_requests(&self, host: &Host, requests: &[(Requester, ClientRequest)]) {
        let timelines = requests.iter().filter_map(|(_, request)| match request {
            ClientRequest::Call { target, .. } => Some(target.timeline),
            ClientRequest::Acknowledge { timeline, .. } => Some(*timeline),
            _ => None,
        });
        let leaders = self.prefetch_leaders(timelines.clone());
        if self.executor.count_direct_steps() > 0 {
            let mut rows = RowList::new();
            for (_, request) in requests {
                let ClientRequest::Call { id, target, .. } = request else { continue };
                rows.push(RowAddress { timeline: target.timeline, key: Key::from_object(target.object) });
                if let TransactionId::Numbered { session, number } = *id {
                    let key = OutcomeId::Numbered { session, number }.get_outcome_key();
                    rows.push(RowAddress { timeline: target.timeline, key });
                }
            }
            host.timelines.prefetch_rows(&rows);
            leaders.into_iter().for_each(Leader::prefetch_queues);
        } else if !leaders.is_empty() {
            host.timelines.prefetch_timelines(&timelines.collect::<SmallVec<[_; PREFETCH_GROUP_SIZE]>>());
        }
    }

    fn prefetch_messages(&self, host: &Host, messages: &[Body]) {
        let requests = || {
            messages.iter().filter_map(|message| match message {
                Body::Request(Routed { timeline, request, .. }) => Some((*timeline, request)),
                _ => None,
            })
        };
        for leader in self.prefetch_leaders(requests().map(|(timeline, _)| timeline)) {
            leader.prefetch_queues();
            leader.prefetch_attempts();
        }
        let mut rows = RowList::new();
        for (timeline, request) in requests() {
            if let Some(leader) = self.leaders.get(&timeline) {
                leader.list_used_rows(request, &mut rows);
            }
        }
        host.timelines.prefetch_rows(&rows);
    }

    fn prefetch_leaders(
        &self,
        timelines: impl Iterator<Item = TimelineId>,
    ) -> SmallVec<[&Leader; PREFETCH_GROUP_SIZE]> {
        let leaders = timelines.filter_map(|timeline| self.leaders.get(&timeline));
        leaders.map(|leader| &**leader).inspect(|leader| prefetch_value(*leader)).collect()
    }
}
