//! The streams of one timeline: the open one, and those whose batches somebody may still need.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId, Timestamp};

use super::{
    Batch, Branch, Closure, Commit, Envelope, Inquiry, LearnerMessage, MirrorMessage, ParticipantMessage,
    SequencerMessage, Slot, Stream, StreamId, WitnessMessage, messages::find_commit,
};
use crate::{AttemptId, Gate, closed::ClosedIds};

/// An attempt whose participants have all voted, with the amendment for each.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Executed {
    pub attempt: AttemptId,
    pub amendments: Vec<(TimelineId, Option<Bytes>)>,
    pub is_contended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredBatch {
    pub stream: Arc<Stream>,
    pub batch: Arc<Batch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SequencerEffect {
    Send(Envelope, Gate),
    /// Apply the batch's writes in the sequencer's own timeline, and record that it is no longer pending.
    ApplyBatch(StoredBatch),
    /// Drop the pending writes of the batch.
    DiscardBatch(StoredBatch),
    /// Delete the record of a batch that is no longer pending.
    DeleteBatch {
        stream: StreamId,
        number: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct RetainedBatch {
    batch: Arc<Batch>,
    unapplied_branch_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct UnappliedBranch {
    attempt: AttemptId,
    slot: Slot,
    batch_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StreamLog {
    stream: Arc<Stream>,
    batches: BTreeMap<u64, RetainedBatch>,
    /// The batches from `chosen_count` up to this number are pending.
    batch_count: u64,
    chosen_count: u64,
    /// In the order of `stream.mirrors`.
    mirrored_counts: Vec<u64>,
    /// For each participant, in stream order.
    unapplied: BTreeMap<TimelineId, VecDeque<UnappliedBranch>>,
    /// The batches that were deleted since the last was appended.
    forgotten: Vec<u64>,
}

impl StreamLog {
    fn new(stream: Arc<Stream>) -> Self {
        Self {
            mirrored_counts: vec![0; stream.mirrors.len()],
            stream,
            batches: BTreeMap::new(),
            batch_count: 0,
            chosen_count: 0,
            unapplied: BTreeMap::new(),
            forgotten: Vec::new(),
        }
    }

    fn iter_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.values().map(|retained| &retained.batch)
    }

    fn get_stored_batch(&self, number: u64) -> StoredBatch {
        StoredBatch { stream: self.stream.clone(), batch: self.batches[&number].batch.clone() }
    }

    /// Returns the predecessor of `branch`.
    fn insert_branch(&mut self, timeline: TimelineId, branch: UnappliedBranch) -> Option<AttemptId> {
        let unapplied = self.unapplied.entry(timeline).or_default();
        let predecessor = unapplied.back().map(|previous| previous.attempt);
        unapplied.push_back(branch);
        predecessor
    }

    fn insert_batch(&mut self, batch: Arc<Batch>) {
        self.batch_count = batch.number + 1;
        let unapplied_branch_count = batch.commits.iter().map(|commit| commit.branches.len()).sum();
        self.batches.insert(batch.number, RetainedBatch { batch, unapplied_branch_count });
    }

    fn create_append(&self, mirror: NodeId, batch: &Arc<Batch>) -> SequencerEffect {
        let message = MirrorMessage::Append { stream: self.stream.clone(), batch: batch.clone() };
        SequencerEffect::Send(Envelope::Mirror(mirror, message), Gate::Commit)
    }

    fn create_offer(&self) -> SequencerEffect {
        let batches = self.iter_batches().cloned().collect();
        let closure = Closure { stream: self.stream.clone(), batch_count: self.batch_count, batches };
        SequencerEffect::Send(Envelope::Witness(WitnessMessage::Complete(closure)), Gate::Commit)
    }

    /// Also sends the decision to each executor that `lacks_receipts` from the mirrors.
    fn choose_batches(
        &mut self,
        batch_count: u64,
        lacks_receipts: impl Fn(NodeId) -> bool,
        effects: &mut Vec<SequencerEffect>,
    ) {
        for number in self.chosen_count..batch_count.min(self.batch_count) {
            effects.push(SequencerEffect::ApplyBatch(self.get_stored_batch(number)));
            let commits = self.batches[&number].batch.commits.iter();
            effects.extend(commits.filter(|commit| lacks_receipts(commit.attempt.executor)).map(|commit| {
                SequencerEffect::Send(
                    Envelope::Learner(commit.attempt, LearnerMessage::Chosen(commit.clone())),
                    Gate::Open,
                )
            }));
            self.chosen_count += 1;
            self.forget_if_applied(number, effects);
        }
    }

    fn discard_pending_batches(&mut self, effects: &mut Vec<SequencerEffect>) {
        for number in (self.chosen_count..self.batch_count).rev() {
            effects.push(SequencerEffect::DiscardBatch(self.get_stored_batch(number)));
            effects.push(SequencerEffect::DeleteBatch { stream: self.stream.id, number });
            self.batches.remove(&number);
        }
        self.batch_count = self.chosen_count;
        self.unapplied.retain(|_, branches| {
            branches.retain(|branch| branch.batch_number < self.chosen_count);
            !branches.is_empty()
        });
    }

    fn record_applied(&mut self, participant: TimelineId, slot: Slot, effects: &mut Vec<SequencerEffect>) {
        while let Some(branches) = self.unapplied.get_mut(&participant)
            && let Some(UnappliedBranch { batch_number, .. }) = branches.pop_front_if(|branch| branch.slot <= slot)
        {
            if branches.is_empty() {
                self.unapplied.remove(&participant);
            }
            self.batches.get_mut(&batch_number).expect("an unapplied batch is retained").unapplied_branch_count -= 1;
            self.forget_if_applied(batch_number, effects);
        }
    }

    fn forget_if_applied(&mut self, number: u64, effects: &mut Vec<SequencerEffect>) {
        if number < self.chosen_count && self.batches[&number].unapplied_branch_count == 0 {
            self.batches.remove(&number);
            self.forgotten.push(number);
            effects.push(SequencerEffect::DeleteBatch { stream: self.stream.id, number });
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sequencer {
    open_stream: Option<StreamId>,
    logs: BTreeMap<StreamId, StreamLog>,
    /// The attempts that this leader has appended or refused.
    closed: ClosedIds,
}

impl Sequencer {
    /// Starts an epoch from the stored batches, in ascending order, each with whether it is pending. No stream is open.
    pub fn new(batches: impl IntoIterator<Item = (StoredBatch, bool)>) -> Self {
        let mut sequencer = Self::default();
        for (StoredBatch { stream, batch }, is_pending) in batches {
            let log = sequencer.logs.entry(stream.id).or_insert_with(|| StreamLog::new(stream));
            if log.chosen_count == log.batch_count {
                log.chosen_count = batch.number + u64::from(!is_pending);
            }
            for &Commit { attempt, slot, ref branches, .. } in &batch.commits {
                let unapplied = UnappliedBranch { attempt, slot, batch_number: batch.number };
                branches.iter().for_each(|branch| _ = log.insert_branch(branch.timeline, unapplied));
            }
            log.insert_batch(batch);
        }
        sequencer
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub fn get_open_stream(&self) -> Option<&Arc<Stream>> {
        Some(&self.logs[&self.open_stream?].stream)
    }

    /// Returns the number of batches of the open stream, and how many of them each of its mirrors has acknowledged.
    pub fn get_mirrored_counts(&self) -> Option<(u64, &[u64])> {
        let log = &self.logs[&self.open_stream?];
        Some((log.batch_count, &log.mirrored_counts))
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    /// Replaces the open stream with `stream`, whose id is above that of every stream that the timeline has released.
    pub fn open_stream(&mut self, stream: Arc<Stream>, effects: &mut Vec<SequencerEffect>) {
        self.end_stream(effects);
        let open =
            |node| SequencerEffect::Send(Envelope::Mirror(node, MirrorMessage::Open(stream.clone())), Gate::Open);
        effects.extend(stream.mirrors.iter().map(|mirror| open(mirror.node)));
        self.open_stream = Some(stream.id);
        self.logs.insert(stream.id, StreamLog::new(stream));
    }

    /// Appends nothing more to the open stream.
    pub fn end_stream(&mut self, effects: &mut Vec<SequencerEffect>) {
        if self.open_stream.take().is_some() {
            self.remove_empty_logs();
            self.repeat_requests(effects);
        }
    }

    /// Returns true if `attempt` may now be appended, and otherwise answers its executor.
    pub fn admit_attempt(
        &mut self,
        stream: &Arc<Stream>,
        attempt: AttemptId,
        effects: &mut Vec<SequencerEffect>,
    ) -> bool {
        let is_admitted = self.open_stream == Some(stream.id) && !self.closed.contains(attempt);
        if !is_admitted {
            self.answer_inquiry(&Inquiry { stream: stream.clone(), attempt, participant: None }, effects);
        }
        is_admitted
    }

    /// Records that the caller refuses an admitted attempt, or puts it into the next batch.
    pub fn close_attempt(&mut self, attempt: AttemptId) {
        self.closed.insert(attempt);
    }

    /// Returns true if a stream has ended with pending batches.
    pub fn has_undecided_stream(&self) -> bool {
        self.logs.iter().any(|(&id, log)| self.open_stream != Some(id) && log.chosen_count < log.batch_count)
    }

    /// Returns the next batch of the open stream, which the caller stores as pending. `timestamp` is above that of the
    /// previous batch and above every vote. No inquiry may have been answered, and no stream
    /// ended, since `executed` were admitted.
    pub fn append_batch(
        &mut self,
        timestamp: Timestamp,
        executed: Vec<Executed>,
        effects: &mut Vec<SequencerEffect>,
    ) -> StoredBatch {
        let log = self.open_stream.and_then(|id| self.logs.get_mut(&id)).expect("a stream is open");
        let number = log.batch_count;
        let create_commit = |(index, Executed { attempt, amendments, is_contended })| {
            let slot = Slot { timestamp, index };
            let create_branch = |(timeline, amendment)| {
                let predecessor = log.insert_branch(timeline, UnappliedBranch { attempt, slot, batch_number: number });
                Branch { timeline, predecessor, amendment }
            };
            Commit { attempt, slot, branches: amendments.into_iter().map(create_branch).collect(), is_contended }
        };
        let commits = (0..).zip(executed).map(create_commit).collect();
        let batch = Arc::new(Batch { number, commits, forgotten: std::mem::take(&mut log.forgotten) });
        effects.extend(log.stream.mirrors.iter().map(|mirror| log.create_append(mirror.node, &batch)));
        log.insert_batch(batch);
        log.get_stored_batch(number)
    }

    /// Sends again what the mirrors have not acknowledged, and offers the witness the ended streams that are undecided.
    pub fn repeat_requests(&self, effects: &mut Vec<SequencerEffect>) {
        for (&id, log) in &self.logs {
            if self.open_stream != Some(id) {
                if log.chosen_count == log.batch_count {
                    continue;
                }
                effects.push(log.create_offer());
            }
            for (mirror, &mirrored_count) in log.stream.mirrors.iter().zip(&log.mirrored_counts) {
                let missing = log.batches.range(mirrored_count..);
                effects.extend(missing.map(|(_, retained)| log.create_append(mirror.node, &retained.batch)));
            }
        }
    }

    /// Asks the participants about the commits from before `cutoff` that they are not known to have applied.
    pub fn request_confirmations(&self, cutoff: Timestamp, effects: &mut Vec<SequencerEffect>) {
        for log in self.logs.values() {
            for (&timeline, branches) in &log.unapplied {
                let is_due = |branch: &&UnappliedBranch| {
                    branch.slot.timestamp < cutoff && branch.batch_number < log.chosen_count
                };
                if let Some(&UnappliedBranch { attempt, slot, .. }) = branches.iter().take_while(is_due).last() {
                    let message = ParticipantMessage::Confirm { stream: log.stream.clone(), attempt, slot };
                    effects.push(SequencerEffect::Send(Envelope::Participant(timeline, message), Gate::Open));
                }
            }
        }
    }

    pub fn handle_message(&mut self, message: SequencerMessage, effects: &mut Vec<SequencerEffect>) {
        match message {
            SequencerMessage::Mirrored { stream, mirror, batch_count } => {
                let Some(log) = self.logs.get_mut(&stream) else { return };
                let Some(index) = log.stream.mirrors.iter().position(|process| process.node == mirror) else { return };
                log.mirrored_counts[index] = log.mirrored_counts[index].max(batch_count);
                let counts = log.mirrored_counts.iter();
                let is_chosen = |count: &&u64| {
                    counts.clone().filter(|other| other >= count).count()
                        >= Stream::get_append_quorum_size(counts.len())
                };
                let chosen_count = counts.clone().filter(is_chosen).max().copied().unwrap_or_default();
                // The mirrors send no receipts to the node that opened the stream.
                log.choose_batches(chosen_count, |executor| executor == stream.executor, effects);
            }
            SequencerMessage::Applied { stream, participant, slot } => {
                let Some(log) = self.logs.get_mut(&stream) else { return };
                log.record_applied(participant, slot, effects);
            }
            SequencerMessage::Inquire(inquiry) => self.answer_inquiry(&inquiry, effects),
            SequencerMessage::End(stream) => {
                self.open_stream.take_if(|id| *id == stream.id);
                effects.push(self.logs.entry(stream.id).or_insert_with(|| StreamLog::new(stream)).create_offer());
            }
            SequencerMessage::Closed { stream, batch_count } => {
                self.open_stream.take_if(|id| *id == stream);
                if let Some(log) = self.logs.get_mut(&stream) {
                    log.choose_batches(batch_count, |_| true, effects);
                    log.discard_pending_batches(effects);
                }
                self.remove_empty_logs();
                if self.logs.keys().all(|&other| other > stream) {
                    let envelope = Envelope::Witness(WitnessMessage::Released(stream));
                    effects.push(SequencerEffect::Send(envelope, Gate::DeferredCommit));
                }
            }
        }
        self.remove_empty_logs();
    }

    /// An attempt in a pending batch gets no answer yet.
    fn answer_inquiry(&mut self, inquiry: &Inquiry, effects: &mut Vec<SequencerEffect>) {
        self.closed.insert(inquiry.attempt);
        let Some(log) = self.logs.get(&inquiry.stream.id) else {
            // The commit proves that no later leader had opened the stream.
            return effects.push(SequencerEffect::Send(inquiry.create_answer(None), Gate::Commit));
        };
        let found = find_commit(log.iter_batches(), inquiry.attempt);
        if found.is_none_or(|(number, _)| number < log.chosen_count) {
            effects.push(SequencerEffect::Send(inquiry.create_answer(found.map(|(_, commit)| commit)), Gate::Open));
        }
    }

    fn remove_empty_logs(&mut self) {
        self.logs.retain(|&id, log| self.open_stream == Some(id) || !log.batches.is_empty());
    }
}
