//! A queue that shares execution time between vats, and applies the [`AdmissionRule`] to each vat's own delay.
//!
//! Each flow has a virtual time, the cost of its turns so far, and the flow whose next turn would end at the lowest runs
//! next. A flow that was idle starts just before the present. One that has not run since the queue was last
//! empty goes first.
//!
//! In that order the most popular vat alone pays for a brief shortage, and waits many times as long as the shortage lasts.
//! So until a backlog refuses something, half of the service goes to the oldest entries of flows whose turns are cheap.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    mem,
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatline_model::{OverloadScope, TimelineId};

use super::{AdmissionRule, Overload};

/// The interval at which waiting entries are checked again, with what has been measured since their arrival.
pub(crate) const REVIEW_INTERVAL: Duration = Duration::from_millis(5);
/// A review visits every flow, so many flows have a longer interval. Reviews then take a few percent of the time at most.
const REVIEW_INTERVAL_PER_FLOW: Duration = Duration::from_micros(2);
/// A longer time between two reviews is a stall of the process, which says nothing about the load.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(50);
/// The service rate is trusted after this cost, in seconds. One slow turn must not refuse a burst of quick ones.
const MIN_OBSERVED_COST: f64 = 0.01;
/// The weight of the latest sample in [`FairQueue::initial_cost`].
const INITIAL_COST_WEIGHT: f64 = 1.0 / 16.0;
/// The unused share that an idle flow keeps. With it, a vat below its share does not wait for a round of all others.
const MAX_CREDIT: Duration = Duration::from_millis(5);
/// A flow with a higher mean cost, in seconds, never runs by age, because each of its turns would delay the others notably.
const MAX_CHEAP_COST: f64 = 250e-6;
/// The mean cost of a flow is taken over at most this many turns.
const MAX_SAMPLE_COUNT: u32 = 1024;
/// The first turns of a flow meet cold caches, so this many count as [`FairQueue::cheap_cost`] if they are cheap. Otherwise
/// the second turn of a quiet vat would wait for a dozen rounds of all busy ones.
const COLD_TURN_COUNT: u32 = 16;
/// From this mean cost in seconds, which is that of about 50 refusals, a flow's refusals take little of the node.
const MIN_SLOW_COST: f64 = 250e-6;
/// From this part of the service on, limiting one flow relieves the others.
const MIN_HEAVY_SHARE: f64 = 1.0 / 8.0;

/// Each class has a share of its own, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum WorkClass {
    Call,
    Query,
    /// The executions of live queries.
    Subscription,
    /// The handlers of messages and timers. They have no client, so they wait instead of being refused.
    Message,
    /// Outcome requests, upgrades and the tasks of scans. Their owners bound them, so they need no permit.
    Internal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FlowId {
    pub timeline: TimelineId,
    pub class: WorkClass,
}

#[derive(Default)]
struct MeanCost {
    seconds: f64,
    sample_count: u32,
}

impl MeanCost {
    fn add_sample(&mut self, cost: Duration) {
        self.sample_count = MAX_SAMPLE_COUNT.min(self.sample_count + 1);
        self.seconds += (cost.as_secs_f64() - self.seconds) / f64::from(self.sample_count);
    }
}

struct Entry<T> {
    item: T,
    /// The age of the backlog at its arrival.
    queued_at: Duration,
    /// Counts the entries of all flows.
    number: u64,
}

struct Flow<T> {
    /// Work that cannot be refused. It runs first.
    required: VecDeque<T>,
    refusable: VecDeque<Entry<T>>,
    /// The first entries of `refusable` that have waited for too long to be refused quickly. Only a long pause refuses them.
    accepted_count: usize,
    virtual_time: Duration,
    /// In seconds.
    mean_cost: f64,
    sample_count: u32,
    paused_time: Duration,
    /// The number of entries that left during `paused_time`.
    departure_count: u32,
    /// It is in one of `fresh`, `served` and `paused`.
    is_scheduled: bool,
}

impl<T> Flow<T> {
    fn new(virtual_time: Duration, mean_cost: f64) -> Self {
        Self {
            required: VecDeque::new(),
            refusable: VecDeque::new(),
            accepted_count: 0,
            virtual_time,
            mean_cost,
            sample_count: 0,
            paused_time: Duration::ZERO,
            departure_count: 0,
            is_scheduled: false,
        }
    }

    fn len(&self) -> usize {
        self.required.len() + self.refusable.len()
    }

