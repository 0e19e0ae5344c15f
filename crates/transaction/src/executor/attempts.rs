//! The executor's side of Paxos Commit.

use std::time::Duration;

use smallvec::SmallVec;
use vatline_commit::{AttemptId, Conclusion, Descriptor, Participants};
use vatline_model::TimelineId;

use super::{acceptors::choose_acceptors, holders::choose_holders};
use crate::{
    Host, Transactions,
    cells::Works,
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

impl Transactions {
    /// Sends the prepares, unless a participant on this node would refuse at once.
    pub(super) fn start_attempt(
        &mut self,
        host: &mut Host,
        owner: TaskId,
        root: TimelineId,
        priority: Priority,
        works: &Works,
    ) -> Result<AttemptId, Vec<(TimelineId, Refusal)>> {
        for (&timeline, work) in works {
            if let Some(leader) = self.leaders.get_mut(&timeline) {
                let checked = leader.check_attempt(&mut self.shared, host, work, priority, Freshness::Current);
                checked.map_err(|refusal| vec![(timeline, refusal)])?;
            }
        }
        let participants: SmallVec<[TimelineId; 8]> = works.keys().copied().collect();
        let Some(acceptors) = choose_acceptors(&mut self.shared, host, &participants, root) else {
            host.placement.request_refresh();
            return Err(Vec::new());
        };
        let id = self.shared.create_attempt_id(host.now);
        let holders = choose_holders(&mut self.shared, host, &participants);
        let descriptor = Descriptor { id, participants: Participants::new(participants), acceptors, holders };
        let mut routes = Vec::with_capacity(works.len());
        for (index, (&timeline, work)) in works.iter().enumerate() {
            let prepare = Prepare {
                descriptor: descriptor.clone(),
                participant_index: index as u32,
                priority,
                work: work.clone(),
            };
            routes.push((timeline, self.shared.send_request(host, timeline, Request::Prepare(prepare), false)));
        }
        let attempt = Attempt { descriptor, owner, routes, refusals: Vec::new(), started_at: host.now.monotonic };
        self.executor.attempts.insert(id, attempt);
        self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Attempt(id));
        Ok(id)
    }

    pub(crate) fn handle_refusal(&mut self, id: AttemptId, timeline: TimelineId, refusal: Refusal) {
        if let Some(attempt) = self.executor.attempts.get_mut(&id) {
            attempt.refusals.push((timeline, refusal));
        }
    }

    /// Gives up on ballot 0 when a timeline or a holder that it needs has failed, instead of leaving the locks to their timeout.
    pub(crate) fn handle_attempt_timer(&mut self, host: &mut Host, id: AttemptId) {
        let Some(attempt) = self.executor.attempts.get(&id) else { return };
        let shared = &mut self.shared;
        let timeout = shared.settings.recovery_timeout * 3;
        let mut has_failed = host.now.monotonic > attempt.started_at + timeout;
        for &(timeline, route) in &attempt.routes {
            has_failed |= shared.probe_timeline(host, timeline) != Health::Healthy;
            has_failed |= route.is_some_and(|route| shared.is_route_broken(route));
        }
        for &holder in &attempt.descriptor.holders {
            has_failed |= !shared.check_process(host, holder);
        }
        if has_failed {
            self.conclude_attempt(host, id, Conclusion::Unknown);
        } else {
            shared.schedule(host.now, shared.settings.probe_delay / 2, Timer::Attempt(id));
        }
    }

    /// Removes the attempt, tells its participants, and continues its transaction.
    pub(crate) fn conclude_attempt(&mut self, host: &mut Host, id: AttemptId, conclusion: Conclusion) {
        let Some(Attempt { descriptor, owner, refusals, .. }) = self.executor.attempts.remove(&id) else { return };
        if let Conclusion::Committed(timestamp) = conclusion {
            self.shared.clock.observe(host.now, timestamp);
        }
        let (message, recipients) = descriptor.create_announcement(conclusion);
        for timeline in recipients {
            self.shared.send_request(host, timeline, Request::Commit(message.clone()), false);
        }
        let transaction = self.executor.waiting.remove(&owner).expect("the owner of an attempt waits for it");
        self.conclude_transaction(host, transaction, conclusion, refusals);
    }
}
