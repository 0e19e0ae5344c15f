//! The retained batches of one stream, and the branches that have not applied them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vatline_model::{NodeId, TimelineId};

use super::{SequencerEffect, StoredBatch, participants::Participants, recovery::Recovery};
use crate::{
    Gate,
    stream::{Batch, Closure, Envelope, LearnerMessage, MirrorMessage, Slot, Stream, WitnessMessage},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RetainedBatch {
    batch: Arc<Batch>,
    unapplied_branch_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct StreamLog {
    pub stream: Arc<Stream>,
    pub batches: BTreeMap<u64, RetainedBatch>,
    /// The batches from `chosen_count` up to this number are pending.
    pub batch_count: u64,
    pub chosen_count: u64,
    pub recovery: Recovery,
    pub participants: Participants,
    /// The chosen batches that every participant has applied, and that are not deleted yet.
    applied: BTreeSet<u64>,
    /// The batches that were deleted since the last was appended.
    pub forgotten: Vec<u64>,
}

impl StreamLog {
    pub fn new(stream: Arc<Stream>) -> Self {
        Self {
            recovery: Recovery::default(),
            stream,
            batches: BTreeMap::new(),
            batch_count: 0,
            chosen_count: 0,
            participants: Participants::default(),
            applied: BTreeSet::new(),
            forgotten: Vec::new(),
        }
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.iter_batches_from(0)
    }

    pub fn iter_batches_from(&self, first_number: u64) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.range(first_number..).map(|(_, retained)| &retained.batch)
    }

    /// Iterates over the pending batches whose number is below `end`.
    pub fn iter_pending(&self, end: u64) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.range(self.chosen_count.min(end)..end).map(|(_, retained)| &retained.batch)
    }

    pub fn get_stored_batch(&self, number: u64) -> StoredBatch {
        StoredBatch { stream: self.stream.clone(), batch: self.batches[&number].batch.clone() }
    }

    pub fn insert_batch(&mut self, batch: Arc<Batch>) {
        self.batch_count = batch.number + 1;
        let unapplied_branch_count = batch.commits.iter().map(|commit| commit.branches.len()).sum();
        self.batches.insert(batch.number, RetainedBatch { batch, unapplied_branch_count });
    }

    pub fn create_append(&self, batch: &Arc<Batch>) -> Option<SequencerEffect> {
        let message = MirrorMessage::Append { stream: self.stream.clone(), batch: batch.clone() };
        Some(SequencerEffect::Send(self.stream.address_mirror(message)?, Gate::Commit))
    }

    pub fn create_offer(&self) -> SequencerEffect {
        let batches = self.iter_batches().cloned().collect();
        let log = Closure { stream: self.stream.clone(), batch_count: self.batch_count, batches };
        let message = WitnessMessage::Complete { log, chosen_count: self.chosen_count, ballot: self.recovery.ballot };
        SequencerEffect::Send(Envelope::Witness(message), Gate::Commit)
    }

    /// Also sends the decision through `gate` to each executor that `lacks_receipts` from the mirror.
    pub fn choose_batches(
        &mut self,
        batch_count: u64,
        lacks_receipts: impl Fn(NodeId) -> bool,
        gate: Gate,
        effects: &mut Vec<SequencerEffect>,
    ) {
        for number in self.chosen_count..batch_count.min(self.batch_count) {
            effects.push(SequencerEffect::ApplyBatch(self.get_stored_batch(number)));
            let commits = self.batches[&number].batch.commits.iter();
            effects.extend(commits.filter(|commit| lacks_receipts(commit.attempt.executor)).map(|commit| {
                SequencerEffect::Send(Envelope::Learner(commit.attempt, LearnerMessage::Chosen(commit.clone())), gate)
            }));
            self.chosen_count += 1;
            self.mark_if_applied(number);
        }
    }

    /// Discards the batches from `first_number` on, which are pending.
    pub fn discard_batches(&mut self, first_number: u64, effects: &mut Vec<SequencerEffect>) {
        for number in (first_number..self.batch_count).rev() {
            effects.push(SequencerEffect::DiscardBatch(self.get_stored_batch(number)));
            effects.push(SequencerEffect::DeleteBatch { stream: self.stream.id, number });
            self.batches.remove(&number);
        }
        self.batch_count = first_number;
        self.participants.discard_branches(first_number);
    }

    pub fn record_applied(&mut self, participant: TimelineId, slot: Slot) {
        self.participants.remove_applied(participant, slot, |branch| {
            let retained = self.batches.get_mut(&branch.batch_number).expect("an unapplied batch is retained");
            retained.unapplied_branch_count -= 1;
            if retained.unapplied_branch_count == 0 && branch.batch_number < self.chosen_count {
                self.applied.insert(branch.batch_number);
            }
        });
    }

    pub fn mark_if_applied(&mut self, number: u64) {
        if number < self.chosen_count && self.batches[&number].unapplied_branch_count == 0 {
            self.applied.insert(number);
        }
    }

    pub fn forget_applied_batches(&mut self, effects: &mut Vec<SequencerEffect>) {
        while let Some(number) = self.applied.pop_first() {
            self.batches.remove(&number);
            self.forgotten.push(number);
            effects.push(SequencerEffect::DeleteBatch { stream: self.stream.id, number });
        }
    }
}
