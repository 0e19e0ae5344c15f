//! The executor's side of Paxos Commit.

use std::time::Duration;

use smallvec::SmallVec;
use vatline_commit::{AttemptId, Conclusion, Descriptor, Participants};
use vatline_model::TimelineId;

use super::{Executor, acceptors::choose_acceptors, holders::choose_holders};
use crate::{
    cells::Footprints,
    context::Context,
    leader::Freshness,
    router::{Health, Route},
    timers::Timer,
    wire::{Prepare, Priority, Refusal, Request, TaskId},
};

pub(super) struct Attempt {
    descriptor: Descriptor,
    owner: TaskId,
    /// The participants, each with the route of its prepare.
    routes: Vec<(TimelineId, Option<Route>)>,
    refusals: Vec<(TimelineId, Refusal)>,
    started_at: Duration,
}

impl Executor {
    /// Sends the prepares, unless a participant on this node would refuse at once.
    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        owner: TaskId,
        root: TimelineId,
        priority: Priority,
        footprints: &Footprints,
    ) -> Result<AttemptId, Vec<(TimelineId, Refusal)>> {
        for (&timeline, footprint) in footprints {
            if let Some(leader) = context.leaders.get_mut(&timeline) {
                let checked =
                    leader.check_attempt(context.services, context.host, footprint, priority, Freshness::Current);
                checked.map_err(|refusal| vec![(timeline, refusal)])?;
            }
        }
        let participants: SmallVec<[TimelineId; 8]> = footprints.keys().copied().collect();
        let Some(acceptors) = choose_acceptors(context.services, context.host, &participants, root) else {
            context.host.placement.request_refresh();
            return Err(Vec::new());
        };
        let id = context.services.create_attempt_id(context.host.now);
        let holders = choose_holders(context.services, context.host, &participants);
        let descriptor = Descriptor { id, participants: Participants::new(participants), acceptors, holders };
        let mut routes = Vec::with_capacity(footprints.len());
        for (index, (&timeline, footprint)) in footprints.iter().enumerate() {
            let prepare = Prepare {
                descriptor: descriptor.clone(),
                participant_index: index as u32,
                priority,
                footprint: footprint.clone(),
            };
            routes.push((
                timeline,
                context.services.router.send_request(context.host, timeline, Request::Prepare(prepare), false),
            ));
        }
        let attempt =
            Attempt { descriptor, owner, routes, refusals: Vec::new(), started_at: context.host.now.monotonic };
        self.attempts.insert(id, attempt);
        context.services.schedule(context.host.now, context.services.timeouts().probe_delay, Timer::Attempt(id));
        Ok(id)
    }

    pub(crate) fn handle_refusal(&mut self, id: AttemptId, timeline: TimelineId, refusal: Refusal) {
        if let Some(attempt) = self.attempts.get_mut(&id) {
            attempt.refusals.push((timeline, refusal));
        }
    }

    /// Gives up on ballot 0 when a timeline or a holder that it needs has failed, instead of leaving the locks to their timeout.
    pub(crate) fn handle_attempt_timer(&mut self, context: &mut Context, id: AttemptId) {
        let Some(attempt) = self.attempts.get(&id) else { return };
        let services = &mut *context.services;
        let timeout = services.timeouts().attempt;
        let mut has_failed = context.host.now.monotonic > attempt.started_at + timeout;
        for &(timeline, route) in &attempt.routes {
            has_failed |= services.router.probe_timeline(context.host, timeline) != Health::Healthy;
            has_failed |= route.is_some_and(|route| services.router.is_route_broken(route));
        }
        for &holder in &attempt.descriptor.holders {
            has_failed |= !services.router.check_process(context.host, holder);
        }
        if has_failed {
            self.conclude_attempt(context, id, Conclusion::Unknown);
        } else {
            services.schedule(context.host.now, services.timeouts().poll_interval, Timer::Attempt(id));
        }
    }

    /// Removes the attempt, tells its participants, and continues its transaction.
    pub(crate) fn conclude_attempt(&mut self, context: &mut Context, id: AttemptId, conclusion: Conclusion) {
        let Some(Attempt { descriptor, owner, refusals, .. }) = self.attempts.remove(&id) else { return };
        if let Conclusion::Committed(timestamp) = conclusion {
            context.services.clock.observe(context.host.now, timestamp);
        }
        let (message, recipients) = descriptor.create_announcement(conclusion);
        for timeline in recipients {
            context.services.router.send_request(context.host, timeline, Request::Commit(message.clone()), false);
        }
        let transaction = self.waiting.remove(&owner).expect("the owner of an attempt waits for it");
        self.conclude_transaction(context, transaction, conclusion, refusals);
    }
}
