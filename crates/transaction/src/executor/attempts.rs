//! The executor's side of Paxos Commit, for a transaction or a batch.

use std::time::Duration;

use smallvec::SmallVec;
use vatline_commit::{AttemptId, Conclusion, Descriptor, Learner, Participants, QUORUM_SIZE, Report, Role};
use vatline_model::{TimelineId, Timestamp};

use super::{
    Amendments, Phase,
    acceptors::{Preference, choose_acceptors},
    get_link_timeout,
};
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
    /// The timelines that ballot 0 needs, each with the route of its prepare, or of this node's vote.
    routes: Vec<(TimelineId, Option<Route>)>,
    refusals: Vec<(TimelineId, Refusal)>,
    started_at: Duration,
    /// Set once it is a member that has been sent to its linker. Nothing waits for `routes` then.
    enqueued: Option<Enqueued>,
}

#[derive(Clone, Copy)]
struct Enqueued {
    linker: TimelineId,
    route: Option<Route>,
    sent_at: Timestamp,
}

pub(super) enum Plan {
    /// Its acceptors are chosen for it.
    Independent(Preference),
    /// A linked member or their batch, with the announced acceptors.
    Fixed([TimelineId; 3], Role),
}

impl Transactions {
    /// Sends the prepares, unless a participant on this node would refuse at once.
    pub(super) fn start_attempt(
        &mut self,
        host: &mut Host,
        owner: TaskId,
        plan: Plan,
        priority: Priority,
        works: &Works,
    ) -> Result<AttemptId, Vec<(TimelineId, Refusal)>> {
        let linker = if let Plan::Fixed(_, Role::Member { linker }) = plan { Some(linker) } else { None };
        for (&timeline, work) in works.iter().filter(|(timeline, _)| Some(**timeline) != linker) {
            if let Some(leader) = self.leaders.get_mut(&timeline) {
                let checked = leader.check_work(&self.shared, host, work, priority, Freshness::Current);
                checked.map_err(|refusal| vec![(timeline, refusal)])?;
            }
        }
        let participants: SmallVec<[TimelineId; 8]> = works.keys().copied().collect();
        let (acceptors, role) = match plan {
            Plan::Fixed(acceptors, role) => (acceptors, role),
            Plan::Independent(preference) => {
                let Some(acceptors) = choose_acceptors(&mut self.shared, host, &participants, preference) else {
                    host.placement.request_refresh();
                    return Err(Vec::new());
                };
                (acceptors, Role::Independent)
            }
        };
        let id = self.shared.create_attempt_id(host.now);
        let vote_groups =
            if linker.is_none() { self.shared.assign_vote_groups(host, &participants) } else { Vec::new() };
        let descriptor = Descriptor { id, participants: Participants::new(participants), acceptors, role };
        let acceptor_leaders = std::array::from_fn(|index| {
            works.contains_key(&acceptors[index]).then(|| self.shared.router.choose_node(host, acceptors[index]))?
        });
        let mut routes = Vec::with_capacity(works.len());
        for (index, (&timeline, work)) in
            works.iter().enumerate().filter(|(_, (timeline, _))| Some(**timeline) != linker)
        {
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
        for &witness in
            acceptors[..QUORUM_SIZE].iter().filter(|acceptor| linker.is_none() && !works.contains_key(acceptor))
        {
            // The only vote of a batch of linked members leaves from this node.
            let is_batch = matches!(descriptor.role, Role::Batch(_));
            let node = if is_batch { self.shared.router.choose_node(host, witness) } else { None };
            routes.push((witness, node.map(Route::Direct)));
        }
        let attempt = Attempt {
            learner: Learner::new(descriptor),
            owner,
            routes,
            refusals: Vec::new(),
            started_at: host.now.monotonic,
            enqueued: None,
        };
        self.executor.attempts.insert(id, attempt);
        self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Attempt(id));
        Ok(id)
    }

    pub(crate) fn handle_refusal(&mut self, id: AttemptId, timeline: TimelineId, refusal: Refusal) {
        if let Some(attempt) = self.executor.attempts.get_mut(&id) {
            attempt.refusals.push((timeline, refusal));
        }
    }

    pub(crate) fn handle_report(&mut self, host: &mut Host, id: AttemptId, report: Report) {
        let Some(attempt) = self.executor.attempts.get_mut(&id) else { return };
        match attempt.learner.handle_report(report) {
            Some(conclusion) => self.conclude_attempt(host, id, conclusion),
            None if attempt.enqueued.is_none() => self.send_prepared_member(host, id),
            None => {}
        }
    }

