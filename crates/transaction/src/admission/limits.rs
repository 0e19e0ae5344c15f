//! Limits the transactions that a root has in flight on each loaded [`Resource`].
//!
//! An excess would wait inside its commit, where it holds locks and causes timeouts. Under a limit it waits at its root, where
//! a [`FairQueue`] can refuse it cheaply.
//!
//! A used limit doubles with each round of transactions, until the [`Load`] of its resource is reported. Only that shrinks it, and
//! only then is waiting work refused. So distance, slow disks and failed nodes refuse nothing. See `journal/decisions/admission/permits.md`.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    mem,
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::TimelineId;

use super::{AdmissionRule, FairQueue, FlowId, Load, Overload};
use crate::wire::TaskId;

/// The sum of the initial limits that all roots have for one leader.
const INITIAL_LEADER_SLOT_COUNT: f64 = 450.0;
const MIN_INITIAL_SIZE: f64 = 4.0;
/// The part of the way to the size that its load allows, which a limit goes in one round of transactions.
const GAIN: f64 = 0.5;
/// See [`Limits::find_bottleneck`].
const MAX_OVERDRAFT: f64 = 2.0;
/// One very wide transaction must not take all slots of its node.
const MAX_NODE_SLOT_COUNT: usize = 24;
/// The steps in which the execution, the replication and the answer of a turn within one vat cause load.
const STEPS_PER_TURN: f64 = 3.0;
/// The arrivals at a queue are counted by their slots, over at most this many.
const MAX_ARRIVAL_COUNT: usize = 4096;
/// Fewer arrivals do not show which flows are quiet. The busy ones may have taken their slots before the queue began.
const MIN_ARRIVAL_COUNT: usize = 512;
/// A flow is quiet if it has this many times fewer arrivals than the mean. All such flows together have at most that part.
const QUIET_FLOW_DIVISOR: usize = 8;
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
/// A limit that has grown is kept for the next burst within this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The cost of each slot for which an entry of a limit's queue waits, so that flows take turns.
const SLOT_COST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Resource {
    /// The turns that this node starts in one step. They wait in its queue of turns, before their first execution.
    Turns,
    /// This node's requests to any leaders. A permit has a slot of it for each.
    Node,
    /// The thread, the log and the sequencer of a timeline's leader.
    Commits(TimelineId),
    /// The same thread, for queries.
    Reads(TimelineId),
    /// The reservations in a timeline, which only a call that has a conflict and can join no stream needs.
    Locks(TimelineId),
}

impl Resource {
    /// Bounds what all roots can send before they have a report. A node needs no report of itself.
    fn get_initial_size(self, node_count: usize) -> f64 {
        match self {
            Self::Turns | Self::Node => f64::MAX,
            Self::Commits(_) | Self::Reads(_) => {
                (INITIAL_LEADER_SLOT_COUNT / node_count.max(1) as f64).max(MIN_INITIAL_SIZE)
            }
            Self::Locks(_) => 16.0,
        }
    }

    fn get_min_size(self) -> f64 {
        match self {
            Self::Turns => 16.0,
            Self::Node => 32.0,
            Self::Commits(_) | Self::Reads(_) => 2.0,
            Self::Locks(_) => 4.0,
        }
    }

    /// Returns the slots that a limit gains in each round at any load. They make the limits of all roots converge.
    fn get_increase(self) -> f64 {
        match self {
            Self::Turns | Self::Node => 8.0,
            Self::Commits(_) | Self::Reads(_) => 1.0,
            Self::Locks(_) => 0.5,
        }
    }
}

/// The slots of one transaction, from its first request to another timeline to its answer.
#[derive(Debug, Default)]
pub(crate) struct Permit {
    /// Sorted, and without [`Resource::Node`].
    resources: SmallVec<[Resource; 6]>,
    acquired_at: Duration,
}

impl Permit {
    pub fn is_empty(&self) -> bool {
        self.resources.is_empty()
    }

    pub fn contains(&self, resource: Resource) -> bool {
        self.resources.binary_search(&resource).is_ok()
    }

    pub fn iter_resources(&self) -> impl Iterator<Item = Resource> {
        self.resources.iter().copied()
    }

    fn get_node_slot_count(&self) -> u32 {
        let leader_count = self.resources.partition_point(|resource| !matches!(resource, Resource::Locks(_)));
        leader_count.min(MAX_NODE_SLOT_COUNT) as u32
    }
}

struct QueuedTask {
    task: TaskId,
    flow: FlowId,
    slot_count: u32,
}

