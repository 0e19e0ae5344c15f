//! The leader of one timeline, as participant and as acceptor.
//!
//! # The horizon
//! A site that has finished with an attempt must never prepare it or accept its ballot-0 votes. It keeps such attempts
//! in memory until the horizon passes their start, and refuses both below the horizon. Nothing is stored for a finished
//! attempt: every log entry carries the leader's clock, which is above the start of every attempt that it has seen, and
//! the next leader begins with that clock as its horizon. Recovery ballots ignore the horizon.
//!
//! # The caller's obligations
//! - Execute the effects of one call in order, with their writes in one log entry.
//! - Honor each [`Gate`]. A gated message needs a log entry even if there is nothing else to write, and the clock of
//!   that entry is at least the `start` of every attempt that has been passed to the site.
//! - When leadership ends, drop the site and its gated messages.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, TimelineId, Timestamp, prefetch::prefetch_value};

use crate::{
    AcceptorRecord, AttemptId, Ballot, CommitMessage, Decision, Descriptor, QUORUM_SIZE, Report,
    acceptor::{Acceptor, VoteTally},
    recovery::Recovery,
};

/// The condition on which a message may leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    Open,
    /// Once a log entry that follows all earlier effects is committed.
    Commit,
    /// Like `Commit`, but no client waits for the message, so both the entry and the message may be delayed.
    DeferredCommit,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Send {
        timeline: TimelineId,
        message: CommitMessage,
        gate: Gate,
    },
    Report {
        attempt: AttemptId,
        report: Report,
        gate: Gate,
    },
    /// `is_new` is true if no record of the attempt is stored.
    StoreAcceptorRecord {
        record: AcceptorRecord,
        is_new: bool,
    },
    DeleteAcceptorRecord {
        attempt: AttemptId,
    },
    /// Delete the prepared record, apply its writes if `decision` commits, and release its locks.
    ApplyDecision {
        attempt: AttemptId,
        decision: Decision,
    },
}

/// The durable part of a `Prepared` vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PreparedVote {
    pub descriptor: Descriptor,
    pub participant_index: u32,
    pub timestamp: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The caller must now validate, and call [`Site::vote_prepared`] or [`Site::vote_aborted`].
    New,
    /// The site has seen the attempt, or it is below the horizon. The effects hold the answer.
    Answered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Prepared {
    vote: PreparedVote,
    highest_round: u32,
    recovery: Option<Recovery>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    timeline: TimelineId,
    epoch: Epoch,
    horizon: Timestamp,
    prepared: BTreeMap<AttemptId, Prepared>,
    /// Attempts above the horizon that this site has refused, decided or forgotten.
    closed: BTreeSet<AttemptId>,
    tallies: BTreeMap<AttemptId, VoteTally>,
    acceptors: BTreeMap<AttemptId, Acceptor>,
}

impl Site {
    /// Starts an epoch from the committed log, whose highest clock is `clock`.
    pub fn new(
        timeline: TimelineId,
        epoch: Epoch,
        clock: Timestamp,
        votes: impl IntoIterator<Item = PreparedVote>,
        records: impl IntoIterator<Item = AcceptorRecord>,
    ) -> Self {
        let restore_vote =
            |vote: PreparedVote| (vote.descriptor.id, Prepared { vote, highest_round: 0, recovery: None });
        Self {
            timeline,
            epoch,
            horizon: clock,
            prepared: votes.into_iter().map(restore_vote).collect(),
            closed: BTreeSet::new(),
            tallies: BTreeMap::new(),
            acceptors: records.into_iter().map(|record| (record.descriptor.id, Acceptor::new(record))).collect(),
        }
    }

    pub fn get_vote(&self, attempt: AttemptId) -> Option<&PreparedVote> {
        self.prepared.get(&attempt).map(|prepared| &prepared.vote)
    }

    pub fn get_horizon(&self) -> Timestamp {
        self.horizon
    }

