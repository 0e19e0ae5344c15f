//! Chooses the pending batches of an ended stream with their participants, when the mirror and the witness are lost.
//!
//! The sequencer is the last acceptor: a batch is chosen by the entry that applies it. Nothing reveals that before its commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vatline_model::TimelineId;

use super::{SequencerEffect, log::StreamLog};
use crate::{
    Gate,
    stream::{Answer, Ballot, Batch, Envelope, ParticipantMessage, Proposal, Quorum},
};

/// Each participant of a proposal stores all of it, so it takes no further batch from this size on.
const MAX_PROPOSAL_BYTES: usize = 16 << 10;
/// About the encoded size of a branch without its amendment, with its share of the commit.
const BRANCH_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Recovery {
    pub ballot: Ballot,
    /// For each participant that has promised `ballot`, the end of the last proposal that it has accepted.
    accepted_counts: BTreeMap<TimelineId, u64>,
    /// The end of the last proposal.
    proposed_count: u64,
}

impl Recovery {
    pub fn new(ballot: Ballot) -> Self {
        Self { ballot, ..Self::default() }
    }
}

impl StreamLog {
    /// Repeats the current requests of both phases.
    pub(super) fn repeat_proposals(&mut self, effects: &mut Vec<SequencerEffect>) {
        let timelines = self.iter_pending(self.batch_count).flat_map(|batch| batch.iter_timelines());
        let unpromised = timelines.filter(|timeline| !self.recovery.accepted_counts.contains_key(timeline));
        self.send_proposal(unpromised.collect(), Vec::new(), effects);
        self.request_acceptances(effects);
        self.advance_recovery(effects);
    }

    pub(super) fn handle_answer(&mut self, answer: Answer, effects: &mut Vec<SequencerEffect>) {
        let Answer { participant, ballot, accepted_count, excluded, .. } = answer;
        let is_aborted = |batch: &&Arc<Batch>| batch.commits.iter().any(|commit| excluded.contains(&commit.attempt));
        let first_aborted = self.iter_pending(self.batch_count).find(is_aborted).map(|batch| batch.number);
        first_aborted.into_iter().for_each(|number| self.discard_batches(number, effects));

        let own_ballot = self.recovery.ballot;
        if own_ballot.get_quorum() != Quorum::Participants || ballot.leader_start != own_ballot.leader_start {
            return;
        }
        if ballot > own_ballot {
            self.recovery = Recovery::new(ballot.raise_to_quorum(Quorum::Participants));
        } else if ballot == own_ballot {
            let count = self.recovery.accepted_counts.entry(participant).or_default();
            *count = accepted_count.max(*count);
            self.advance_recovery(effects);
        }
    }

    /// Chooses the accepted batches, and makes the next proposal once the last is chosen.
    fn advance_recovery(&mut self, effects: &mut Vec<SequencerEffect>) {
        loop {
            let accepted = self.iter_pending(self.recovery.proposed_count);
            let accepted_count =
                accepted.take_while(|batch| self.iter_missing_acceptors(batch).next().is_none()).count();
            self.choose_batches(self.chosen_count + accepted_count as u64, |_| true, Gate::Commit, effects);
            if self.iter_pending(self.recovery.proposed_count).next().is_some() {
                return;
            }
            let Some(proposed_count) = self.plan_proposal() else { return };
            self.recovery.proposed_count = proposed_count;
            self.request_acceptances(effects);
        }
    }

    /// Returns the end of the next proposal, unless the first pending batch lacks a promise.
    fn plan_proposal(&self) -> Option<u64> {
        let (promises, mut byte_count) = (&self.recovery.accepted_counts, 0);
        let is_included = |batch: &&Arc<Batch>| {
            let has_room = byte_count < MAX_PROPOSAL_BYTES;
            for branch in batch.commits.iter().flat_map(|commit| &commit.branches) {
                byte_count += BRANCH_BYTES + branch.amendment.as_ref().map_or(0, |amendment| amendment.len());
            }
            has_room && batch.iter_timelines().all(|timeline| promises.contains_key(&timeline))
        };
        self.iter_pending(self.batch_count).take_while(is_included).last().map(|batch| batch.number + 1)
    }

    fn iter_missing_acceptors(&self, batch: &Batch) -> impl Iterator<Item = TimelineId> {
        batch.iter_timelines().filter(|timeline| self.recovery.accepted_counts.get(timeline) <= Some(&batch.number))
    }

    fn request_acceptances(&self, effects: &mut Vec<SequencerEffect>) {
        let batches: Vec<_> = self.iter_pending(self.recovery.proposed_count).cloned().collect();
        let timelines = batches.iter().flat_map(|batch| self.iter_missing_acceptors(batch)).collect();
        self.send_proposal(timelines, batches, effects);
    }

    /// The gate makes the ballots of later leaders higher, and the choice of the batches before `batches` durable.
    fn send_proposal(
        &self,
        timelines: BTreeSet<TimelineId>,
        batches: Vec<Arc<Batch>>,
        effects: &mut Vec<SequencerEffect>,
    ) {
        let proposal = Proposal { ballot: self.recovery.ballot, batches };
        let message = ParticipantMessage::Propose { stream: self.stream.clone(), proposal };
        let send = |timeline| SequencerEffect::Send(Envelope::Participant(timeline, message.clone()), Gate::Commit);
        effects.extend(timelines.into_iter().map(send));
    }
}
