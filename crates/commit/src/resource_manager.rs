//! The leader of one timeline, as participant, root and acceptor.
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

use std::collections::BTreeMap;

use vatline_model::{Epoch, TimelineId, Timestamp, prefetch::prefetch_value};

use crate::{
    AttemptId, CommitMessage, Conclusion, Decision, Descriptor, Effect, Gate, HolderMessage, Outgoing, Participants,
    PreparedVote, Proposal, Record, RecordState, Vote, Voter,
    closed::ClosedIds,
    paxos::{BallotStatus, Proposer},
    tally::Tally,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The caller must now validate, and call [`ResourceManager::vote_prepared`] or [`ResourceManager::vote_aborted`].
    New,
    /// The resource manager has seen the attempt, or it is below the horizon. The effects hold the answer.
    Answered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Recovery {
    /// No decision is permitted yet. Only the root gets votes for the tally.
    Polling(Tally),
    Proposing(Proposer),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Prepared {
    vote: PreparedVote,
    recovery: Option<Box<Recovery>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StoredRecord {
    state: RecordState,
    /// Sorted. It is not durable: a new leader inquires again.
    unfinished: Vec<TimelineId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ResourceManager {
    timeline: TimelineId,
    epoch: Epoch,
    prepared: BTreeMap<AttemptId, Prepared>,
    /// The attempts that this resource manager will not prepare.
    closed: ClosedIds,
    records: BTreeMap<AttemptId, StoredRecord>,
}

impl ResourceManager {
    /// Starts an epoch from the committed log, whose highest clock is `clock`.
    pub fn new(
        timeline: TimelineId,
        epoch: Epoch,
        clock: Timestamp,
        votes: impl IntoIterator<Item = PreparedVote>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let restore_vote = |vote: PreparedVote| (vote.descriptor.id, Prepared { vote, recovery: None });
        let restore_record = |Record { attempt, participants, state }| {
            (attempt, StoredRecord { state, unfinished: participants.to_vec() })
        };
        Self {
            timeline,
            epoch,
            prepared: votes.into_iter().map(restore_vote).collect(),
            closed: ClosedIds::new(clock),
            records: records.into_iter().map(restore_record).collect(),
        }
    }

    pub fn get_vote(&self, attempt: AttemptId) -> Option<&PreparedVote> {
        self.prepared.get(&attempt).map(|prepared| &prepared.vote)
    }

    /// Returns true if `attempt` is being recovered here, and no evidence has permitted a decision yet.
    pub fn is_polling(&self, attempt: AttemptId) -> bool {
        let recovery = self.prepared.get(&attempt).and_then(|prepared| prepared.recovery.as_deref());
        matches!(recovery, Some(Recovery::Polling(_)))
    }

    pub fn get_horizon(&self) -> Timestamp {
        self.closed.get_horizon()
    }

    pub fn has_record(&self, attempt: AttemptId) -> bool {
        self.records.contains_key(&attempt)
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    /// Loads the first entry of each table into the CPU cache. It has no other effect.
    #[inline]
    pub fn prefetch_attempts(&self) {
        [self.prepared.keys().next(), self.records.keys().next()].into_iter().flatten().for_each(prefetch_value);
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    /// The first step of handling a request to prepare.
    pub fn admit_prepare(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) -> Admission {
        if let Some(prepared) = self.prepared.get(&attempt) {
            send_vote(&prepared.vote, effects);
        } else if self.closed.contains(attempt) {
            // Not a vote: the resource manager may have prepared and committed the attempt before.
            effects.push(Effect::Send(Outgoing::Executor(attempt, Conclusion::Unknown), Gate::Open));
        } else {
            return Admission::New;
        }
        Admission::Answered
    }

    /// The caller stores `vote` with the attempt's writes, and holds its locks until [`Effect::ApplyDecision`].
    pub fn vote_prepared(&mut self, vote: PreparedVote, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(vote.descriptor.id);
        send_vote(&vote, effects);
        self.prepared.insert(vote.descriptor.id, Prepared { vote, recovery: None });
    }

    pub fn vote_aborted(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(attempt);
        self.closed.insert(attempt);
        effects.push(Effect::Send(Outgoing::Executor(attempt, Conclusion::Aborted), Gate::Commit));
    }

    /// Starts the recovery of `attempt` or repeats its current requests, if it is prepared here.
    pub fn continue_recovery(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(Prepared { vote, recovery }) = self.prepared.get_mut(&attempt) else { return };
        let (descriptor, participant) = (&vote.descriptor, self.timeline);
        let root = descriptor.get_root();
        if participant != root {
            send([root], &CommitMessage::RequestDecision { attempt, participant }, Gate::Open, effects);
        }
        match &mut **recovery.get_or_insert_with(|| Box::new(Recovery::Polling(Tally::default()))) {
            Recovery::Polling(tally) => {
                for &holder in descriptor.holders.iter().chain([&attempt.get_process()]) {
                    let fence = HolderMessage::Fence { attempt, participant };
                    effects.push(Effect::Send(Outgoing::Holder(holder, fence), Gate::Open));
                }
                let request = CommitMessage::RequestPermit { attempt, participant };
                send(descriptor.acceptors[1..].iter().copied(), &request, Gate::Open, effects);
                if participant == root {
                    tally.add_vote(create_vote(vote));
                    let voters = (0..).zip(descriptor.participants.to_vec());
                    let missing = voters.filter(|&(index, _)| !tally.has_vote(index)).map(|(_, timeline)| timeline);
                    send(missing, &CommitMessage::Poll { attempt, root }, Gate::Open, effects);
                }
            }
            Recovery::Proposing(proposer) => send_proposal(descriptor, proposer.renew_proposal(0), effects),
        }
    }

    /// Asks the participants that are not known to have finished, if this resource manager has a record of `attempt`.
    pub fn inquire(&self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(record) = self.records.get(&attempt) else { return };
        if matches!(record.state, RecordState::Committed(_)) {
            self.send_logged_decision(attempt, record.unfinished.iter().copied(), effects);
        }
        let inquiry = CommitMessage::Inquire { attempt, acceptor: self.timeline };
        send(record.unfinished.iter().copied(), &inquiry, Gate::Open, effects);
    }

    pub fn handle_message(&mut self, message: CommitMessage, effects: &mut Vec<Effect>) {
        match message {
            CommitMessage::Decide { attempt, decision } => self.apply_decision(attempt, decision, effects),
            CommitMessage::Finished { attempt, participant } => self.handle_finished(attempt, participant, effects),
            CommitMessage::Inquire { attempt, .. } if self.prepared.contains_key(&attempt) => {}
            CommitMessage::Inquire { attempt, acceptor } => {
                self.send_finished(attempt, acceptor, Gate::DeferredCommit, effects)
            }
            CommitMessage::RequestDecision { attempt, participant } if !self.prepared.contains_key(&attempt) => {
                self.closed.insert(attempt);
                self.send_logged_decision(attempt, [participant], effects);
            }
            CommitMessage::Recover { attempt } | CommitMessage::RequestDecision { attempt, .. } => {
                match self.prepared.get(&attempt) {
                    Some(Prepared { recovery: None, .. }) => self.continue_recovery(attempt, effects),
                    Some(_) => {}
                    None => self.closed.insert(attempt),
                }
            }
            CommitMessage::Poll { attempt, root } => match self.get_vote(attempt).map(create_vote) {
                Some(vote) => send([root], &CommitMessage::Prepared { attempt, vote }, Gate::Commit, effects),
                None => self.send_finished(attempt, root, Gate::Commit, effects),
            },
            CommitMessage::Prepared { attempt, vote } => {
                if let Some((_, Recovery::Polling(tally))) = self.find_recovery(attempt)
                    && let Some(timestamp) = tally.add_vote(vote)
                {
                    self.start_proposing(attempt, Decision::Commit(timestamp), effects);
                }
            }
            CommitMessage::RequestPermit { attempt, participant } => {
                if let Some(StoredRecord { state: RecordState::Accepting(acceptor), .. }) = self.records.get(&attempt)
                    && let Some((_, decision)) = acceptor.accepted
                {
                    send([participant], &CommitMessage::Permit { attempt, decision }, Gate::Open, effects);
                }
            }
            CommitMessage::Permit { attempt, decision } => self.start_proposing(attempt, decision, effects),
            CommitMessage::Propose { attempt, participants, proposal } => {
                self.handle_proposal(attempt, participants, proposal, effects)
            }
            CommitMessage::Answer { attempt, ballot, acceptor, answer } => {
                let Some((descriptor, Recovery::Proposing(proposer))) = self.find_recovery(attempt) else { return };
                match proposer.handle_answer(ballot, acceptor, answer) {
                    Some(BallotStatus::Propose(proposal)) => send_proposal(descriptor, proposal, effects),
                    Some(BallotStatus::Chosen(decision)) => {
                        let others = descriptor.participants.to_vec().into_iter().filter(|&id| id != ballot.timeline);
                        send(others, &CommitMessage::Decide { attempt, decision }, Gate::Open, effects);
                        self.apply_decision(attempt, decision, effects);
                        effects.push(Effect::Send(Outgoing::Executor(attempt, Conclusion::Unknown), Gate::Open));
                    }
                    None => {}
                }
            }
        }
        release_if_empty(&mut self.prepared);
        release_if_empty(&mut self.records);
    }

    fn assert_has_not_voted(&self, attempt: AttemptId) {
        let has_voted = self.closed.contains(attempt) || self.prepared.contains_key(&attempt);
        assert!(!has_voted, "second vote of timeline={} for attempt={attempt:?}", self.timeline);
    }

    fn find_recovery(&mut self, attempt: AttemptId) -> Option<(&Descriptor, &mut Recovery)> {
        let Prepared { vote, recovery } = self.prepared.get_mut(&attempt)?;
        Some((&vote.descriptor, recovery.as_deref_mut()?))
    }

    /// Ends the polling of a recovery with the evidence that `permitted_decision` does not contradict ballot 0.
    fn start_proposing(&mut self, attempt: AttemptId, permitted_decision: Decision, effects: &mut Vec<Effect>) {
        let mut proposer = Proposer::new(self.timeline, self.epoch, permitted_decision);
        if let Some((descriptor, recovery @ Recovery::Polling(_))) = self.find_recovery(attempt) {
            send_proposal(descriptor, proposer.renew_proposal(0), effects);
            *recovery = Recovery::Proposing(proposer);
        }
    }

    fn apply_decision(&mut self, attempt: AttemptId, decision: Decision, effects: &mut Vec<Effect>) {
        self.closed.insert(attempt);
        let Some(Prepared { vote: PreparedVote { descriptor, .. }, .. }) = self.prepared.remove(&attempt) else {
            return;
        };
        effects.push(Effect::ApplyDecision { attempt, decision });
        let Decision::Commit(timestamp) = decision else { return };
        if descriptor.get_root() != self.timeline {
            return self.send_finished(attempt, descriptor.get_root(), Gate::DeferredCommit, effects);
        }
        let (participants, state) = (descriptor.participants, RecordState::Committed(timestamp));
        let mut unfinished = participants.to_vec();
        unfinished.retain(|&timeline| timeline != self.timeline);
        let record = Record { attempt, participants, state: state.clone() };
        effects.push(Effect::StoreRecord { record, is_new: !self.has_record(attempt) });
        send(unfinished.iter().copied(), &CommitMessage::Decide { attempt, decision }, Gate::Commit, effects);
        self.records.insert(attempt, StoredRecord { state, unfinished });
    }

    /// Only for the root of `attempt`, once it is not prepared.
    fn send_logged_decision(
        &self,
        attempt: AttemptId,
        participants: impl IntoIterator<Item = TimelineId>,
        effects: &mut Vec<Effect>,
    ) {
        let decision = match self.records.get(&attempt).map(|record| &record.state) {
            Some(&RecordState::Committed(timestamp)) => Decision::Commit(timestamp),
            _ => Decision::Abort,
        };
        send(participants, &CommitMessage::Decide { attempt, decision }, Gate::Commit, effects);
    }

    fn send_finished(&mut self, attempt: AttemptId, recipient: TimelineId, gate: Gate, effects: &mut Vec<Effect>) {
        self.closed.insert(attempt);
        send([recipient], &CommitMessage::Finished { attempt, participant: self.timeline }, gate, effects);
    }

    fn handle_proposal(
        &mut self,
        attempt: AttemptId,
        participants: Participants,
        proposal: Proposal,
        effects: &mut Vec<Effect>,
    ) {
        let (ballot, is_new) = (proposal.ballot, !self.has_record(attempt));
        let create_record =
            || StoredRecord { state: RecordState::Accepting(Box::default()), unfinished: participants.to_vec() };
        let state = &mut self.records.entry(attempt).or_insert_with(create_record).state;
        let RecordState::Accepting(acceptor) = state else {
            return self.send_logged_decision(attempt, [ballot.timeline], effects);
        };
        let answer = acceptor.handle_proposal(proposal);
        effects.push(Effect::StoreRecord { record: Record { attempt, participants, state: state.clone() }, is_new });
        let message = CommitMessage::Answer { attempt, ballot, acceptor: self.timeline, answer };
        send([ballot.timeline], &message, Gate::Commit, effects);
    }

    fn handle_finished(&mut self, attempt: AttemptId, participant: TimelineId, effects: &mut Vec<Effect>) {
        if self.get_vote(attempt).is_some_and(|vote| vote.descriptor.get_root() == self.timeline) {
            self.start_proposing(attempt, Decision::Abort, effects);
        }
        let Some(record) = self.records.get_mut(&attempt) else { return };
        if let Ok(index) = record.unfinished.binary_search(&participant) {
            record.unfinished.remove(index);
        }
        if record.unfinished.is_empty() {
            self.records.remove(&attempt);
            effects.push(Effect::DeleteRecord { attempt });
        }
    }
}

/// An empty map keeps its last node, which would cost every later lookup a cache miss.
fn release_if_empty<V>(map: &mut BTreeMap<AttemptId, V>) {
    if map.is_empty() {
        map.clear();
    }
}

fn create_vote(vote: &PreparedVote) -> Vote {
    let voter = Voter { index: vote.participant_index, count: vote.descriptor.participants.get_count() as u32 };
    Vote { voter, timestamp: vote.timestamp }
}

fn send_vote(prepared: &PreparedVote, effects: &mut Vec<Effect>) {
    let (attempt, holders, vote) = (prepared.descriptor.id, &prepared.descriptor.holders, create_vote(prepared));
    let mut send_to_holder = |process, holder| {
        let message = HolderMessage::Vote { attempt, vote, holder };
        effects.push(Effect::Send(Outgoing::Holder(process, message), Gate::Commit));
    };
    for (index, &process) in (0..).zip(holders) {
        send_to_holder(process, Some(Voter { index, count: holders.len() as u32 }));
    }
    if holders.is_empty() {
        send_to_holder(attempt.get_process(), None);
    }
}

fn send_proposal(descriptor: &Descriptor, proposal: Proposal, effects: &mut Vec<Effect>) {
    // What the root has polled is evidence only if its own vote is durable, and no successor has logged a commit.
    let is_gated = proposal.decision.is_none() && proposal.ballot.timeline == descriptor.get_root();
    let participants = descriptor.participants.clone();
    let message = CommitMessage::Propose { attempt: descriptor.id, participants, proposal };
    send(descriptor.acceptors, &message, if is_gated { Gate::Commit } else { Gate::Open }, effects);
}

fn send(
    timelines: impl IntoIterator<Item = TimelineId>,
    message: &CommitMessage,
    gate: Gate,
    effects: &mut Vec<Effect>,
) {
    let create_effect = |timeline| Effect::Send(Outgoing::Timeline(timeline, message.clone()), gate);
    effects.extend(timelines.into_iter().map(create_effect));
}