    fn get_finish_time(&self) -> Duration {
        self.virtual_time + Duration::from_nanos((self.mean_cost * 1e9) as u64)
    }

    fn remove_refusable(&mut self, index: usize) -> Option<T> {
        self.accepted_count -= usize::from(index < self.accepted_count);
        self.refusable.remove(index).map(|entry| entry.item)
    }

    fn get_front(&self) -> Option<&T> {
        self.required.front().or(self.refusable.front().map(|entry| &entry.item))
    }
}

pub(crate) struct FairQueue<T> {
    rule: AdmissionRule,
    /// An empty flow stays until the backlog ends, so that it keeps its debt and its mean cost.
    flows: FxHashMap<FlowId, Flow<T>>,
    fresh: VecDeque<FlowId>,
    /// By finish time. A key that a charge has outdated is corrected when it reaches the top.
    served: BinaryHeap<Reverse<(Duration, FlowId)>>,
    /// The flows whose first entry could not start in this review.
    paused: Vec<FlowId>,
    /// The flow of each of the latest refusable entries, up to number `arrival_count`. Some have left the queue.
    arrivals: VecDeque<FlowId>,
    arrival_count: u64,
    /// The cost of the entries that ran by age, minus that of the others, in seconds. It is never negative.
    age_debt: f64,
    /// Whether the last entry was chosen by age.
    is_serving_by_age: bool,
    virtual_time: Duration,
    /// The virtual time of the flow that was last chosen by it. Many cheap flows stay below `virtual_time` for seconds.
    served_virtual_time: Duration,
    length: usize,
    /// The sum of each flow's length times its mean cost.
    queued_cost: f64,
    observed_cost: f64,
    /// The assumed cost of an entry whose flow has run nothing yet: the mean of the first turns of recent flows.
    initial_cost: f64,
    /// The mean cost of the recent cheap turns of all flows.
    cheap_cost: MeanCost,
    /// The time since the queue was last empty, without stalls.
    backlog_age: Duration,
    reviewed_at: Duration,
    /// The backlog's age at its first refusal, which shows that it is no mere burst. Later entries have no allowance.
    first_refusal_at: Duration,
    /// The monotonic time of the last review.
    passed_at: Duration,
}

impl<T> FairQueue<T> {
    pub fn new(rule: AdmissionRule) -> Self {
        Self {
            rule,
            flows: FxHashMap::default(),
            fresh: VecDeque::new(),
            served: BinaryHeap::new(),
            paused: Vec::new(),
            arrivals: VecDeque::new(),
            arrival_count: 0,
            age_debt: 0.0,
            is_serving_by_age: false,
            virtual_time: MAX_CREDIT,
            served_virtual_time: Duration::ZERO,
            length: 0,
            queued_cost: 0.0,
            observed_cost: 0.0,
            initial_cost: 0.0,
            cheap_cost: MeanCost::default(),
            backlog_age: Duration::ZERO,
            reviewed_at: Duration::ZERO,
            first_refusal_at: Duration::MAX,
            passed_at: Duration::ZERO,
        }
    }

