//! A transaction needs a [`Permit`] for each leader to which it sends. A call that can join no stream also needs
//! one for each timeline in which it reserves, because a row serves only one such call in the time of a commit.
//!
//! # Invariants
//! - A transaction that waits for a limit holds no slot and no lock, so refusing it wastes nothing that others need.
//! - A retry keeps its permit, and no reservation of a call outlives it.

use std::time::Duration;

use smallvec::SmallVec;
use vatline_model::{Lane, TimelineId};

use super::{Executor, Phase, Transaction, round::Round};
use crate::{
    admission::{AdmissionRule, BURST_ALLOWANCE, ByteShare, Load, Overload, Permit, Resource, WorkClass},
    cells::{Footprints, Needs, Workspace},
    context::Context,
    router::Health,
    wire::TaskId,
};

/// A node knows its own load at any time, so its limit ends soon after that.
const NODE_LIMIT_LIFETIME: Duration = Duration::from_millis(100);
/// This many transactions may wait for any time, because a root with one slot starts only a few in a second.
const MIN_QUEUE_LENGTH: usize = 4;
/// `max_contention_delay`, divided by the target delay of a lock queue.
const LOCK_DELAY_DIVISOR: u32 = 6;
/// Where a commit takes longer, `max_contention_delay` grows in proportion.
const MAX_ORDINARY_COMMIT_TIME: Duration = Duration::from_millis(80);

type Resources = SmallVec<[Resource; 8]>;

/// What a transaction has been admitted to.
#[derive(Debug, Default)]
pub(super) struct Admission {
    permit: Permit,
    /// See [`crate::admission::Limits::find_bottleneck`].
    has_waited: bool,
    /// Its part of [`Executor::large_commits`].
    pub commit_bytes: Option<ByteShare>,
    /// It has started on [`Executor::log_reserve`].
    pub is_on_log_reserve: bool,
    pub has_conflicted: bool,
}

/// What a transaction in [`Phase::AwaitingPermit`] does when it has room.
#[derive(Debug)]
pub(super) struct PermitRequest {
    resources: Resources,
    /// It reserves these. Without them, it executes again.
    lock_footprints: Option<Footprints>,
}

/// A lock is held for a commit, which takes about six round trips and three syncs. A few such waits are no backlog.
fn get_max_contention_delay(context: &Context) -> Duration {
    let commit_time = context.host.timelines.get_round_trip() * 6 + context.host.timelines.get_sync_time() * 3;
    let slowdown = commit_time.div_duration_f64(MAX_ORDINARY_COMMIT_TIME).max(1.0);
    context.services.settings.max_contention_delay.mul_f64(slowdown)
}

fn has_failed(context: &Context, resource: Resource) -> bool {
    matches!(resource, Resource::Commits(timeline) | Resource::Reads(timeline) | Resource::Locks(timeline)
        if context.services.router.get_health(timeline) != Health::Healthy)
}

impl Transaction {
    /// Returns true if other transactions can be waiting for its next attempt.
    pub(super) fn is_awaited(&self) -> bool {
        !self.reservations.is_empty() || self.get_position().is_some()
    }

    pub(super) fn commits_alone(&self) -> bool {
        !self.is_query() && !self.can_join_stream()
    }

    fn get_leader_resource(&self) -> fn(TimelineId) -> Resource {
        if self.is_query() { Resource::Reads } else { Resource::Commits }
    }

    /// Lists those of `resources` that it needs and lacks. A failed timeline is not waited for here.
    ///
    /// The background threads bound the requests of their lane.
    fn list_missing_resources(&self, context: &Context, resources: impl Iterator<Item = Resource>) -> Resources {
        let is_needed = |resource: &Resource| {
            let is_limited =
                if matches!(resource, Resource::Locks(_)) { self.commits_alone() } else { self.lane == Lane::Inline };
            is_limited
                && self.get_class() != WorkClass::Internal
                && !self.admission.permit.contains(*resource)
                && !has_failed(context, *resource)
        };
        let mut resources: Resources = resources.filter(is_needed).collect();
        resources.sort_unstable();
        resources.dedup();
        resources
    }
}

