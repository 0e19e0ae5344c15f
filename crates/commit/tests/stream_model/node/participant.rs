//! A leader of a timeline with branches.

use std::collections::BTreeMap;

use bytes::Bytes;
use vatline_commit::{
    AttemptId, Gate,
    stream::{
        BranchVote, Envelope, LastCommit, Participant, ParticipantEffect, ParticipantMessage, Promise,
        SequencerMessage, Slot, StreamId,
    },
};
use vatline_model::{TimelineId, Timestamp};

use super::{Input, Outbox, Packet, Vote, write_row};
use crate::topology::{Bug, Fault, INITIAL_CLOCK};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LoggedVote {
    pub vote: BranchVote,
    pub watermark: Slot,
    /// The length of [`ParticipantNode::applied`] at the vote, which stands for its snapshot of the rows.
    pub applied_count: usize,
    pub is_prepared: bool,
    pub is_aborted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ParticipantNode {
    participant: Participant,
    clock: Timestamp,
    pub timeline: TimelineId,
    pub votes: Vec<LoggedVote>,
    pub applied: Vec<(AttemptId, Slot, Option<Bytes>)>,
    pub promises: BTreeMap<StreamId, Promise>,
    pub last_commits: BTreeMap<StreamId, AttemptId>,
    pub exclusions: BTreeMap<AttemptId, BranchVote>,
}

impl ParticipantNode {
    pub fn new(timeline: TimelineId) -> Self {
        let participant = Participant::new(timeline, Timestamp(0), None, None, None, |_| LastCommit::None);
        let (votes, applied, promises, exclusions, last_commits) = Default::default();
        Self { participant, clock: INITIAL_CLOCK, timeline, votes, applied, promises, exclusions, last_commits }
    }

    pub fn find_vote(&self, attempt: AttemptId) -> Option<&LoggedVote> {
        self.votes.iter().find(|logged| logged.vote.attempt == attempt)
    }

    pub fn find_applied_index(&self, attempt: AttemptId) -> Option<usize> {
        self.applied.iter().position(|(other, ..)| *other == attempt)
    }

    pub fn handle_input(&mut self, input: Input, outbox: &mut Outbox) {
        match input {
            Input::Packet(packet) => match &*packet {
                &Packet::Prepare(_, attempt) => self.prepare_branch(attempt, outbox),
                Packet::Envelope(Envelope::Participant(_, message)) => self.handle_message(message.clone(), outbox),
                _ => unreachable!(),
            },
            Input::Fault(Fault::Restart | Fault::Deposal) => {
                // The lowest clock that the entries of the votes can have.
                let starts = self.votes.iter().map(|logged| logged.vote.attempt.start);
                let clock = starts.max().filter(|_| !outbox.topology.has_bug(Bug::OmitsClock)).unwrap_or_default();
                let prepared = self.votes.iter().filter(|logged| logged.is_prepared).map(|logged| logged.vote.clone());
                self.promises.retain(|_, _| !outbox.topology.has_bug(Bug::DropsPromises));
                let (promises, excluded) = (self.promises.clone(), self.exclusions.values().cloned());
                self.participant = Participant::new(self.timeline, clock, prepared, promises, excluded, |stream| {
                    self.last_commits.get(&stream).copied().map_or(LastCommit::None, LastCommit::Attempt)
                });
            }
            Input::Fault(Fault::Horizon) => self.participant.raise_horizon(INITIAL_CLOCK),
            _ => {}
        }
        for attempt in self.participant.iter_attempts().collect::<Vec<_>>() {
            let inquiry = self.participant.create_inquiry(attempt).unwrap();
            outbox.send_envelope(
                Envelope::Sequencer(inquiry.stream.sequencer, SequencerMessage::Inquire(inquiry)),
                Gate::Open,
            );
            // Only a fault raises a ballot, so that their number is bounded.
            let (mut participant, mut effects) = (self.participant.clone(), Vec::new());
            participant.inquire_witness(attempt, &mut effects);
            if participant == self.participant || input == Input::Fault(Fault::Suspicion) {
                self.participant = participant;
                self.execute_effects(effects, outbox);
            }
        }
    }

    fn prepare_branch(&mut self, attempt: AttemptId, outbox: &mut Outbox) {
        let stream = outbox.topology.get_attempt(attempt).stream.clone();
        if !self.participant.can_prepare(attempt, stream.id) {
            return;
        }
        self.clock.0 += 1;
        let (timeline, timestamp, applied_count) = (self.timeline, self.clock, self.applied.len());
        let vote = BranchVote { attempt, stream, timestamp };
        let mut watermark = self.participant.vote_prepared(vote.clone());
        if outbox.topology.has_bug(Bug::OverstatesWatermark) {
            watermark = Slot { timestamp, index: 0 };
        }
        self.votes.push(LoggedVote { vote, watermark, applied_count, is_prepared: true, is_aborted: false });
        outbox.send_packet(Packet::Vote(attempt, Vote { timeline, timestamp, watermark }), Gate::Commit);
    }

    fn handle_message(&mut self, mut message: ParticipantMessage, outbox: &mut Outbox) {
        let (topology, mut effects) = (outbox.topology, Vec::new());
        if let ParticipantMessage::Commit { branch, .. } = &mut message {
            branch.predecessor.take_if(|_| topology.has_bug(Bug::IgnoresPredecessor));
        }
        self.participant.handle_message(message, &mut effects);
        self.execute_effects(effects, outbox);
    }

    fn execute_effects(&mut self, effects: Vec<ParticipantEffect>, outbox: &mut Outbox) {
        for effect in effects {
            match effect {
                ParticipantEffect::Send(envelope, gate) => outbox.send_envelope(envelope, gate),
                ParticipantEffect::Commit { attempt, slot, amendment } => {
                    self.finish_branch(attempt, false);
                    self.applied.push((attempt, slot, amendment));
                    if !outbox.topology.has_bug(Bug::IgnoresCommitTimestamp) {
                        self.clock = self.clock.max(slot.timestamp);
                    }
                }
                ParticipantEffect::Abort { attempt } => self.finish_branch(attempt, true),
                ParticipantEffect::WritePromise(stream, promise) => write_row(&mut self.promises, stream, promise),
                ParticipantEffect::WriteLastCommit(stream, attempt) => {
                    write_row(&mut self.last_commits, stream, attempt)
                }
                ParticipantEffect::WriteExclusion(attempt, vote) => write_row(&mut self.exclusions, attempt, vote),
                // Every prepared branch inquires after every input.
                ParticipantEffect::AwaitPredecessor { .. } => {}
            }
        }
    }

    fn finish_branch(&mut self, attempt: AttemptId, is_aborted: bool) {
        let logged = self.votes.iter_mut().rfind(|logged| logged.vote.attempt == attempt).expect("a branch has a vote");
        (logged.is_prepared, logged.is_aborted) = (false, logged.is_aborted || is_aborted);
    }
}