    /// Sends a member to its linker, once all its other participants have voted.
    fn send_prepared_member(&mut self, host: &mut Host, id: AttemptId) {
        let attempt = self.executor.attempts.get_mut(&id).expect("the attempt is running");
        let Some(timestamp) = attempt.learner.get_link_timestamp() else { return };
        let Some(Phase::Linking(linking)) = self.executor.waiting.get(&attempt.owner).map(|owner| &owner.phase) else {
            unreachable!("the owner of a member is linking");
        };
        let (linker, mut member) = (linking.hot.timeline, linking.member.clone());
        let sent_at = self.shared.clock.tick(host.now);
        member.link.iter_mut().for_each(|link| (link.timestamp, link.sent_at) = (timestamp, sent_at));
        let route = self.shared.send_request(host, linker, Request::Enqueue(member), false);
        attempt.enqueued = Some(Enqueued { linker, route, sent_at });
    }

    fn poll_member(
        &mut self,
        host: &mut Host,
        id: AttemptId,
        started_at: Duration,
        Enqueued { linker, route, sent_at }: Enqueued,
    ) {
        let shared = &mut self.shared;
        let has_timed_out = host.now.monotonic > started_at + get_link_timeout(&shared.settings)
            && !shared.is_member_in_backlog(host, linker, id);
        if has_timed_out || shared.probe_timeline(host, linker) == Health::Unavailable {
            return self.conclude_attempt(host, id, Conclusion::Unknown);
        }
        shared.schedule(host.now, shared.settings.probe_delay / 4, Timer::Attempt(id));
        // A member is not repeated merely for being late, which would multiply the load of a slow linker.
        if shared.has_queue_passed(host, linker, sent_at)
            || (!shared.aggregation.is_stalled(host, linker)
                && route.is_some_and(|route| shared.has_better_route(host, linker, route)))
        {
            self.send_prepared_member(host, id);
        }
    }

    /// Gives up on ballot 0 when a timeline that it needs has failed, instead of leaving the locks to their timeout.
    pub(crate) fn handle_attempt_timer(&mut self, host: &mut Host, id: AttemptId) {
        let Some(attempt) = self.executor.attempts.get(&id) else { return };
        if let Some(enqueued) = attempt.enqueued {
            return self.poll_member(host, id, attempt.started_at, enqueued);
        }
        let shared = &mut self.shared;
        // Probing every participant of a large batch costs more than the batch. Its members bring fresh routes instead,
        // and their roots find a failed participant when they fetch from it again.
        let is_probed =
            attempt.routes.len() <= MAX_PROBED_TIMELINES || self.executor.waiting.contains_key(&attempt.owner);
        let timeout = match attempt.learner.descriptor().role {
            Role::Independent | Role::Member { .. } if is_probed => shared.settings.recovery_timeout * 3,
            _ => shared.settings.recovery_timeout * 3 / 4,
        };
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
        let Attempt { owner, refusals, .. } = self.end_attempt(host, id, conclusion, &Amendments::new());
        match self.executor.waiting.remove(&owner) {
            Some(transaction) => self.conclude_transaction(host, transaction, conclusion, refusals),
            None => self.conclude_batch(host, owner, conclusion, refusals),
        }
    }

    /// Removes the attempt, and tells its participants.
    pub(super) fn end_attempt(
        &mut self,
        host: &mut Host,
        id: AttemptId,
        conclusion: Conclusion,
        amendments: &Amendments,
    ) -> Attempt {
        let attempt = self.executor.attempts.remove(&id).expect("the attempt is running");
        if let Conclusion::Committed(timestamp) = conclusion {
            self.shared.clock.observe(host.now, timestamp);
        }
        // One recovery decides for all. Hundreds would interrupt each other, and each winner would tell every participant.
        let own_timeline = match self.executor.waiting.get(&attempt.owner) {
            Some(transaction) => matches!(transaction.phase, Phase::Linking(_)).then(|| transaction.get_root()),
            None => self.executor.queues.get(&attempt.owner).map(|queue| queue.address.timeline),
        };
        let recovering_timeline = own_timeline.filter(|timeline| {
            conclusion == Conclusion::Unknown && self.leaders.get(timeline).is_some_and(|leader| leader.has_voted(id))
        });
        // The linker of an aborted member has refused it, or has not heard of it.
        let skipped_timeline = match attempt.learner.descriptor().role {
            Role::Member { linker } if conclusion == Conclusion::Aborted => Some(linker),
            _ => None,
        };
        for (timeline, message) in attempt.learner.announce(conclusion, amendments) {
            if recovering_timeline.is_none_or(|recovering| recovering == timeline) && skipped_timeline != Some(timeline)
            {
                self.shared.send_request(host, timeline, Request::Commit(message), false);
            }
        }
        attempt
    }
}