impl Needs {
    /// Iterates over the timelines of the rows and scans that are needed, or else of those that are only prefetched.
    fn iter_timelines(&self, is_needed: bool) -> impl Iterator<Item = TimelineId> {
        let rows = self.rows.iter().map(|(address, flag)| (address.timeline, *flag));
        let items = rows.chain(self.scans.iter().map(|((timeline, _), flag)| (*timeline, *flag)));
        let mut last = None;
        let timelines = items.filter_map(move |(timeline, flag)| (flag == is_needed).then_some(timeline));
        timelines.filter(move |&timeline| last.replace(timeline) != Some(timeline))
    }
}

impl Executor {
    /// Returns `transaction` if it may send requests to `timelines`. Otherwise it waits, or has been refused.
    pub(super) fn acquire_leaders(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        timelines: impl Iterator<Item = TimelineId>,
    ) -> Option<Box<Transaction>> {
        let resources = transaction.list_missing_resources(context, timelines.map(transaction.get_leader_resource()));
        self.acquire_resources(context, transaction, resources, None)
    }

    /// Like [`Self::acquire_leaders`], before the fetches of the incomplete execution in `workspace`.
    ///
    /// It does not wait for a leader from which it would only prefetch, and drops that prefetch instead.
    pub(super) fn acquire_fetches(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        workspace: &mut Workspace,
    ) -> Option<Box<Transaction>> {
        let timelines = workspace.list_timelines().into_iter().chain(workspace.needs.iter_timelines(true));
        let mut transaction = self.acquire_leaders(context, transaction, timelines)?;
        let (needs, get_resource) = (&mut workspace.needs, transaction.get_leader_resource());
        let mut prefetched = transaction.list_missing_resources(context, needs.iter_timelines(false).map(get_resource));
        let Admission { permit, has_waited, .. } = &transaction.admission;
        let has_room = |resource| {
            permit.contains(resource) || self.limits.find_bottleneck([resource].into_iter(), *has_waited).is_none()
        };
        if !prefetched.iter().copied().all(has_room) {
            needs.rows.retain(|address, is_needed| *is_needed || has_room(get_resource(address.timeline)));
            needs.scans.retain(|(timeline, _), is_needed| *is_needed || has_room(get_resource(*timeline)));
            prefetched.retain(|resource| has_room(*resource));
        }
        self.limits.extend_permit(context.host.now.monotonic, &mut transaction.admission.permit, &prefetched);
        Some(transaction)
    }

    /// Returns `transaction` if it may reserve `footprints`. Otherwise it does so later, or has been refused.
    pub(super) fn acquire_locks(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        footprints: &Footprints,
    ) -> Option<Box<Transaction>> {
        transaction.admission.has_conflicted = true;
        let resources = transaction.list_missing_resources(context, footprints.keys().copied().map(Resource::Locks));
        self.acquire_resources(context, transaction, resources, Some(footprints))
    }

    fn acquire_resources(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        mut resources: Resources,
        lock_footprints: Option<&Footprints>,
    ) -> Option<Box<Transaction>> {
        let now = context.host.now.monotonic;
        let is_new = !resources.is_empty() && lock_footprints.is_none() && transaction.admission.permit.is_empty();
        let requested = resources.iter().copied().chain(is_new.then_some(Resource::Node));
        let bottleneck = self.limits.find_bottleneck(requested, transaction.admission.has_waited);
        // Its reservations or its position would delay others during the wait, and without them the call could starve.
        let Some(bottleneck) = bottleneck.filter(|_| !transaction.is_awaited()) else {
            self.limits.extend_permit(now, &mut transaction.admission.permit, &resources);
            return Some(transaction);
        };
        let flow = transaction.get_flow();
        if let Err(overload) = self.limits.queue_task(now, bottleneck, flow, transaction.id, resources.len()) {
            self.refuse_for_limit(context, transaction, bottleneck, overload);
            return None;
        }
        resources.extend(transaction.admission.permit.iter_resources());
        let request = PermitRequest { resources, lock_footprints: lock_footprints.cloned() };
        self.suspend(context, transaction, Phase::AwaitingPermit(Box::new(request)));
        None
    }

