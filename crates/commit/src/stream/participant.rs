//! The branches of streamed attempts that one timeline has prepared.
//!
//! Branches of one stream may share cells, so their commits apply in stream order. Each names its predecessor here. That
//! one was prepared before it was sequenced, so once it is no longer prepared, it is the [`LastCommit`].
//!
//! Only an accepted rollback can break that, by losing the predecessor. The successor's writes were computed from the lost
//! ones, so they are discarded too, and the timeline keeps a prefix of its commits.
//!
//! A participant is also an acceptor of the stream's recoveries. It remembers an abort that it has decided with the witness
//! until the sequencer knows it, so a branch of a pending batch that has left no record has committed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, Timestamp};

use super::{
    Answer, Ballot, Envelope, Inquiry, ParticipantMessage, Proposal, Quorum, SequencerMessage, Slot, Stream, StreamId,
    WitnessInquiry, WitnessMessage,
};
use crate::{AttemptId, Gate, closed::ClosedIds};

/// The durable part of a branch's vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BranchVote {
    pub attempt: AttemptId,
    pub stream: Arc<Stream>,
    /// Unique in the timeline, and above every commit timestamp that it has applied.
    pub timestamp: Timestamp,
}

/// The durable state of a participant as an acceptor, for all its prepared branches of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    ballot: Ballot,
    /// In the order of their acceptance.
    proposals: Vec<Proposal>,
}

impl Promise {
    /// Removes the batches from `first_number` on, for a restore that discards them on all timelines.
    pub fn discard_batches(&mut self, first_number: u64) {
        self.proposals.iter_mut().for_each(|proposal| proposal.batches.retain(|batch| batch.number < first_number));
    }
}

