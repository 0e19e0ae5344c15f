//! The leader of one timeline, as participant and root.
//!
//! # The horizon
//! A resource manager that has finished with an attempt must never prepare it. It keeps such attempts in memory until the horizon
//! passes their start, and prepares nothing below the horizon. Nothing is stored for a finished attempt: every log entry
//! carries the leader's clock, which is above the start of every attempt that it has seen, and the next leader begins with
//! that clock as its horizon. Ballots ignore the horizon.
//!
//! # The caller's obligations
//! - Execute the effects of one call in order, with their writes in one log entry.
//! - Honor each [`Gate`]. A gated message needs a log entry even if there is nothing else to write, and the clock of
//!   that entry is at least the `start` of every attempt that has been passed to the resource manager.
//! - When leadership ends, drop the resource manager and its gated messages.

use vatline_model::{Epoch, TimelineId, Timestamp, prefetch::prefetch_value};

use crate::{
    Acceptor, Answer, AttemptId, Ballot, CommitMessage, Decision, Descriptor, Effect, Gate, Outgoing, Participants,
    PreparedVote, Proposal, Record, Report, Vote, Voter, attempt_map::AttemptMap, closed::ClosedIds, messages::send,
    paxos::BallotStatus, records::Records, root_ballot::RootBallot,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The caller must now validate, and call [`ResourceManager::vote_prepared`] or [`ResourceManager::vote_aborted`].
    New,
    /// The resource manager has seen the attempt, or it is below the horizon. The effects hold the answer.
    Answered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Prepared {
    vote: PreparedVote,
    acceptor: Acceptor,
    root_ballot: Option<Box<RootBallot>>,
}

impl Prepared {
    fn get_voter(&self) -> Voter {
        Voter { index: self.vote.participant_index, count: self.vote.descriptor.participants.get_count() as u32 }
    }

    fn send_vote(&self, effects: &mut Vec<Effect>) {
        let report = Report::Prepared(Vote { voter: self.get_voter(), timestamp: self.vote.timestamp });
        effects.push(Effect::Send(Outgoing::Executor(self.vote.descriptor.id, report), Gate::Commit));
    }

    /// Stores the acceptor if it differs from `previous`.
    fn store_acceptor(&self, previous: &Acceptor, effects: &mut Vec<Effect>) {
        if self.acceptor != *previous {
            let (attempt, is_new) = (self.vote.descriptor.id, *previous == Acceptor::default());
            effects.push(Effect::StoreAcceptor { attempt, acceptor: self.acceptor.clone(), is_new });
        }
    }

    fn handle_proposal(&mut self, proposal: Proposal, effects: &mut Vec<Effect>) -> Answer {
        let previous = self.acceptor.clone();
        let answer = self.acceptor.handle_proposal(proposal);
        self.store_acceptor(&previous, effects);
        answer
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ResourceManager {
    timeline: TimelineId,
    epoch: Epoch,
    prepared: AttemptMap<Prepared>,
    /// The attempts that this resource manager will not prepare.
    closed: ClosedIds,
    records: Records,
}

impl ResourceManager {
    /// Starts an epoch from the committed log, whose highest clock is `clock`.
    pub fn new(
        timeline: TimelineId,
        epoch: Epoch,
        clock: Timestamp,
        votes: impl IntoIterator<Item = (PreparedVote, Acceptor)>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let restore_vote =
            |(vote, acceptor): (PreparedVote, _)| (vote.descriptor.id, Prepared { vote, acceptor, root_ballot: None });
        Self {
            timeline,
            epoch,
            prepared: votes.into_iter().map(restore_vote).collect(),
            closed: ClosedIds::new(clock),
            records: Records::new(records),
        }
    }

    pub fn get_vote(&self, attempt: AttemptId) -> Option<&PreparedVote> {
        self.prepared.get(attempt).map(|prepared| &prepared.vote)
    }

    /// Returns the highest round that is promised for `attempt`. It exceeds 1 only after ballots have superseded each other.
    pub fn get_promised_round(&self, attempt: AttemptId) -> u32 {
        self.prepared.get(attempt).map_or(0, |prepared| prepared.acceptor.promised.round)
    }

    pub fn get_horizon(&self) -> Timestamp {
        self.closed.get_horizon()
    }

    pub fn has_record(&self, attempt: AttemptId) -> bool {
        self.records.get_record(attempt).is_some()
    }

    pub fn get_record_count(&self) -> usize {
        self.records.get_count()
    }

    /// Loads the first prepared attempt into the CPU cache. It has no other effect.
    #[inline]
    pub fn prefetch_attempts(&self) {
        self.prepared.first().into_iter().for_each(prefetch_value);
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    /// The first step of handling a request to prepare.
    pub fn admit_prepare(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) -> Admission {
        if let Some(prepared) = self.prepared.get(attempt) {
            prepared.send_vote(effects);
        } else if self.closed.contains(attempt) {
            effects.push(Effect::Send(Outgoing::Executor(attempt, Report::Interrupted), Gate::Open));
        } else {
            return Admission::New;
        }
        Admission::Answered
    }

    /// The caller stores `vote` with the attempt's writes, and holds its locks until [`Effect::ApplyDecision`].
    pub fn vote_prepared(&mut self, vote: PreparedVote, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(vote.descriptor.id);
        let prepared = Prepared { vote, acceptor: Acceptor::default(), root_ballot: None };
        prepared.send_vote(effects);
        self.prepared.insert(prepared.vote.descriptor.id, prepared);
    }

    /// Any `gate` is safe. [`Gate::Commit`] lets the executor collect the conflicts of all participants for its retry.
    pub fn vote_aborted(&mut self, attempt: AttemptId, gate: Gate, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(attempt);
        self.closed.insert(attempt);
        effects.push(Effect::Send(Outgoing::Executor(attempt, Report::Refused), gate));
    }

    /// Starts or repeats the recovery by all participants, if `attempt` is prepared here.
    pub fn continue_recovery(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.get_mut(attempt) else { return };
        let (voter, Descriptor { participants, root, .. }) = (prepared.get_voter(), &prepared.vote.descriptor);
        if *root != self.timeline {
            let request = CommitMessage::RequestDecision { attempt, participant: self.timeline };
            return send([*root], &request, Gate::Open, effects);
        }
        let first = Ballot { round: 1, timeline: self.timeline, epoch: self.epoch };
        let ballot = prepared.root_ballot.get_or_insert_with(|| Box::new(RootBallot::new(first, voter)));
        let proposal = ballot.renew_proposal(&prepared.acceptor);
        // Phase 2 rests on the root's own promise.
        let gate = if proposal.decision.is_some() { Gate::Commit } else { Gate::Open };
        let missing = (0..).zip(participants.to_vec()).filter(|&(index, _)| !ballot.has_answer(index));
        send(missing.map(|(_, timeline)| timeline), &CommitMessage::Propose { attempt, proposal }, gate, effects);
    }

    /// Starts or repeats the recovery with the witness, if `attempt` is prepared here. That supersedes a ballot of the root,
    /// so the caller should omit it while the witness seems unavailable.
    pub fn ask_witness(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.get_mut(attempt) else { return };
        let promised = prepared.acceptor.promised;
        if promised.round == 0 || promised.timeline != TimelineId::DIRECTORY {
            let ballot = Ballot { round: promised.round + 1, timeline: TimelineId::DIRECTORY, epoch: Epoch::default() };
            prepared.handle_proposal(Proposal { ballot, decision: None }, effects);
        }
        let (participants, acceptor) =
            (prepared.vote.descriptor.participants.clone(), prepared.acceptor.clone().into());
        let promise = CommitMessage::PromiseWitness { attempt, participants, participant: self.timeline, acceptor };
        send([TimelineId::DIRECTORY], &promise, Gate::Commit, effects);
    }

    /// Asks the participants that are not known to have finished, if this resource manager has a record of `attempt`.
    pub fn inquire(&self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.records.send_inquiries(attempt, self.timeline, effects);
    }

    pub fn handle_message(&mut self, message: CommitMessage, effects: &mut Vec<Effect>) {
        match message {
            CommitMessage::Accept { attempt, timestamp } => {
                let (report, gate) =
                    match self.accept_value(attempt, Ballot::default(), Decision::Commit(timestamp), effects) {
                        Some(voter) => (Report::Accepted(Vote { voter, timestamp }), Gate::Commit),
                        None => (Report::Interrupted, Gate::Open),
                    };
                effects.push(Effect::Send(Outgoing::Executor(attempt, report), gate));
            }
            CommitMessage::Witnessed { attempt, ballot, decision } => {
                if self.accept_value(attempt, ballot, decision, effects).is_some() {
                    self.decide_after_commit(attempt, decision, true, effects);
                }
            }
            CommitMessage::Closed { attempt } => {
                let Some(prepared) = self.prepared.get(attempt) else { return };
                let decision = prepared.acceptor.accepted.map_or(Decision::Abort, |(_, decision)| decision);
                self.decide_after_commit(attempt, decision, false, effects);
            }
            CommitMessage::Decide { attempt, decision, is_recovered } => {
                self.apply_decision(attempt, decision, is_recovered, effects)
            }
            CommitMessage::Propose { attempt, proposal } => {
                let ballot = proposal.ballot;
                let Some(prepared) = self.prepared.get_mut(attempt) else {
                    return self.send_final_state(attempt, ballot.timeline, effects);
                };
                let (answer, voter) = (prepared.handle_proposal(proposal, effects), prepared.get_voter());
                let message = CommitMessage::Answer { attempt, ballot, voter, answer };
                send([ballot.timeline], &message, Gate::Commit, effects);
            }
            CommitMessage::Answer { attempt, ballot, voter, answer } => {
                self.handle_answer(attempt, ballot, voter, answer, effects)
            }
            // The caller starts the recovery that the first two ask for.
            CommitMessage::Recover { attempt }
            | CommitMessage::RequestDecision { attempt, .. }
            | CommitMessage::Inquire { attempt, .. }
                if self.prepared.contains(attempt) => {}
            CommitMessage::Recover { attempt } => self.closed.insert(attempt),
            CommitMessage::RequestDecision { attempt, participant } => {
                self.send_final_state(attempt, participant, effects)
            }
            CommitMessage::Inquire { attempt, acceptor } => {
                self.closed.insert(attempt);
                let finished = CommitMessage::Finished { attempt, participant: self.timeline };
                send([acceptor], &finished, Gate::DeferredCommit, effects);
            }
            CommitMessage::Finished { attempt, participant } => {
                self.records.handle_finished(attempt, participant, effects)
            }
            CommitMessage::PromiseWitness { .. } => {}
        }
    }

    fn assert_has_not_voted(&self, attempt: AttemptId) {
        let has_voted = self.closed.contains(attempt) || self.prepared.contains(attempt);
        assert!(!has_voted, "second vote of timeline={} for attempt={attempt:?}", self.timeline);
    }

    /// Returns `None` unless `attempt` is prepared here, and its acceptor takes `decision` in `ballot`.
    fn accept_value(
        &mut self,
        attempt: AttemptId,
        ballot: Ballot,
        decision: Decision,
        effects: &mut Vec<Effect>,
    ) -> Option<Voter> {
        let prepared = self.prepared.get_mut(attempt)?;
        let answer = prepared.handle_proposal(Proposal { ballot, decision: Some(decision) }, effects);
        (answer == Answer::Accepted).then(|| prepared.get_voter())
    }

    fn handle_answer(
        &mut self,
        attempt: AttemptId,
        ballot: Ballot,
        voter: Voter,
        answer: Answer,
        effects: &mut Vec<Effect>,
    ) {
        let Some(prepared) = self.prepared.get_mut(attempt) else { return };
        let Some(root_ballot) = &mut prepared.root_ballot else { return };
        let previous = prepared.acceptor.clone();
        match root_ballot.handle_answer(ballot, voter, answer, &mut prepared.acceptor) {
            Some(BallotStatus::Propose(_)) => {
                prepared.store_acceptor(&previous, effects);
                self.continue_recovery(attempt, effects);
            }
            Some(BallotStatus::Chosen(decision)) => self.apply_decision(attempt, decision, true, effects),
            None => {}
        }
    }

    /// For a decision that rests on this leader's acceptor, which may not be durable yet, or may be that of a deposed leader.
    fn decide_after_commit(
        &self,
        attempt: AttemptId,
        decision: Decision,
        is_recovered: bool,
        effects: &mut Vec<Effect>,
    ) {
        send([self.timeline], &CommitMessage::Decide { attempt, decision, is_recovered }, Gate::Commit, effects);
    }

    fn apply_decision(
        &mut self,
        attempt: AttemptId,
        decision: Decision,
        is_recovered: bool,
        effects: &mut Vec<Effect>,
    ) {
        self.closed.insert(attempt);
        let Some(prepared) = self.prepared.remove(attempt) else { return };
        if is_recovered {
            self.record_recovery(prepared.vote.descriptor, decision, effects);
        }
        // It is the last effect, because the work that waits for its locks can end the log entry.
        effects.push(Effect::ApplyDecision { attempt, decision, is_recovered });
    }

    /// Only the root talks to all participants, so the messages of a recovery stay linear in their number.
    fn record_recovery(&mut self, descriptor: Descriptor, decision: Decision, effects: &mut Vec<Effect>) {
        let Descriptor { id: attempt, participants, root } = descriptor;
        let mut dependents = if root == self.timeline { participants.to_vec() } else { vec![root] };
        dependents.retain(|&timeline| timeline != self.timeline);
        let message = CommitMessage::Decide { attempt, decision, is_recovered: true };
        send(dependents.iter().copied(), &message, Gate::Open, effects);
        if root == self.timeline {
            effects.push(Effect::Send(Outgoing::Executor(attempt, Report::Interrupted), Gate::Open));
        }
        let record = Record { attempt, dependents: Participants::new(dependents), ballot: Ballot::default(), decision };
        self.records.store_record(record, effects);
    }

    /// `attempt` must not be prepared here.
    fn send_final_state(&mut self, attempt: AttemptId, recipient: TimelineId, effects: &mut Vec<Effect>) {
        self.closed.insert(attempt);
        let message = match self.records.get_record(attempt) {
            Some(record) => CommitMessage::Decide { attempt, decision: record.decision, is_recovered: true },
            None => CommitMessage::Closed { attempt },
        };
        send([recipient], &message, Gate::Commit, effects);
    }
}