struct Limit {
    /// A transaction starts while fewer slots are in use.
    size: f64,
    /// The latest report, and its time.
    load: Load,
    reported_at: Duration,
    /// Set from a load above the target until the reports end. `queue` refuses work only then, or until `refusing_until`.
    loaded_until: Option<Duration>,
    refusing_until: Option<Duration>,
    queued_at: Duration,
    /// Each class is one flow. For [`Resource::Node`], each vat has its own.
    queue: FairQueue<QueuedTask>,
    /// The recent arrivals of each vat's flows, including refused ones, and their sum. None is zero.
    arrival_counts: FxHashMap<FlowId, usize>,
    total_arrival_count: usize,
    /// `total_arrival_count` has reached [`MIN_ARRIVAL_COUNT`].
    has_enough_arrivals: bool,
}

impl Limit {
    fn new(size: f64) -> Box<Self> {
        let (reported_at, queued_at, queue) =
            (Duration::ZERO, Duration::ZERO, FairQueue::new(AdmissionRule::admit_all()));
        let (load, arrival_counts, total_arrival_count) = Default::default();
        Box::new(Self {
            size,
            load,
            reported_at,
            loaded_until: None,
            refusing_until: None,
            queued_at,
            queue,
            arrival_counts,
            total_arrival_count,
            has_enough_arrivals: false,
        })
    }

    fn record_arrival(&mut self, flow: FlowId, slot_count: usize) {
        *self.arrival_counts.entry(flow).or_default() += slot_count;
        self.total_arrival_count += slot_count;
        self.has_enough_arrivals |= self.total_arrival_count >= MIN_ARRIVAL_COUNT;
        if self.total_arrival_count >= MAX_ARRIVAL_COUNT {
            self.arrival_counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
            self.total_arrival_count = self.arrival_counts.values().sum();
        }
    }

    /// Takes an entry that the rule has removed from `queue`, and returns its task unless it is queued again.
    ///
    /// A quiet flow is served first, so its delay is the time for which others keep their slots, and no reason to refuse it.
    fn confirm_refusal(&mut self, entry: QueuedTask) -> Option<TaskId> {
        let arrival_count = self.arrival_counts.get(&entry.flow).copied().unwrap_or(1);
        let is_busy = QUIET_FLOW_DIVISOR * arrival_count * self.arrival_counts.len() >= self.total_arrival_count;
        // Only the limit of the node counts arrivals.
        if self.arrival_counts.is_empty() || (is_busy && self.has_enough_arrivals) {
            return Some(entry.task);
        }
        self.queue.push_required(entry.flow, entry);
        None
    }
}

#[derive(Default)]
pub(crate) struct Limits {
    /// No count is zero.
    slot_counts: FxHashMap<Resource, u32>,
    /// Without an entry, a resource has its initial size.
    limits: BTreeMap<Resource, Box<Limit>>,
    /// The resources whose limits may have a queue.
    awaited: Vec<Resource>,
    node_count: usize,
    /// The turns that have started in the current step.
    turn_count: u32,
    /// The slots that permits have got in the current step.
    granted_count: u32,
    next_sweep_at: Duration,
}

impl Limits {
    fn get_slot_count(&self, resource: Resource) -> u32 {
        if resource == Resource::Turns {
            self.turn_count
        } else {
            self.slot_counts.get(&resource).copied().unwrap_or(0)
        }
    }

    fn get_size(&self, resource: Resource) -> f64 {
        self.limits.get(&resource).map_or_else(|| resource.get_initial_size(self.node_count), |limit| limit.size)
    }

    fn get_limit(&mut self, resource: Resource) -> &mut Limit {
        self.limits.entry(resource).or_insert_with(|| Limit::new(resource.get_initial_size(self.node_count)))
    }

    /// Returns the used part of the limit, or `None` if a new transaction need not wait for `resource`.
    fn get_shortage(&self, resource: Resource) -> Option<f64> {
        let utilization = f64::from(self.get_slot_count(resource)) / self.get_size(resource);
        let has_queue = || self.limits.get(&resource).is_some_and(|limit| limit.queue.len() > 0);
        (utilization >= 1.0 || has_queue()).then_some(utilization)
    }

    pub fn has_room(&self, resource: Resource) -> bool {
        self.get_shortage(resource).is_none()
    }

