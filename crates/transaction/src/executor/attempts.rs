//! The executor's side of Paxos Commit.

use std::{sync::Arc, time::Duration};

use vatline_commit::{AttemptId, Conclusion, Descriptor, Initiator, InitiatorStep, Participants, Report};
use vatline_model::{DeployNumber, Key, Row, RowAddress, TimelineId, admin::call_times::CallPhase};

use super::{Executor, Guessing, Transaction};
use crate::{
    cells::{Footprint, Footprints, StepCost, compute_timeout_extension},
    context::Context,
    leader::Freshness,
    router::{Health, Route},
    timers::Timer,
    wire::{Prepare, Priority, Refusal, Request, TaskId},
};

/// Each poll probes every participant, so a large attempt polls less often.
const POLLS_PER_EXTENSION: u32 = 16;
/// The longest time that the age of a large transaction adds to the timeouts of its attempt.
const MAX_AGE_EXTENSION: Duration = Duration::from_secs(10);

pub(super) struct Attempt {
    id: AttemptId,
    /// `None` for a large footprint that its root commits alone.
    descriptor: Option<Descriptor>,
    initiator: Initiator,
    owner: TaskId,
    /// See [`Transaction::deploy`].
    deploy: Option<DeployNumber>,
    priority: Priority,
    /// The participants whose prepares have been sent, each with the route of its latest request.
    routes: Vec<(TimelineId, Option<Route>)>,
    refusals: Vec<(TimelineId, Refusal)>,
    /// The rows on which a participant has found that a counter would leave its bounds.
    refused_rows: Vec<(RowAddress, Row)>,
    started_at: Duration,
    timeout_extension: Duration,
}

impl Attempt {
    fn new(context: &mut Context, transaction: &Transaction) -> Self {
        let id = context.services.create_attempt_id(context.host.now);
        Self {
            id,
            descriptor: None,
            initiator: Initiator::new(id),
            owner: transaction.id,
            deploy: transaction.deploy,
            priority: transaction.priority,
            routes: Vec::new(),
            refusals: Vec::new(),
            refused_rows: Vec::new(),
            started_at: context.host.now.monotonic,
            timeout_extension: Duration::ZERO,
        }
    }

    pub fn get_id(&self) -> AttemptId {
        self.id
    }

    pub fn restart_timeout(&mut self, context: &Context) {
        self.started_at = context.host.now.monotonic;
    }

    /// Must be called for each participant, in ascending order.
    pub fn send_prepare(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        footprint: Arc<Footprint>,
        part_count: u32,
    ) {
        let prepare = self.create_prepare(footprint, part_count);
        let route = context.services.router.send_request(context.host, timeline, Request::Prepare(prepare), false);
        self.routes.push((timeline, route));
    }

    /// Returns the request for the participant that follows those in `routes`.
    fn create_prepare(&self, footprint: Arc<Footprint>, part_count: u32) -> Prepare {
        Prepare {
            descriptor: self.descriptor.clone().expect("an attempt with prepares has a descriptor"),
            participant_index: self.routes.len() as u32,
            part_count,
            timeout_extension_ms: self.timeout_extension.as_millis() as u32,
            priority: self.priority,
            footprint,
        }
    }
}