    /// The queued entries become subject to `rule` too.
    pub fn set_rule(&mut self, rule: AdmissionRule) {
        self.rule = rule;
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns false if [`Self::pop`] can return nothing before the next review.
    pub fn has_ready_entry(&self) -> bool {
        self.length > 0 && !(self.fresh.is_empty() && self.served.is_empty())
    }

    /// Iterates over the first entries of about the next `flow_count` flows to run.
    pub fn iter_next(&self, flow_count: usize) -> impl Iterator<Item = &T> {
        self.iter_ready_flows().take(flow_count).filter_map(|id| self.flows[&id].get_front())
    }

    fn iter_ready_flows(&self) -> impl Iterator<Item = FlowId> {
        self.fresh.iter().copied().chain(self.served.iter().map(|Reverse((_, id))| *id))
    }

    /// Returns the cost by which a flow has exceeded its share.
    pub fn get_debt(&self, id: FlowId) -> Duration {
        self.flows.get(&id).map_or(Duration::ZERO, |flow| flow.virtual_time.saturating_sub(self.virtual_time))
    }

    /// Returns what clients must limit after a refusal in this flow, so that refusals do not take the node's time.
    pub fn get_overload_scope(&self, id: FlowId, overload: Overload) -> OverloadScope {
        let queue_mean_cost = self.queued_cost / self.length.max(1) as f64;
        let Some(flow) = self.flows.get(&id).filter(|flow| flow.mean_cost.max(queue_mean_cost) < MIN_SLOW_COST) else {
            return OverloadScope::Method;
        };
        let own_delay = self.rule.estimate_delay(flow.mean_cost * (flow.len() + 1) as f64);
        if own_delay >= overload.limit.mul_f64(MIN_HEAVY_SHARE) { OverloadScope::Vat } else { OverloadScope::Node }
    }

    /// Queues `item`, or returns it if the rule refuses it.
    pub fn offer(&mut self, id: FlowId, item: T) -> Result<(), (T, Overload)> {
        if id.class == WorkClass::Message {
            self.push_required(id, item);
            return Ok(());
        }
        let queued_at = self.backlog_age;
        if let Some(flow) = self.flows.get(&id).filter(|flow| flow.len() > 0)
            && let Err(overload) = self.check_delay(self.estimate_delay(flow, flow.len()), self.length, queued_at)
        {
            self.first_refusal_at = self.first_refusal_at.min(queued_at);
            return Err((item, overload));
        }
        self.arrival_count += 1;
        let number = self.arrival_count;
        self.grow_flow(id).refusable.push_back(Entry { item, queued_at, number });
        if self.first_refusal_at == Duration::MAX {
            self.arrivals.push_back(id)
        } else {
            self.arrivals.clear()
        }
        Ok(())
    }

    /// Queues `item` ahead of the refusable entries of its flow.
    pub fn push_required(&mut self, id: FlowId, item: T) {
        self.grow_flow(id).required.push_back(item);
    }

    /// Removes the entries of [`WorkClass::Message`] for which `is_selected` holds.
    pub fn remove_messages(&mut self, mut is_selected: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut ids = Vec::from_iter(self.flows.keys().copied().filter(|id| id.class == WorkClass::Message));
        ids.sort_unstable();
        let mut removed = Vec::new();
        for id in ids {
            let flow = self.flows.get_mut(&id).expect("the id is a key");
            let (selected, kept): (VecDeque<_>, _) = flow.required.drain(..).partition(&mut is_selected);
            flow.required = kept;
            self.length -= selected.len();
            self.queued_cost -= flow.mean_cost * selected.len() as f64;
            removed.extend(selected);
        }
        removed
    }

    /// Advances the clock, lets paused flows try again, and returns the entries that the rule now refuses.
    pub fn begin_review(&mut self, now: Duration) -> Vec<(T, Overload)> {
        let previous_time = mem::replace(&mut self.passed_at, now);
        if self.length == 0 {
            return Vec::new();
        }
        let step = now.saturating_sub(previous_time).min(MAX_CLOCK_STEP);
        self.backlog_age += step;
        if self.has_ready_entry() {
            self.rule.record_service(step, 0.0);
        }
        self.resume_flows(step);
        let interval = REVIEW_INTERVAL.max(REVIEW_INTERVAL_PER_FLOW * (self.fresh.len() + self.served.len()) as u32);
        if self.backlog_age < self.reviewed_at + interval { Vec::new() } else { self.review_entries() }
    }

    /// Records that no entry can start.
    pub fn pause_flows(&mut self) {
        self.pop(|_, _| false);
    }

    /// Lets the flows try again that have been paused for `paused_time`.
    pub fn resume_flows(&mut self, paused_time: Duration) {
        for id in self.paused.drain(..) {
            let flow = self.flows.get_mut(&id).expect("a paused flow exists");
            flow.paused_time += paused_time;
            flow.virtual_time = flow.virtual_time.max(self.virtual_time);
            self.served.push(Reverse((flow.virtual_time, id)));
        }
    }

    /// Removes the next entry for which `can_start` holds. The caller reports its cost to [`Self::record_service`].
    pub fn pop(&mut self, mut can_start: impl FnMut(FlowId, &T) -> bool) -> Option<(FlowId, T)> {
        if self.age_debt == 0.0
            && let Some(id) = self.find_oldest_flow(&mut can_start)
        {
            self.is_serving_by_age = true;
            return self.remove_front(id);
        }
        self.is_serving_by_age = false;
        while self.length > 0 {
            let fresh = self.fresh.pop_front().map(|id| (Duration::MAX, id));
            let (time, id) = fresh.or_else(|| self.served.pop().map(|Reverse(key)| key))?;
            let flow = self.flows.get_mut(&id).expect("a scheduled flow exists");
            if flow.get_finish_time() > time {
                self.served.push(Reverse((flow.get_finish_time(), id)));
                continue;
            }
            match flow.get_front() {
                None => flow.is_scheduled = false,
                Some(item) if !can_start(id, item) => self.paused.push(id),
                Some(_) => {
                    self.virtual_time = self.virtual_time.max(flow.virtual_time);
                    self.served_virtual_time = flow.virtual_time;
                    flow.is_scheduled = flow.len() > 1;
                    if flow.is_scheduled {
                        self.served.push(Reverse((flow.virtual_time, id)));
                    }
                    return self.remove_front(id);
                }
            }
        }
        None
    }

    /// Returns the cheap flow whose first entry is the oldest that can start.
    fn find_oldest_flow(&mut self, mut can_start: impl FnMut(FlowId, &T) -> bool) -> Option<FlowId> {
        while let Some(id) = self.arrivals.pop_front() {
            let (flow, number) = (&self.flows[&id], self.arrival_count - self.arrivals.len() as u64);
            if flow.refusable.front().is_some_and(|entry| entry.number <= number)
                && flow.mean_cost < MAX_CHEAP_COST
                && flow.get_front().is_some_and(|item| can_start(id, item))
            {
                return Some(id);
            }
        }
        None
    }

    fn remove_front(&mut self, id: FlowId) -> Option<(FlowId, T)> {
        let flow = self.flows.get_mut(&id)?;
        let item = flow.required.pop_front().or_else(|| flow.remove_refusable(0))?;
        flow.departure_count += 1;
        if flow.departure_count >= MAX_SAMPLE_COUNT {
            (flow.paused_time, flow.departure_count) = (flow.paused_time / 2, flow.departure_count / 2);
        }
        self.length -= 1;
        self.queued_cost -= flow.mean_cost;
        Some((id, item))
    }

    /// Records the cost of an entry that [`Self::pop`] returned.
    pub fn record_service(&mut self, id: FlowId, cost: Duration) {
        self.rule.record_service(Duration::ZERO, cost.as_secs_f64());
        self.observed_cost += cost.as_secs_f64();
        let sign = if self.is_serving_by_age { 1.0 } else { -1.0 };
        self.age_debt = (self.age_debt + sign * cost.as_secs_f64()).max(0.0);
        self.charge_flow(id, cost);
    }

    /// Counts `cost` against the share of a flow, for work that did not wait in this queue.
    pub fn charge_flow(&mut self, id: FlowId, mut cost: Duration) {
        let flow = self.flows.entry(id).or_insert_with(|| Flow::new(self.virtual_time - MAX_CREDIT, self.initial_cost));
        if cost.as_secs_f64() < MAX_CHEAP_COST {
            self.cheap_cost.add_sample(cost);
            if flow.sample_count < COLD_TURN_COUNT {
                cost = Duration::from_secs_f64(self.cheap_cost.seconds);
            }
        }
        let is_first = flow.sample_count == 0;
        flow.virtual_time += cost;
        flow.sample_count = MAX_SAMPLE_COUNT.min(flow.sample_count + 1);
        let change = (cost.as_secs_f64() - flow.mean_cost) / f64::from(flow.sample_count);
        flow.mean_cost += change;
        self.queued_cost += change * flow.len() as f64;
        if is_first {
            self.initial_cost += (cost.as_secs_f64() - self.initial_cost) * INITIAL_COST_WEIGHT;
        }
    }

    /// Like [`Self::charge_flow`], for a turn that has run without a backlog. A cheap one leaves no debt, and needs no flow.
    pub fn charge_direct_turn(&mut self, id: FlowId, cost: Duration) {
        if cost.as_secs_f64() < MAX_CHEAP_COST {
            self.cheap_cost.add_sample(cost);
            self.initial_cost += (self.cheap_cost.seconds - self.initial_cost) * INITIAL_COST_WEIGHT;
        } else {
            self.charge_flow(id, cost);
        }
    }

    /// Ends the backlog if the queue is empty. Call it when the owner has no other work, since it forgives all debts.
    pub fn end_backlog(&mut self) {
        if self.length > 0 || self.flows.is_empty() {
            return;
        }
        self.flows.clear();
        self.fresh.clear();
        self.served.clear();
        self.paused.clear();
        self.arrivals.clear();
        self.rule.reset_rate();
        (self.queued_cost, self.observed_cost) = (0.0, 0.0);
        (self.backlog_age, self.reviewed_at, self.first_refusal_at) = (Duration::ZERO, Duration::ZERO, Duration::MAX);
    }

    /// Accounts for an entry that the caller adds to the returned flow.
    fn grow_flow(&mut self, id: FlowId) -> &mut Flow<T> {
        self.length += 1;
        let (virtual_time, initial_cost) = (self.virtual_time - MAX_CREDIT, self.initial_cost);
        let flow = self.flows.entry(id).or_insert_with(|| Flow::new(virtual_time, initial_cost));
        self.queued_cost += flow.mean_cost;
        if !mem::replace(&mut flow.is_scheduled, true) {
            flow.virtual_time = flow.virtual_time.max(virtual_time);
            (flow.paused_time, flow.departure_count) = (Duration::ZERO, 0);
            if flow.sample_count == 0 {
                self.fresh.push_back(id);
            } else {
                self.served.push(Reverse((flow.get_finish_time(), id)));
            }
        }
        flow
    }

    fn check_delay(&self, delay: Duration, length: usize, queued_at: Duration) -> Result<(), Overload> {
        self.rule.check_delay(delay, length, if queued_at > self.first_refusal_at { Duration::MAX } else { queued_at })
    }

    /// Returns the time until the entry at `position` of `flow` starts.
    fn estimate_delay(&self, flow: &Flow<T>, position: usize) -> Duration {
        let pause_delay = (flow.paused_time / (flow.departure_count + 1)).saturating_mul(position as u32);
        if self.observed_cost < MIN_OBSERVED_COST {
            return pause_delay;
        }
        let debt = flow.virtual_time.saturating_sub(self.virtual_time).as_secs_f64();
        let credit = self.served_virtual_time.saturating_sub(flow.virtual_time).as_secs_f64();
        // Beyond the credit, every other flow gets as much service as this one in the meantime, unless it has less to run.
        let own_cost = (debt - credit + flow.mean_cost * position as f64).max(0.0);
        let shared_cost = own_cost * (self.fresh.len() + self.served.len()) as f64;
        pause_delay.max(self.rule.estimate_delay(shared_cost.min(self.queued_cost)))
    }

    fn review_entries(&mut self) -> Vec<(T, Overload)> {
        self.reviewed_at = self.backlog_age;
        let mut refused = Vec::new();
        for id in self.iter_ready_flows().collect::<Vec<_>>() {
            while let Some((index, overload)) = self.find_late_entry(id) {
                self.first_refusal_at = self.first_refusal_at.min(self.backlog_age);
                let flow = self.flows.get_mut(&id).expect("a scheduled flow exists");
                refused.extend(flow.remove_refusable(index).map(|item| (item, overload)));
                self.length -= 1;
                self.queued_cost -= flow.mean_cost;
            }
        }
        refused
    }

    /// Accepts the entries of a flow whose decision is due, and returns the index of one that the rule refuses.
    fn find_late_entry(&mut self, id: FlowId) -> Option<(usize, Overload)> {
        let (decision_time, longest_limit) = (self.rule.get_limit(Duration::MAX), self.rule.get_limit(Duration::ZERO));
        let flow = &self.flows[&id];
        let last_index = flow.refusable.len().checked_sub(1)?;
        let get_waiting_time = |index: usize| self.backlog_age - flow.refusable[index].queued_at;
        let check_entry = |index: usize| {
            let delay = if index < flow.accepted_count {
                get_waiting_time(index).min(flow.paused_time).saturating_sub(longest_limit)
            } else {
                get_waiting_time(index) + self.estimate_delay(flow, flow.required.len() + index)
            };
            Some((index, self.check_delay(delay, self.length - 1, flow.refusable[index].queued_at).err()?))
        };
        let due_end = (flow.accepted_count..=last_index).find(|&index| get_waiting_time(index) <= decision_time);
        let due_indexes = flow.accepted_count..due_end.unwrap_or(last_index + 1);
        let late_entry = due_indexes.clone().chain([last_index, 0]).find_map(check_entry);
        let accepted_count = late_entry.map_or(due_indexes.end, |(index, _)| index.min(due_indexes.end));
        if accepted_count > due_indexes.start {
            self.flows.get_mut(&id).expect("a scheduled flow exists").accepted_count = accepted_count;
        }
        late_entry
    }
}