/// The last commit of a stream that was applied while another of its branches stayed prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LastCommit {
    None,
    Attempt(AttemptId),
    /// Releases up to 0.3.0 did not store it.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ParticipantEffect {
    Send(Envelope, Gate),
    /// Delete the branch's record, apply its amended writes, and release its locks.
    Commit {
        attempt: AttemptId,
        slot: Slot,
        amendment: Option<Bytes>,
    },
    /// Delete the branch's record, and release its locks.
    Abort {
        attempt: AttemptId,
    },
    /// `None` deletes.
    WritePromise(StreamId, Option<Promise>),
    /// Store a [`LastCommit::Attempt`] in the entry of that commit. `None` deletes.
    WriteLastCommit(StreamId, Option<AttemptId>),
    /// Store the vote of a branch that was aborted with the witness. `None` deletes.
    WriteExclusion(AttemptId, Option<BranchVote>),
    /// A commit waits for that of `predecessor`, which is chosen and has not arrived.
    AwaitPredecessor {
        predecessor: AttemptId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PreparedBranch {
    vote: BranchVote,
    /// The next commit in this timeline, if it has arrived first.
    successor: Option<(AttemptId, Slot, Option<Bytes>)>,
}

/// It exists while a branch of the stream is prepared.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StreamState {
    vote_timestamps: BTreeSet<Timestamp>,
    /// The last commit that was applied since this state exists. `None` if an earlier leader may have applied one.
    applied: Option<Slot>,
    last_commit: LastCommit,
    promise: Promise,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participant {
    timeline: TimelineId,
    prepared: BTreeMap<AttemptId, PreparedBranch>,
    streams: BTreeMap<StreamId, StreamState>,
    /// The branches that were aborted with the witness, and may still be in a pending batch.
    excluded: BTreeMap<AttemptId, BranchVote>,
    closed: ClosedIds,
}

impl Participant {
    /// Starts an epoch from the committed log, whose highest clock is `clock`.
    pub fn new(
        timeline: TimelineId,
        clock: Timestamp,
        votes: impl IntoIterator<Item = BranchVote>,
        promises: impl IntoIterator<Item = (StreamId, Promise)>,
        excluded: impl IntoIterator<Item = BranchVote>,
        mut read_last_commit: impl FnMut(StreamId) -> LastCommit,
    ) -> Self {
        let mut participant = Self {
            timeline,
            prepared: BTreeMap::new(),
            streams: BTreeMap::new(),
            excluded: excluded.into_iter().map(|vote| (vote.attempt, vote)).collect(),
            closed: ClosedIds::new(clock),
        };
        votes.into_iter().for_each(|vote| participant.insert_branch(vote, None));
        for (stream, promise) in promises {
            participant.streams.get_mut(&stream).expect("a promise is deleted with the last branch").promise = promise;
        }
        participant.streams.iter_mut().for_each(|(&stream, state)| state.last_commit = read_last_commit(stream));
        participant
    }

    pub fn get_vote(&self, attempt: AttemptId) -> Option<&BranchVote> {
        self.prepared.get(&attempt).map(|branch| &branch.vote)
    }

    /// Iterates over the branches that are prepared or excluded.
    pub fn iter_attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.prepared.keys().chain(self.excluded.keys()).copied()
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    /// Returns false if the attempt may have been seen, or if it is unknown how much of `stream` has been applied.
    pub fn can_prepare(&self, attempt: AttemptId, stream: StreamId) -> bool {
        !self.prepared.contains_key(&attempt)
            && !self.closed.contains(attempt)
            && self.streams.get(&stream).is_none_or(|state| state.applied.is_some())
    }

    /// The caller stores `vote`, takes the branch's locks, and tells the executor once that is committed. The result is
    /// the **watermark**: the timeline's rows now include exactly those of the stream's commits that are not above it.
    pub fn vote_prepared(&mut self, vote: BranchVote) -> Slot {
        let (attempt, stream) = (vote.attempt, vote.stream.id);
        assert!(self.can_prepare(attempt, stream), "second vote of timeline={} for attempt={attempt:?}", self.timeline);
        self.insert_branch(vote, Some(Slot::default()));
        let StreamState { vote_timestamps, applied, .. } = &self.streams[&stream];
        let oldest_vote = vote_timestamps.first().map(|&timestamp| Slot { timestamp, index: 0 });
        oldest_vote.max(*applied).expect("a branch was just inserted")
    }

    /// Returns what to ask the sequencer, if the branch of `attempt` is prepared or excluded.
    pub fn create_inquiry(&self, attempt: AttemptId) -> Option<Inquiry> {
        let stream = self.get_vote(attempt).or(self.excluded.get(&attempt))?.stream.clone();
        Some(Inquiry { stream, attempt, participant: Some(self.timeline) })
    }

    /// Asks the witness for the decision of `attempt`, if it is prepared. That interrupts a ballot of the sequencer.
    pub fn inquire_witness(&mut self, attempt: AttemptId, effects: &mut Vec<ParticipantEffect>) {
        let Some(inquiry) = self.create_inquiry(attempt).filter(|_| self.prepared.contains_key(&attempt)) else {
            return;
        };
        let stream = inquiry.stream.id;
        let promise = &mut self.streams.get_mut(&stream).expect("a prepared branch has a stream state").promise;
        let ballot = promise.ballot.raise_to_quorum(Quorum::Witness);
        if std::mem::replace(&mut promise.ballot, ballot) != ballot {
            effects.push(ParticipantEffect::WritePromise(stream, Some(promise.clone())));
        }
        let accepted = promise.proposals.iter().rfind(|proposal| proposal.contains_attempt(attempt)).cloned();
        let envelope = Envelope::Witness(WitnessMessage::Inquire(WitnessInquiry { inquiry, ballot, accepted }));
        effects.push(ParticipantEffect::Send(
            envelope,
            if ballot == Ballot::default() { Gate::Open } else { Gate::Commit },
        ));
    }

    pub fn handle_message(&mut self, message: ParticipantMessage, effects: &mut Vec<ParticipantEffect>) {
        match message {
            ParticipantMessage::Commit { attempt, slot, branch } => {
                let mut next = Some((attempt, slot, branch.amendment));
                if let Some(predecessor) = branch.predecessor.and_then(|id| self.prepared.get_mut(&id)) {
                    predecessor.successor = next;
                    return effects.push(ParticipantEffect::AwaitPredecessor { predecessor: predecessor.vote.attempt });
                }
                if branch.predecessor.is_some_and(|predecessor| self.has_lost_predecessor(attempt, predecessor)) {
                    return self.abort_branch(attempt, effects);
                }
                while let Some((attempt, slot, amendment)) = next
                    && let Some(branch) = self.prepared.remove(&attempt)
                {
                    effects.push(ParticipantEffect::Commit { attempt, slot, amendment });
                    self.finish_branch(&branch.vote, Some(slot), effects);
                    next = branch.successor;
                }
            }
            ParticipantMessage::Abort { attempt } => {
                effects
                    .extend(self.excluded.remove(&attempt).map(|_| ParticipantEffect::WriteExclusion(attempt, None)));
                self.abort_branch(attempt, effects);
            }
            ParticipantMessage::Exclude { attempt, ballot } => {
                if let Some(vote) = self.get_vote(attempt).cloned() {
                    if ballot < self.streams[&vote.stream.id].promise.ballot {
                        return;
                    }
                    effects.push(ParticipantEffect::WriteExclusion(attempt, Some(vote.clone())));
                    self.excluded.insert(attempt, vote);
                }
                self.abort_branch(attempt, effects);
            }
            ParticipantMessage::Propose { stream, proposal } => self.handle_proposal(&stream, proposal, effects),
            ParticipantMessage::Confirm { stream, attempt, slot } => {
                // A salvaged timeline can lack `attempt`, and still have to apply earlier commits.
                let oldest_vote = self.streams.get(&stream.id).and_then(|state| state.vote_timestamps.first());
                if !self.prepared.contains_key(&attempt) && oldest_vote.is_none_or(|vote| *vote > slot.timestamp) {
                    effects.push(self.report_applied(&stream, slot));
                }
            }
        }
    }

    /// `predecessor` is not prepared.
    fn has_lost_predecessor(&self, attempt: AttemptId, predecessor: AttemptId) -> bool {
        self.get_vote(attempt).is_some_and(|vote| {
            ![LastCommit::Attempt(predecessor), LastCommit::Unknown]
                .contains(&self.streams[&vote.stream.id].last_commit)
        })
    }

    fn handle_proposal(&mut self, stream: &Stream, proposal: Proposal, effects: &mut Vec<ParticipantEffect>) {
        let excluded = self.excluded.values().filter(|vote| vote.stream.id == stream.id);
        let mut answer = Answer {
            stream: stream.id,
            participant: self.timeline,
            ballot: proposal.ballot,
            accepted_count: proposal.batches.last().map_or(0, |batch| batch.number + 1),
            excluded: excluded.map(|vote| vote.attempt).collect(),
        };
        match self.streams.get_mut(&stream.id).map(|state| &mut state.promise) {
            Some(promise) if promise.ballot > proposal.ballot => {
                (answer.ballot, answer.accepted_count) = (promise.ballot, 0);
            }
            Some(promise) => {
                promise.ballot = proposal.ballot;
                let is_needed = |attempt| self.prepared.contains_key(&attempt) && !proposal.contains_attempt(attempt);
                promise.proposals.retain(|earlier| {
                    earlier.batches.iter().flat_map(|batch| &batch.commits).any(|commit| is_needed(commit.attempt))
                });
                promise.proposals.extend((!proposal.batches.is_empty()).then_some(proposal));
                effects.push(ParticipantEffect::WritePromise(stream.id, Some(promise.clone())));
            }
            None => {}
        }
        let envelope = Envelope::Sequencer(stream.sequencer, SequencerMessage::Answer(answer));
        effects.push(ParticipantEffect::Send(envelope, Gate::Commit));
    }

    fn abort_branch(&mut self, attempt: AttemptId, effects: &mut Vec<ParticipantEffect>) {
        self.closed.insert(attempt);
        if let Some(branch) = self.prepared.remove(&attempt) {
            effects.push(ParticipantEffect::Abort { attempt });
            self.finish_branch(&branch.vote, None, effects);
        }
    }

    fn insert_branch(&mut self, vote: BranchVote, applied: Option<Slot>) {
        let empty = StreamState {
            vote_timestamps: BTreeSet::new(),
            applied,
            last_commit: LastCommit::None,
            promise: Promise::default(),
        };
        let state = self.streams.entry(vote.stream.id).or_insert(empty);
        state.vote_timestamps.insert(vote.timestamp);
        self.prepared.insert(vote.attempt, PreparedBranch { vote, successor: None });
    }

    /// While further branches are prepared, the watermarks of their successors tell the sequencer what is applied.
    fn finish_branch(&mut self, vote: &BranchVote, slot: Option<Slot>, effects: &mut Vec<ParticipantEffect>) {
        self.closed.insert(vote.attempt);
        let state = self.streams.get_mut(&vote.stream.id).expect("a prepared branch has a stream state");
        state.vote_timestamps.remove(&vote.timestamp);
        state.applied = slot.or(state.applied);
        if state.vote_timestamps.is_empty() {
            let applied = state.applied.filter(|&slot| slot != Slot::default());
            if state.promise != Promise::default() {
                effects.push(ParticipantEffect::WritePromise(vote.stream.id, None));
            }
            if matches!(state.last_commit, LastCommit::Attempt(_)) {
                effects.push(ParticipantEffect::WriteLastCommit(vote.stream.id, None));
            }
            self.streams.remove(&vote.stream.id);
            effects.extend(applied.map(|slot| self.report_applied(&vote.stream, slot)));
        } else if slot.is_some() {
            state.last_commit = LastCommit::Attempt(vote.attempt);
            effects.push(ParticipantEffect::WriteLastCommit(vote.stream.id, Some(vote.attempt)));
        }
    }

    fn report_applied(&self, stream: &Stream, slot: Slot) -> ParticipantEffect {
        let message = SequencerMessage::Applied { stream: stream.id, participant: self.timeline, slot };
        ParticipantEffect::Send(Envelope::Sequencer(stream.sequencer, message), Gate::DeferredCommit)
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::NodeId;

    use super::*;

    #[test]
    fn an_unknown_attempt_is_not_confirmed_while_a_possible_predecessor_is_prepared() {
        let create_id = |start| AttemptId { start: Timestamp(start), executor: NodeId(1), incarnation: 0 };
        let stream = Stream { id: create_id(1), sequencer: TimelineId(1), mirror: None, first_opened_at: Timestamp(1) };
        let stream = Arc::new(stream);
        let vote = BranchVote { attempt: create_id(2), stream: stream.clone(), timestamp: Timestamp(5) };
        let mut participant = Participant::new(TimelineId(2), Timestamp(5), [vote], [], [], |_| LastCommit::None);
        for (timestamp, expected_count) in [(Timestamp(4), 1), (Timestamp(6), 0)] {
            let (slot, mut effects) = (Slot { timestamp, index: 0 }, Vec::new());
            let message = ParticipantMessage::Confirm { stream: stream.clone(), attempt: create_id(3), slot };
            participant.handle_message(message, &mut effects);
            assert_eq!(effects.len(), expected_count, "slot={slot:?}");
        }
    }
}