impl Executor {
    /// Sends the prepares, unless a participant on this node would refuse at once. Those of a large attempt follow later.
    /// See [`Self::submit_footprints`] for `local_freshness`.
    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        transaction: &Transaction,
        footprints: &Footprints,
        local_freshness: Freshness,
    ) -> Result<(), Vec<(TimelineId, Refusal)>> {
        let (root, priority, cost) = (transaction.get_root(), transaction.priority, footprints.get_step_cost());
        let is_deferred = footprints.len() == 1 || cost > context.services.settings.max_step_cost;
        assert!(
            !is_deferred || local_freshness == Freshness::Unknown,
            "a later step lacks the versions of an attempt with cost={cost}"
        );
        if footprints.len() == 1 {
            let attempt = Attempt::new(context, transaction);
            let leader = context.leaders.get_mut(&root).expect("the caller has checked the epoch");
            leader.queue_validation(context.services, attempt.id, priority, footprints[&root].clone(), None);
            self.attempts.insert(attempt.id, attempt);
            return Ok(());
        } else if cost > context.services.settings.max_step_cost {
            self.large_attempts.queue.push_back((transaction.id, cost));
            return Ok(());
        }
        for (&timeline, footprint) in footprints {
            if let Some(leader) = context.leaders.get_mut(&timeline) {
                let checked =
                    leader.check_attempt(context.services, context.host, footprint, priority, Freshness::Current);
                checked.map_err(|refusal| vec![(timeline, refusal)])?;
            }
        }
        let attempt = self.create_attempt(context, transaction, footprints, cost);
        for (&timeline, footprint) in footprints {
            match context.leaders.get_mut(&timeline).filter(|_| local_freshness == Freshness::Current) {
                Some(leader) => {
                    leader.prepare_checked_attempt(
                        context.services,
                        context.host,
                        attempt.create_prepare(footprint.clone(), 0),
                    );
                    attempt.routes.push((timeline, None));
                }
                None => attempt.send_prepare(context, timeline, footprint.clone(), 0),
            }
        }
        Ok(())
    }

    pub(super) fn create_attempt(
        &mut self,
        context: &mut Context,
        transaction: &Transaction,
        footprints: &Footprints,
        cost: usize,
    ) -> &mut Attempt {
        let mut attempt = Attempt::new(context, transaction);
        let (id, participants) = (attempt.id, Participants::new(footprints.keys().copied()));
        attempt.descriptor = Some(Descriptor { id, participants, root: transaction.get_root() });
        attempt.routes.reserve_exact(footprints.len());
        attempt.timeout_extension = transaction.as_call().map_or(Duration::ZERO, |call| call.min_timeout_extension);
        if cost > context.services.settings.max_step_cost {
            // Large footprints share their leaders' steps, so each retry also gets the time that the earlier ones had.
            let age = attempt.started_at - transaction.started_at;
            let extension = compute_timeout_extension(context.services.timeouts(), cost);
            attempt.timeout_extension =
                attempt.timeout_extension.max(extension + age.min(MAX_AGE_EXTENSION).min(4 * extension));
        }
        context.services.counters.attempts_total += 1;
        let probe_delay = context.services.timeouts().probe_delay + attempt.timeout_extension / POLLS_PER_EXTENSION;
        context.services.schedule(context.host.now, probe_delay, Timer::Attempt(id));
        self.attempts.entry(id).or_insert(attempt)
    }

    pub(crate) fn handle_report(&mut self, context: &mut Context, id: AttemptId, report: Report) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        // A participant's vote can be the first news of a deploy that has returned before the call began.
        let is_outdated = attempt.deploy.is_some_and(|deploy| deploy < context.host.required_deploy);
        let is_aborting = is_outdated && matches!(report, Report::Prepared(_)) && !attempt.initiator.has_proposed();
        match attempt.initiator.handle_report(if is_aborting { Report::Refused } else { report }) {
            Some(InitiatorStep::Propose(message)) => {
                let owner = self.waiting.get_mut(&attempt.owner).expect("the owner of an attempt waits for it");
                owner.phase_timer.enter_phase(context.host.now.monotonic, CallPhase::Decision);
                for (timeline, route) in &mut attempt.routes {
                    let request = Request::Commit(message.clone());
                    *route = context.services.router.send_request(context.host, *timeline, request, false);
                }
            }
            Some(InitiatorStep::Conclude(conclusion)) => self.conclude_attempt(context, id, conclusion),
            None => {}
        }
    }

    pub(crate) fn handle_refusal(
        &mut self,
        id: AttemptId,
        timeline: TimelineId,
        refusal: Refusal,
        rows: Vec<(Key, Row)>,
    ) {
        if let Some(attempt) = self.attempts.get_mut(&id) {
            attempt.refused_rows.extend(rows.into_iter().map(|(key, row)| (RowAddress { timeline, key }, row)));
            attempt.refusals.push((timeline, refusal));
        }
    }

    /// Gives up on ballot 0 when a timeline that it needs has failed, instead of leaving the locks to their timeout.
    pub(crate) fn handle_attempt_timer(&mut self, context: &mut Context, id: AttemptId) {
        let Some(attempt) = self.attempts.get(&id) else { return };
        let services = &mut *context.services;
        let timeout = services.timeouts().attempt + attempt.timeout_extension;
        let mut has_failed = context.host.now.monotonic > attempt.started_at + timeout;
        // Overload also makes a timeline suspected, and a recovery would add to it.
        let tolerated_health = if attempt.initiator.has_proposed() { Health::Suspected } else { Health::Healthy };
        for &(timeline, route) in &attempt.routes {
            has_failed |= services.router.probe_timeline(context.host, timeline) > tolerated_health;
            has_failed |= route.is_some_and(|route| services.router.is_route_broken(context.host, route));
        }
        if has_failed {
            self.conclude_attempt(context, id, Conclusion::Unknown);
        } else {
            let interval = services.timeouts().poll_interval + attempt.timeout_extension / POLLS_PER_EXTENSION;
            services.schedule(context.host.now, interval, Timer::Attempt(id));
        }
    }

    /// Removes the attempt, tells its participants, and continues its transaction.
    pub(crate) fn conclude_attempt(&mut self, context: &mut Context, id: AttemptId, conclusion: Conclusion) {
        let Some(attempt) = self.attempts.remove(&id) else { return };
        let Attempt { descriptor, initiator, owner, refusals, refused_rows, started_at, timeout_extension, .. } =
            attempt;
        self.large_attempts.cancel_receipts(id);
        if let Conclusion::Committed(timestamp) = conclusion {
            context.services.clock.observe(context.host.now, timestamp);
        }
        let announcement = initiator.into_announcement();
        for timeline in descriptor.iter().flat_map(|descriptor| descriptor.participants.iter()) {
            context.services.router.send_request(context.host, timeline, Request::Commit(announcement.clone()), false);
        }
        let mut transaction = self.waiting.remove(&owner).expect("the owner of an attempt waits for it");
        // The records of a recovery delay the next votes, so an attempt that was too slow once would be so for ever.
        let (age, recovery_timeout) = (context.host.now.monotonic - started_at, context.services.timeouts().recovery);
        if age > timeout_extension && (age > recovery_timeout || !timeout_extension.is_zero()) {
            transaction.expect_call().min_timeout_extension = (timeout_extension * 2).max(recovery_timeout / 4);
        }
        let is_wrong_guess =
            transaction.reads.guessing == Guessing::Used && refusals.len() == 1 && !refused_rows.is_empty();
        if conclusion == Conclusion::Aborted && is_wrong_guess {
            // Nothing else has been in its way, so it needs no reservation. On the true rows it will probably fail.
            self.guesses.record_failure(&transaction.invocation.method);
            transaction.reads.guessing = Guessing::Ended;
            transaction.reads.cache.rows.extend(refused_rows);
            return self.resume(context, transaction);
        }
        self.conclude_transaction(context, transaction, conclusion, refusals);
    }
}
