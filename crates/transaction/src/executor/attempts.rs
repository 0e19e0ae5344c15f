//! The executor's side of Paxos Commit, for a transaction or a batch.

use std::time::Duration;

use smallvec::SmallVec;
use vatline_commit::{AttemptId, Conclusion, Descriptor, Learner, Participants, QUORUM_SIZE, Report};
use vatline_model::TimelineId;

use super::acceptors::{Preference, choose_acceptors};
use crate::{
    Host, Transactions,
    cells::Works,
    leader::Freshness,
    router::{Health, Route},
    timers::Timer,
    wire::{Prepare, Priority, Refusal, Request, TaskId},
};

const MAX_PROBED_TIMELINES: usize = 12;

pub(super) struct Attempt {
    learner: Learner,
    owner: TaskId,
    /// The timelines that ballot 0 needs, each with the route of its prepare.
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
        preference: Preference,
        priority: Priority,
        works: &Works,
    ) -> Result<(), Vec<(TimelineId, Refusal)>> {
        for (&timeline, work) in works {
            if let Some(leader) = self.leaders.get_mut(&timeline) {
                let checked = leader.check_work(&self.shared, host, work, priority, Freshness::Current);
                checked.map_err(|refusal| vec![(timeline, refusal)])?;
            }
        }
        let participants: SmallVec<[TimelineId; 8]> = works.keys().copied().collect();
        let Some(acceptors) = choose_acceptors(&mut self.shared, host, &participants, preference) else {
            host.placement.request_refresh();
            return Err(Vec::new());
        };
        let id = self.shared.create_attempt_id(host.now);
        let vote_groups = self.shared.assign_vote_groups(host, &participants);
        let descriptor = Descriptor { id, participants: Participants::new(participants), acceptors };
        let acceptor_leaders = std::array::from_fn(|index| {
            works.contains_key(&acceptors[index]).then(|| self.shared.router.choose_node(host, acceptors[index]))?
        });
        let mut routes = Vec::with_capacity(works.len());
        for (index, (&timeline, work)) in works.iter().enumerate() {
            let prepare = Prepare {
                descriptor: descriptor.clone(),
                participant_index: index as u32,
                priority,
                work: work.clone(),
                acceptor_leaders,
                vote_group: vote_groups.get(index).copied().flatten(),
            };
            routes.push((timeline, self.shared.send_request(host, timeline, Request::Prepare(prepare), false)));
        }
        routes.extend(
            acceptors[..QUORUM_SIZE]
                .iter()
                .filter(|acceptor| !works.contains_key(acceptor))
                .map(|&witness| (witness, None)),
        );
        let attempt = Attempt {
            learner: Learner::new(descriptor),
            owner,
            routes,
            refusals: Vec::new(),
            started_at: host.now.monotonic,
        };
        self.executor.attempts.insert(id, attempt);
        self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Attempt(id));
        Ok(())
    }

    pub(crate) fn handle_refusal(&mut self, id: AttemptId, timeline: TimelineId, refusal: Refusal) {
        if let Some(attempt) = self.executor.attempts.get_mut(&id) {
            attempt.refusals.push((timeline, refusal));
        }
    }

    pub(crate) fn handle_report(&mut self, host: &mut Host, id: AttemptId, report: Report) {
        if let Some(conclusion) =
            self.executor.attempts.get_mut(&id).and_then(|attempt| attempt.learner.handle_report(report))
        {
            self.conclude_attempt(host, id, conclusion);
        }
    }

    /// Gives up on ballot 0 when a timeline that it needs has failed, instead of leaving the locks to their timeout.
    pub(crate) fn handle_attempt_timer(&mut self, host: &mut Host, id: AttemptId) {
        let Some(attempt) = self.executor.attempts.get(&id) else { return };
        let shared = &mut self.shared;
        // Probing every participant of a large batch costs more than the batch. Its members bring fresh routes instead,
        // and their roots find a failed participant when they fetch from it again.
        let is_probed =
            attempt.routes.len() <= MAX_PROBED_TIMELINES || self.executor.waiting.contains_key(&attempt.owner);
        let timeout =
            if is_probed { shared.settings.recovery_timeout * 3 } else { shared.settings.recovery_timeout * 3 / 4 };
        let mut has_failed = host.now.monotonic > attempt.started_at + timeout;
        for &(timeline, route) in &attempt.routes {
            has_failed |= is_probed && shared.probe_timeline(host, timeline) != Health::Healthy;
            has_failed |= route.is_some_and(|route| shared.is_route_broken(host, timeline, route));
        }
        if has_failed {
            self.conclude_attempt(host, id, Conclusion::Unknown);
        } else {
            shared.schedule(host.now, shared.settings.probe_delay / 2, Timer::Attempt(id));
        }
    }

    fn conclude_attempt(&mut self, host: &mut Host, id: AttemptId, conclusion: Conclusion) {
        let Attempt { learner, owner, refusals, .. } =
            self.executor.attempts.remove(&id).expect("the attempt is running");
        if let Conclusion::Committed(timestamp) = conclusion {
            self.shared.clock.observe(host.now, timestamp);
        }
        // One recovery decides for all. Hundreds would interrupt each other, and each winner would tell every participant.
        let queue = self.executor.queues.get(&owner);
        let recovering_timeline = queue.map(|queue| queue.address.timeline).filter(|timeline| {
            conclusion == Conclusion::Unknown && self.leaders.get(timeline).is_some_and(|leader| leader.has_voted(id))
        });
        for (timeline, message) in learner.announce(conclusion) {
            if recovering_timeline.is_none_or(|recovering| recovering == timeline) {
                self.shared.send_request(host, timeline, Request::Commit(message), false);
            }
        }
        match self.executor.waiting.remove(&owner) {
            Some(transaction) => self.conclude_transaction(host, transaction, conclusion, refusals),
            None => self.conclude_batch(host, owner, conclusion, refusals),
        }
    }
}