    pub fn has_acceptor_record(&self, attempt: AttemptId) -> bool {
        self.acceptors.contains_key(&attempt)
    }

    /// Iterates over the attempts of which some ballot-0 votes are here, in memory only.
    pub fn iter_tallied_attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.tallies.keys().copied()
    }

    pub fn get_acceptor_record_count(&self) -> usize {
        self.acceptors.len()
    }

    /// Loads the first entry of each table into the CPU cache. It has no other effect.
    #[inline]
    pub fn prefetch_attempts(&self) {
        let Self { prepared, closed, tallies, acceptors, .. } = self;
        [prepared.keys().next(), closed.first(), tallies.keys().next(), acceptors.keys().next()]
            .into_iter()
            .flatten()
            .for_each(prefetch_value);
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        while self.closed.first().is_some_and(|attempt| attempt.start <= self.horizon) {
            self.closed.pop_first();
        }
        while self.tallies.first_key_value().is_some_and(|(attempt, _)| attempt.start <= self.horizon) {
            self.tallies.pop_first();
        }
    }

    /// The first step of handling a request to prepare.
    pub fn admit_prepare(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) -> Admission {
        if let Some(prepared) = self.prepared.get(&attempt) {
            send_vote(&prepared.vote, effects);
        } else if self.is_closed(attempt) {
            // Not a vote: the site may have prepared and committed the attempt before.
            effects.push(Effect::Report { attempt, report: Report::Closed, gate: Gate::Open });
        } else {
            return Admission::New;
        }
        Admission::Answered
    }

    /// The caller stores `vote` with the attempt's writes, and holds its locks until [`Effect::ApplyDecision`].
    pub fn vote_prepared(&mut self, vote: PreparedVote, effects: &mut Vec<Effect>) {
        let attempt = vote.descriptor.id;
        self.assert_has_not_voted(attempt);
        send_vote(&vote, effects);
        self.prepared.insert(attempt, Prepared { vote, highest_round: 0, recovery: None });
    }

    pub fn vote_aborted(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(attempt);
        self.close(attempt);
        effects.push(Effect::Report { attempt, report: Report::Refused, gate: Gate::Commit });
    }

    /// Starts a new ballot, if `attempt` is prepared here.
    pub fn start_recovery(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.get_mut(&attempt) else { return };
        prepared.highest_round += 1;
        let ballot = Ballot { round: prepared.highest_round, timeline: self.timeline, epoch: self.epoch };
        prepared.recovery = Some(Recovery::new(ballot));
        let descriptor = &prepared.vote.descriptor;
        broadcast(descriptor.acceptors, &CommitMessage::Phase1a { descriptor: descriptor.clone(), ballot }, effects);
    }

    /// Asks the participants that are not known to have finished, if this site has an acceptor record for `attempt`.
    pub fn inquire(&self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(acceptor) = self.acceptors.get(&attempt) else { return };
        let message = CommitMessage::Inquire { attempt, acceptor: self.timeline };
        broadcast(acceptor.unfinished.iter().copied(), &message, effects);
    }

    pub fn handle_message(&mut self, message: CommitMessage, effects: &mut Vec<Effect>) {
        match message {
            CommitMessage::Vote { attempt, participant_index, timestamp, descriptor } => {
                self.handle_vote(attempt, participant_index, timestamp, descriptor, effects);
            }
            CommitMessage::Phase1a { descriptor, ballot } => self.handle_proposal(descriptor, ballot, None, effects),
            CommitMessage::Phase2a { descriptor, ballot, decision } => {
                self.handle_proposal(descriptor, ballot, Some(decision), effects);
            }
            CommitMessage::Phase1b { attempt, ballot, acceptor, accepted } => {
                if let Some(Prepared { vote, recovery: Some(recovery), .. }) = self.prepared.get_mut(&attempt)
                    && let Some(decision) = recovery.handle_promise(ballot, acceptor, accepted)
                {
                    let message = CommitMessage::Phase2a { descriptor: vote.descriptor.clone(), ballot, decision };
                    broadcast(vote.descriptor.acceptors, &message, effects);
                }
            }
            CommitMessage::Phase2b { attempt, ballot, acceptor } => {
                if let Some(Prepared { vote, recovery: Some(recovery), .. }) = self.prepared.get_mut(&attempt)
                    && let Some(decision) = recovery.handle_acceptance(ballot, acceptor)
                {
                    let others = vote.descriptor.participants.to_vec().into_iter().filter(|&id| id != self.timeline);
                    broadcast(others, &CommitMessage::Decide { attempt, decision }, effects);
                    effects.push(Effect::Report { attempt, report: Report::Closed, gate: Gate::Open });
                    self.decide(attempt, decision, effects);
                }
            }
            CommitMessage::Rejected { attempt, promised } => {
                if let Some(prepared) = self.prepared.get_mut(&attempt) {
                    prepared.highest_round = prepared.highest_round.max(promised.round);
                }
            }
            CommitMessage::Decide { attempt, decision } => self.decide(attempt, decision, effects),
            CommitMessage::Recover { attempt } => match self.prepared.get(&attempt) {
                Some(Prepared { recovery: None, .. }) => self.start_recovery(attempt, effects),
                Some(_) => {}
                None => self.close(attempt),
            },
            CommitMessage::Inquire { attempt, acceptor } => {
                if !self.prepared.contains_key(&attempt) {
                    self.finish(attempt, acceptor, effects);
                }
            }
            CommitMessage::Finished { attempt, participant } => self.handle_finished(attempt, participant, effects),
            CommitMessage::Forget { attempt } => self.forget(attempt, effects),
        }
        release_if_empty(&mut self.tallies);
        release_if_empty(&mut self.prepared);
        release_if_empty(&mut self.acceptors);
    }

    fn is_closed(&self, attempt: AttemptId) -> bool {
        attempt.start <= self.horizon || self.closed.contains(&attempt)
    }

    fn close(&mut self, attempt: AttemptId) {
        self.tallies.remove(&attempt);
        if attempt.start > self.horizon {
            self.closed.insert(attempt);
        }
    }

    fn assert_has_not_voted(&self, attempt: AttemptId) {
        let has_voted = self.is_closed(attempt) || self.prepared.contains_key(&attempt);
        assert!(!has_voted, "second vote of timeline={} for attempt={attempt:?}", self.timeline);
    }

    fn decide(&mut self, attempt: AttemptId, decision: Decision, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.remove(&attempt) else { return self.close(attempt) };
        effects.push(Effect::ApplyDecision { attempt, decision });
        self.finish(attempt, prepared.vote.descriptor.acceptors[0], effects);
    }

    fn finish(&mut self, attempt: AttemptId, acceptor: TimelineId, effects: &mut Vec<Effect>) {
        self.close(attempt);
        let message = CommitMessage::Finished { attempt, participant: self.timeline };
        effects.push(Effect::Send { timeline: acceptor, message, gate: Gate::DeferredCommit });
    }

    fn handle_vote(
        &mut self,
        attempt: AttemptId,
        participant_index: u32,
        timestamp: Timestamp,
        descriptor: Option<Descriptor>,
        effects: &mut Vec<Effect>,
    ) {
        // A record means that ballot 0 is already accepted, or that a higher ballot is promised.
        if self.acceptors.contains_key(&attempt) {
            return;
        }
        if self.is_closed(attempt) {
            // A site that is above the horizon closed the attempt for a reason that also reaches the executor.
            if attempt.start <= self.horizon && descriptor.is_some() {
                effects.push(Effect::Report { attempt, report: Report::Closed, gate: Gate::Open });
            }
            return;
        }
        let tally = self.tallies.entry(attempt).or_default();
        let Some((descriptor, timestamp)) = tally.add_vote(participant_index, timestamp, descriptor) else { return };
        self.tallies.remove(&attempt);
        let ballot = Ballot::default();
        let record =
            AcceptorRecord { descriptor, promised: ballot, accepted: Some((ballot, Decision::Commit(timestamp))) };
        self.acceptors.insert(attempt, Acceptor::new(record.clone()));
        effects.push(Effect::StoreAcceptorRecord { record, is_new: true });
        let report = Report::Accepted { acceptor: self.timeline, timestamp };
        effects.push(Effect::Report { attempt, report, gate: Gate::Commit });
    }

    /// Handles phase 1a if `decision` is `None`, and phase 2a otherwise.
    fn handle_proposal(
        &mut self,
        descriptor: Descriptor,
        ballot: Ballot,
        decision: Option<Decision>,
        effects: &mut Vec<Effect>,
    ) {
        let (attempt, acceptor) = (descriptor.id, self.timeline);
        self.tallies.remove(&attempt);
        let is_new = !self.acceptors.contains_key(&attempt);
        let create_acceptor = || Acceptor::new(AcceptorRecord { descriptor, promised: ballot, accepted: None });
        let record = &mut self.acceptors.entry(attempt).or_insert_with(create_acceptor).record;
        if ballot < record.promised {
            let message = CommitMessage::Rejected { attempt, promised: record.promised };
            return effects.push(Effect::Send { timeline: ballot.timeline, message, gate: Gate::Open });
        }
        record.promised = ballot;
        let message = match decision {
            None => CommitMessage::Phase1b { attempt, ballot, acceptor, accepted: record.accepted },
            Some(decision) => {
                record.accepted = Some((ballot, decision));
                CommitMessage::Phase2b { attempt, ballot, acceptor }
            }
        };
        effects.push(Effect::StoreAcceptorRecord { record: record.clone(), is_new });
        effects.push(Effect::Send { timeline: ballot.timeline, message, gate: Gate::Commit });
    }

    fn handle_finished(&mut self, attempt: AttemptId, participant: TimelineId, effects: &mut Vec<Effect>) {
        let Some(acceptor) = self.acceptors.get_mut(&attempt) else { return };
        acceptor.unfinished.remove(&participant);
        if !acceptor.unfinished.is_empty() {
            return;
        }
        // The third acceptor has a record only after a recovery. If it is not told, it inquires.
        let is_recovered = acceptor.record.promised != Ballot::default();
        let acceptors = acceptor.record.descriptor.acceptors;
        let holders = if is_recovered { &acceptors[..] } else { &acceptors[..QUORUM_SIZE] };
        self.forget(attempt, effects);
        for &timeline in holders.iter().filter(|&&timeline| timeline != self.timeline) {
            effects.push(Effect::Send {
                timeline,
                message: CommitMessage::Forget { attempt },
                gate: Gate::DeferredCommit,
            });
        }
    }

    fn forget(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.close(attempt);
        if self.acceptors.remove(&attempt).is_some() {
            effects.push(Effect::DeleteAcceptorRecord { attempt });
        }
    }
}

/// An empty map keeps its last node, which would cost every later lookup a cache miss.
fn release_if_empty<V>(map: &mut BTreeMap<AttemptId, V>) {
    if map.is_empty() {
        map.clear();
    }
}

fn send_vote(vote: &PreparedVote, effects: &mut Vec<Effect>) {
    let &PreparedVote { ref descriptor, participant_index, timestamp } = vote;
    for &timeline in &descriptor.acceptors[..QUORUM_SIZE] {
        let attempt = descriptor.id;
        let descriptor = (participant_index == 0).then(|| descriptor.clone());
        let message = CommitMessage::Vote { attempt, participant_index, timestamp, descriptor };
        effects.push(Effect::Send { timeline, message, gate: Gate::Commit });
    }
}

fn broadcast(timelines: impl IntoIterator<Item = TimelineId>, message: &CommitMessage, effects: &mut Vec<Effect>) {
    let create_effect = |timeline| Effect::Send { timeline, message: message.clone(), gate: Gate::Open };
    effects.extend(timelines.into_iter().map(create_effect));
}