    /// Returns the fullest of `resources` that has no room.
    ///
    /// A wide transaction may never find room in all at once. So one that `has_waited` may overdraw them.
    pub fn find_bottleneck(&self, resources: impl Iterator<Item = Resource>, has_waited: bool) -> Option<Resource> {
        let shortages = resources.filter_map(|resource| Some((resource, self.get_shortage(resource)?)));
        let shortages = shortages.filter(|&(_, utilization)| !has_waited || utilization >= MAX_OVERDRAFT);
        shortages.max_by(|(_, first), (_, second)| first.total_cmp(second)).map(|(resource, _)| resource)
    }

    /// The first load above the target cuts the limit to what it allows, as does each severe one. `rule` then applies until `lifetime` after
    /// its last report.
    pub fn record_load(
        &mut self,
        now: Duration,
        resource: Resource,
        load: Load,
        rule: AdmissionRule,
        lifetime: Duration,
    ) {
        if load <= Load::TARGET && !self.limits.contains_key(&resource) {
            return;
        }
        let used_count = f64::from(self.get_slot_count(resource));
        let limit = self.get_limit(resource);
        (limit.load, limit.reported_at) = (load, now);
        let is_onset = limit.loaded_until.is_none() && load > Load::TARGET;
        if is_onset {
            limit.queue.end_backlog();
        }
        if is_onset || load > Load::SEVERE {
            limit.size = limit.size.min(used_count * load.get_headroom()).max(resource.get_min_size());
        }
        if is_onset || (limit.loaded_until.is_some() && load >= Load::MIN_REPORTED) {
            limit.loaded_until = Some(now + lifetime);
            limit.queue.set_rule(rule.clone());
        }
        // Queries are so cheap to send that a limit which only grows slowly collects seconds of them.
        if matches!(resource, Resource::Reads(_)) && load >= Load::MIN_REPORTED {
            limit.refusing_until = Some(now + lifetime);
            limit.queue.set_rule(rule);
        }
    }

    /// Takes a slot of [`Resource::Turns`] until the end of the step.
    pub fn record_turn(&mut self) {
        self.turn_count += 1;
    }

    /// Frees the slots of [`Self::record_turn`]. Returns their number, and that of the slots that permits have got.
    pub fn end_step(&mut self) -> (u32, u32) {
        self.resize_limit(Resource::Turns, f64::from(self.turn_count) / STEPS_PER_TURN, Duration::ZERO);
        (mem::take(&mut self.turn_count), mem::take(&mut self.granted_count))
    }

    /// Moves the limit towards the size that its load allows, for `slot_count` slots that are about to be freed.
    fn resize_limit(&mut self, resource: Resource, slot_count: f64, acquired_at: Duration) {
        if !self.limits.contains_key(&resource) {
            return;
        }
        let used_count = f64::from(self.get_slot_count(resource));
        let limit = self.get_limit(resource);
        // A load that was not reported during the transaction is below `Load::MIN_REPORTED`, and the limit doubles.
        let growth = if limit.reported_at > acquired_at {
            GAIN * (limit.load.get_headroom() - 1.0) + resource.get_increase() / limit.size
        } else {
            1.0
        };
        if growth < 0.0 || 2.0 * used_count >= limit.size || limit.queue.len() > 0 {
            limit.size = (limit.size + growth * slot_count).max(resource.get_min_size());
        }
    }

    /// Adds `resources` to `permit`, whether or not they have room.
    pub fn extend_permit(&mut self, now: Duration, permit: &mut Permit, resources: &[Resource]) {
        if permit.resources.is_empty() {
            permit.acquired_at = now;
        }
        let node_slot_count = permit.get_node_slot_count();
        for &resource in resources {
            if let Err(index) = permit.resources.binary_search(&resource) {
                permit.resources.insert(index, resource);
                self.granted_count += 1;
                *self.slot_counts.entry(resource).or_default() += 1;
            }
        }
        if permit.get_node_slot_count() > node_slot_count {
            *self.slot_counts.entry(Resource::Node).or_default() += permit.get_node_slot_count() - node_slot_count;
        }
    }

    /// Frees the slots of `permit`. They resize their limits if its transaction `is_complete`.
    pub fn release_permit(&mut self, permit: &mut Permit, is_complete: bool) {
        let node_slots = (Resource::Node, permit.get_node_slot_count());
        let slots = permit.resources.drain(..).map(|resource| (resource, 1)).chain([node_slots]);
        for (resource, slot_count) in slots.filter(|&(_, slot_count)| slot_count > 0) {
            if is_complete {
                self.resize_limit(resource, slot_count.into(), permit.acquired_at);
            }
            let Entry::Occupied(mut used_count) = self.slot_counts.entry(resource) else {
                unreachable!("the slots of a permit are counted: resource={resource:?}")
            };
            *used_count.get_mut() -= slot_count;
            if *used_count.get() == 0 {
                used_count.remove();
            }
        }
    }

