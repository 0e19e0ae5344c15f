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
//! - Vote for a batch only if [`Site::can_link`] holds for each member, and with a timestamp not below their votes'.
//! - When leadership ends, drop the site and its gated messages.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, TimelineId, Timestamp, prefetch::prefetch_value};

use crate::{
    AcceptorRecord, AttemptId, Ballot, CommitMessage, Decision, Descriptor, QUORUM_SIZE, Report, Role,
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
        /// Replaces the prepared writes.
        amendment: Option<Bytes>,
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
    /// The batch of a member, once an acceptor has named it.
    batch: Option<Descriptor>,
    recovery: Option<Recovery>,
}

impl Prepared {
    fn new(vote: PreparedVote) -> Self {
        Self { vote, batch: None, recovery: None }
    }

    /// Returns the attempt under whose name it is recovered.
    fn get_instance(&self) -> &Descriptor {
        self.batch.as_ref().unwrap_or(&self.vote.descriptor)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    timeline: TimelineId,
    epoch: Epoch,
    horizon: Timestamp,
    /// Shared by all attempts, because two members of one batch must not use the same ballot.
    highest_round: u32,
    prepared: BTreeMap<AttemptId, Prepared>,
    /// The batch of each member that is linked in `prepared`.
    prepared_links: BTreeMap<AttemptId, AttemptId>,
    /// Attempts above the horizon that this site has refused, decided or forgotten.
    closed: BTreeSet<AttemptId>,
    tallies: BTreeMap<AttemptId, VoteTally>,
    acceptors: BTreeMap<AttemptId, Acceptor>,
    /// The batch of each member that is linked in `acceptors`.
    acceptor_links: BTreeMap<AttemptId, AttemptId>,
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
        let mut site = Self {
            timeline,
            epoch,
            horizon: clock,
            highest_round: 0,
            prepared: BTreeMap::new(),
            prepared_links: BTreeMap::new(),
            closed: BTreeSet::new(),
            tallies: BTreeMap::new(),
            acceptors: BTreeMap::new(),
            acceptor_links: BTreeMap::new(),
        };
        votes.into_iter().for_each(|vote| site.insert_prepared(vote));
        records.into_iter().for_each(|record| site.insert_acceptor(record));
        site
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

    /// Returns true if `member` may be put into a batch that is prepared here now.
    pub fn can_link(&self, member: AttemptId) -> bool {
        !self.is_closed(member) && !self.prepared_links.contains_key(&member)
    }

    /// Answers the executor of a member that this site, its linker, will put into no further batch.
    pub fn refuse_link(&mut self, member: AttemptId, effects: &mut Vec<Effect>) {
        if self.can_link(member) {
            self.vote_aborted(member, effects);
        } else {
            effects.push(Effect::Report { attempt: member, report: Report::Closed, gate: Gate::Open });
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
        let Descriptor { participants, role, .. } = &vote.descriptor;
        assert!(
            !matches!(role, Role::Batch(_)) || participants.get_count() == 1,
            "batch={attempt:?} has participants={:?} instead of only its linker",
            participants.to_vec()
        );
        vote.descriptor.links().iter().for_each(|link| self.assert_has_not_voted(link.member));
        send_vote(&vote, effects);
        self.insert_prepared(vote);
    }

    pub fn vote_aborted(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.assert_has_not_voted(attempt);
        self.close(attempt);
        effects.push(Effect::Report { attempt, report: Report::Refused, gate: Gate::Commit });
    }

    /// Starts a ballot, if `attempt` is prepared here. A ballot that can still succeed is repeated instead, so that a slow
    /// site keeps its progress.
    pub fn start_recovery(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.get_mut(&attempt) else { return };
        let recovery = prepared.recovery.take().filter(|recovery| !recovery.is_superseded).unwrap_or_else(|| {
            self.highest_round += 1;
            Recovery::new(Ballot { round: self.highest_round, timeline: self.timeline, epoch: self.epoch })
        });
        // If the vote for a batch is lost with this leadership, the next leader may link its members in another.
        let gate = if prepared.vote.descriptor.links().is_empty() { Gate::Open } else { Gate::Commit };
        let descriptor = prepared.get_instance();
        broadcast(descriptor.acceptors, &recovery.create_request(descriptor), gate, effects);
        prepared.recovery = Some(recovery);
    }

    /// Asks the participants that are not known to have finished, if this site has an acceptor record for `attempt`.
    pub fn inquire(&self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let Some(acceptor) = self.acceptors.get(&attempt) else { return };
        effects.extend(acceptor.unfinished.iter().map(|&(attempt, timeline)| {
            let message = CommitMessage::Inquire { attempt, acceptor: self.timeline };
            Effect::Send { timeline, message, gate: Gate::Open }
        }));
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
                if let Some(prepared) = self.find_proposer(attempt, ballot)
                    && let Some(recovery) = &mut prepared.recovery
                    && let Some(decision) = recovery.handle_promise(ballot, acceptor, accepted)
                {
                    let descriptor = prepared.get_instance();
                    let message = CommitMessage::Phase2a { descriptor: descriptor.clone(), ballot, decision };
                    broadcast(descriptor.acceptors, &message, Gate::Open, effects);
                }
            }
            CommitMessage::Phase2b { attempt, ballot, acceptor } => {
                if let Some(prepared) = self.find_proposer(attempt, ballot)
                    && let Some(recovery) = &mut prepared.recovery
                    && let Some(decision) = recovery.handle_acceptance(ballot, acceptor)
                {
                    let descriptor = prepared.get_instance().clone();
                    self.announce_decision(&descriptor, decision, effects);
                }
            }
            CommitMessage::Rejected { attempt, ballot, promised } => {
                self.highest_round = self.highest_round.max(promised.round);
                // A hot row is locked meanwhile. Every other proposer waits for its timeout, so no two keep interrupting each other.
                let is_linker = self.get_vote(attempt).is_some_and(|vote| !vote.descriptor.links().is_empty());
                if self.supersede_ballot(attempt, ballot).is_some() && is_linker {
                    self.start_recovery(attempt, effects);
                }
            }
            CommitMessage::Linked { member, ballot, batch } => {
                if let Some(prepared) = self.supersede_ballot(member, ballot) {
                    prepared.batch = Some(batch);
                    self.start_recovery(member, effects);
                }
            }
            // The linker finishes only by a decision under the batch's name, because the member's records then go.
            CommitMessage::Decide { attempt, .. } if self.prepared_links.contains_key(&attempt) => {
                self.request_recovery(attempt, effects)
            }
            CommitMessage::Decide { attempt, decision, amendment } => {
                self.decide(attempt, decision, amendment, effects)
            }
            CommitMessage::Recover { attempt } => self.request_recovery(attempt, effects),
            CommitMessage::Inquire { attempt, acceptor } => {
                if !self.prepared.contains_key(&attempt) && !self.prepared_links.contains_key(&attempt) {
                    self.finish(attempt, acceptor, effects);
                }
            }
            CommitMessage::Finished { attempt, participant } => {
                for record_id in [Some(attempt), self.acceptor_links.get(&attempt).copied()].into_iter().flatten() {
                    self.handle_finished(record_id, (attempt, participant), effects);
                }
            }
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
        let has_voted = !self.can_link(attempt) || self.prepared.contains_key(&attempt);
        assert!(!has_voted, "second vote of timeline={} for attempt={attempt:?}", self.timeline);
    }

    fn insert_prepared(&mut self, vote: PreparedVote) {
        self.prepared_links.extend(vote.descriptor.links().iter().map(|link| (link.member, vote.descriptor.id)));
        self.prepared.insert(vote.descriptor.id, Prepared::new(vote));
    }

    fn insert_acceptor(&mut self, record: AcceptorRecord) {
        self.acceptor_links.extend(record.descriptor.links().iter().map(|link| (link.member, record.descriptor.id)));
        self.acceptors.insert(record.descriptor.id, Acceptor::new(record));
    }

    fn request_recovery(&mut self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        let attempt = self.prepared_links.get(&attempt).copied().unwrap_or(attempt);
        match self.prepared.get(&attempt) {
            Some(Prepared { recovery: None, .. }) => self.start_recovery(attempt, effects),
            Some(_) => {}
            None => self.close(attempt),
        }
    }

    /// Returns the prepared attempt that is being recovered with `ballot`, under the name `instance`.
    fn find_proposer(&mut self, instance: AttemptId, ballot: Ballot) -> Option<&mut Prepared> {
        let has_ballot =
            |prepared: &&mut Prepared| prepared.recovery.as_ref().is_some_and(|recovery| recovery.ballot == ballot);
        if self.prepared.contains_key(&instance) {
            self.prepared.get_mut(&instance).filter(has_ballot)
        } else {
            self.prepared.values_mut().find(has_ballot)
        }
    }

    /// Like [`Self::find_proposer`], for a ballot that an acceptor has refused.
    fn supersede_ballot(&mut self, instance: AttemptId, ballot: Ballot) -> Option<&mut Prepared> {
        let prepared = self.find_proposer(instance, ballot)?;
        prepared.recovery.as_mut()?.is_superseded = true;
        Some(prepared)
    }

    /// Ends a recovery.
    fn announce_decision(&mut self, descriptor: &Descriptor, decision: Decision, effects: &mut Vec<Effect>) {
        for (attempt, timeline, amendment) in descriptor.iter_voters() {
            let amendment = amendment.filter(|_| decision != Decision::Abort).cloned();
            if timeline == self.timeline {
                self.decide(attempt, decision, amendment, effects);
            } else {
                let message = CommitMessage::Decide { attempt, decision, amendment };
                effects.push(Effect::Send { timeline, message, gate: Gate::Open });
            }
        }
        let attempts = std::iter::once(descriptor.id).chain(descriptor.links().iter().map(|link| link.member));
        effects.extend(attempts.map(|attempt| Effect::Report { attempt, report: Report::Closed, gate: Gate::Open }));
    }

    fn decide(&mut self, attempt: AttemptId, decision: Decision, amendment: Option<Bytes>, effects: &mut Vec<Effect>) {
        let Some(prepared) = self.prepared.remove(&attempt) else { return self.close(attempt) };
        for link in prepared.vote.descriptor.links() {
            self.prepared_links.remove(&link.member);
            self.close(link.member);
        }
        effects.push(Effect::ApplyDecision { attempt, decision, amendment });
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
        // A higher ballot is promised under the name of a member, or was before the member was forgotten. The batch's
        // recovery can have taken over its `Abort` from the third acceptor, without this one hearing of the batch.
        if descriptor
            .links()
            .iter()
            .any(|link| self.acceptors.contains_key(&link.member) || self.is_closed(link.member))
        {
            return effects.push(Effect::Report { attempt, report: Report::Closed, gate: Gate::Open });
        }
        let ballot = Ballot::default();
        let record =
            AcceptorRecord { descriptor, promised: ballot, accepted: Some((ballot, Decision::Commit(timestamp))) };
        self.insert_acceptor(record.clone());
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
        let refuse = |message| Effect::Send { timeline: ballot.timeline, message, gate: Gate::Open };
        if let Some(batch) = self.acceptor_links.get(&attempt) {
            let batch = self.acceptors[batch].record.descriptor.clone();
            return effects.push(refuse(CommitMessage::Linked { member: attempt, ballot, batch }));
        }
        self.tallies.remove(&attempt);
        let is_new = !self.acceptors.contains_key(&attempt);
        // The state under the names of a batch's members does not change once the batch has a record.
        let names =
            std::iter::once(attempt).chain(descriptor.links().iter().map(|link| link.member).filter(|_| is_new));
        let records = names.filter_map(|name| self.acceptors.get(&name)).map(|acceptor| &acceptor.record);
        let promised = records.clone().map(|record| record.promised).max().unwrap_or_default();
        if ballot < promised {
            return effects.push(refuse(CommitMessage::Rejected { attempt, ballot, promised }));
        }
        if is_new {
            let accepted = records.filter_map(|record| record.accepted).max_by_key(|&(ballot, _)| ballot);
            self.insert_acceptor(AcceptorRecord { descriptor, promised, accepted });
        }
        let record = &mut self.acceptors.get_mut(&attempt).expect("the record exists").record;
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

    fn handle_finished(&mut self, attempt: AttemptId, voter: (AttemptId, TimelineId), effects: &mut Vec<Effect>) {
        let Some(acceptor) = self.acceptors.get_mut(&attempt) else { return };
        acceptor.unfinished.remove(&voter);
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
        if let Some(acceptor) = self.acceptors.remove(&attempt) {
            acceptor.record.descriptor.links().iter().for_each(|link| _ = self.acceptor_links.remove(&link.member));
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
    if matches!(descriptor.role, Role::Member { .. }) {
        let report = Report::Prepared { participant_index, timestamp };
        return effects.push(Effect::Report { attempt: descriptor.id, report, gate: Gate::Commit });
    }
    for &timeline in &descriptor.acceptors[..QUORUM_SIZE] {
        let attempt = descriptor.id;
        let descriptor = (participant_index == 0).then(|| descriptor.clone());
        let message = CommitMessage::Vote { attempt, participant_index, timestamp, descriptor };
        effects.push(Effect::Send { timeline, message, gate: Gate::Commit });
    }
}

fn broadcast(
    timelines: impl IntoIterator<Item = TimelineId>,
    message: &CommitMessage,
    gate: Gate,
    effects: &mut Vec<Effect>,
) {
    let create_effect = |timeline| Effect::Send { timeline, message: message.clone(), gate };
    effects.extend(timelines.into_iter().map(create_effect));
}