    /// A transaction that continues later needs a new permit.
    pub(super) fn release_permit(&mut self, transaction: &mut Transaction, is_complete: bool) {
        transaction.admission.has_waited = false;
        self.limits.release_permit(&mut transaction.admission.permit, is_complete);
    }

    /// Continues the waiting transactions for which there is room.
    pub(super) fn grant_permits(&mut self, context: &mut Context) {
        while let Some(resource) = self.limits.find_ready_resource(|resource| has_failed(context, resource)) {
            let task = self.limits.pop_task(resource);
            let (mut transaction, request) = self.take_queued_transaction(task);
            transaction.admission.has_waited = true;
            let resources = transaction.list_missing_resources(context, request.resources.iter().copied());
            let lock_footprints = request.lock_footprints.as_ref();
            let Some(transaction) = self.acquire_resources(context, transaction, resources, lock_footprints) else {
                continue;
            };
            match lock_footprints {
                Some(footprints) => self.reserve(context, transaction, footprints),
                None => self.resume(context, transaction),
            }
        }
    }

    fn take_queued_transaction(&mut self, task: TaskId) -> (Box<Transaction>, Box<PermitRequest>) {
        let mut transaction = self.waiting.remove(&task).expect("a queued transaction waits until it is resumed");
        match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::AwaitingPermit(request) => (transaction, request),
            phase => unreachable!("a queued transaction has phase={:?}", std::mem::discriminant(&phase)),
        }
    }

    pub(super) fn review_limits(&mut self, context: &mut Context) {
        for resource in [Resource::Turns, Resource::Node] {
            self.record_load(context, resource, context.services.thread_load.get_load(resource));
        }
        context.services.thread_load.record_own_work(self.limits.end_step());
        let now = context.host.now.monotonic;
        for (task, resource, overload) in self.limits.review_queues(now, context.host.placement.get_node_count()) {
            let (transaction, _) = self.take_queued_transaction(task);
            self.refuse_for_limit(context, transaction, resource, overload);
        }
    }

    fn refuse_for_limit(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        resource: Resource,
        overload: Overload,
    ) {
        let cause = match resource {
            Resource::Turns | Resource::Node => "transactions across timelines".into(),
            Resource::Commits(timeline) => format!("commits in timeline {timeline}"),
            Resource::Reads(timeline) => format!("queries in timeline {timeline}"),
            Resource::Locks(timeline) => format!("contended objects in timeline {timeline}"),
        };
        let failure = context.describe_delay(&cause, overload);
        self.refuse(context, transaction, failure);
    }

    pub(super) fn record_load(&mut self, context: &Context, resource: Resource, load: Load) {
        let timeouts = context.services.timeouts();
        let rule = AdmissionRule::new(context.services.settings.max_queue_delay, MIN_QUEUE_LENGTH);
        let rule = rule.with_burst_allowance(BURST_ALLOWANCE);
        let (rule, lifetime) = match resource {
            Resource::Turns | Resource::Node => (rule, NODE_LIMIT_LIFETIME),
            // A root hears from a leader once in each transaction, and one that takes longer than this is stalled.
            Resource::Commits(_) | Resource::Reads(_) => (rule, timeouts.recovery),
            // These calls have made an attempt, which a quick refusal would waste.
            Resource::Locks(_) => {
                (AdmissionRule::new(get_max_contention_delay(context), MIN_QUEUE_LENGTH), timeouts.recovery)
            }
        };
        self.limits.record_load(context.host.now.monotonic, resource, load, rule, lifetime);
    }

    /// A leader answers a reservation as soon as its locks are free, so the age of `round` is the delay of its lock queue.
    pub(super) fn record_lock_delay(&mut self, context: &mut Context, round: &Round) {
        let target = get_max_contention_delay(context) / LOCK_DELAY_DIVISOR;
        let load = Load::from_delay(context.host.now.monotonic - round.started_at, target);
        for timeline in round.iter_pending_timelines().filter(|_| load >= Load::MIN_REPORTED) {
            if !has_failed(context, Resource::Locks(timeline)) {
                self.record_load(context, Resource::Locks(timeline), load);
            }
        }
    }
}