    /// Queues `task` for a result of [`Self::find_bottleneck`], unless it is refused. It needs `leader_count` leaders.
    pub fn queue_task(
        &mut self,
        now: Duration,
        resource: Resource,
        flow: FlowId,
        task: TaskId,
        leader_count: usize,
    ) -> Result<(), Overload> {
        if !self.awaited.contains(&resource) {
            self.awaited.push(resource);
            // An empty queue is not reviewed, so its clock is behind.
            self.get_limit(resource).queue.begin_review(now);
        }
        let limit = self.get_limit(resource);
        limit.queued_at = now;
        let (flow, slot_count) = if resource == Resource::Node {
            let slot_count = leader_count.min(MAX_NODE_SLOT_COUNT);
            limit.record_arrival(flow, slot_count);
            (flow, slot_count as u32)
        } else {
            (FlowId { timeline: TimelineId::DIRECTORY, ..flow }, 1)
        };
        match limit.queue.offer(flow, QueuedTask { task, flow, slot_count }) {
            Ok(()) => Ok(()),
            Err((entry, overload)) => limit.confirm_refusal(entry).map_or(Ok(()), |_| Err(overload)),
        }
    }

    pub fn has_queued_task(&self) -> bool {
        !self.awaited.is_empty()
    }

    fn is_full(&self, resource: Resource) -> bool {
        f64::from(self.get_slot_count(resource)) >= self.get_size(resource)
    }

    /// Returns a resource for which a task waits, and which has room or `has_failed`.
    pub fn find_ready_resource(&self, has_failed: impl Fn(Resource) -> bool) -> Option<Resource> {
        let mut awaited = self.awaited.iter().copied().filter(|resource| self.limits[resource].queue.len() > 0);
        awaited.find(|&resource| !self.is_full(resource) || has_failed(resource))
    }

    /// Takes a result of [`Self::find_ready_resource`]. The caller extends the permit of the task.
    pub fn pop_task(&mut self, resource: Resource) -> TaskId {
        let limit = self.get_limit(resource);
        limit.queue.resume_flows(Duration::ZERO);
        let (flow, entry) = limit.queue.pop(|_, _| true).expect("a ready resource has a task");
        limit.queue.record_service(flow, SLOT_COST * entry.slot_count);
        entry.task
    }

    /// Returns the queued tasks that are refused.
    pub fn review_queues(&mut self, now: Duration, node_count: usize) -> Vec<(TaskId, Resource, Overload)> {
        self.node_count = node_count;
        let mut refused = Vec::new();
        for resource in mem::take(&mut self.awaited) {
            let is_full = self.is_full(resource);
            let limit = self.get_limit(resource);
            for (entry, overload) in limit.queue.begin_review(now) {
                refused.extend(limit.confirm_refusal(entry).map(|task| (task, resource, overload)));
            }
            let queue = &mut limit.queue;
            if is_full {
                queue.pause_flows();
            }
            if queue.len() > 0 {
                self.awaited.push(resource);
            }
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.remove_unused_limits(now);
        }
        refused
    }

    /// A leader can be silent because of its overload, so its limit stays while it is used.
    fn remove_unused_limits(&mut self, now: Duration) {
        self.limits.retain(|resource, limit| {
            let ends = [&mut limit.loaded_until, &mut limit.refusing_until].map(|end| end.take_if(|time| now >= *time));
            if ends != [None; 2] && limit.loaded_until.or(limit.refusing_until).is_none() {
                limit.queue.set_rule(AdmissionRule::admit_all());
            }
            if limit.loaded_until.is_none() && matches!(resource, Resource::Turns | Resource::Node) {
                limit.size = f64::MAX;
                return limit.queue.len() > 0;
            }
            let used_count = f64::from(self.slot_counts.get(resource).copied().unwrap_or(0));
            let initial_size = resource.get_initial_size(self.node_count);
            let is_used = limit.queue.len() > 0
                || 2.0 * used_count >= limit.size.min(initial_size)
                || (limit.size > initial_size && now < limit.queued_at + IDLE_TIMEOUT);
            limit.loaded_until.is_some() || is_used
        });
    }
}
