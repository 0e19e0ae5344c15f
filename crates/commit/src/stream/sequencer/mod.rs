//! The streams of one timeline: the open one, and those whose batches somebody may still need.

mod log;
mod participants;
mod recovery;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, Timestamp};

use self::{log::StreamLog, participants::UnappliedBranch, recovery::Recovery};
use super::{
    Ballot, Batch, Branch, Commit, Envelope, Inquiry, MirrorMessage, ParticipantMessage, Quorum, SequencerMessage,
    Slot, Stream, StreamId, WitnessMessage, messages::find_commit,
};
use crate::{AttemptId, Gate, closed::ClosedIds};

/// An attempt whose participants have all voted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Executed {
    pub attempt: AttemptId,
    pub branches: Vec<ExecutedBranch>,
    pub is_contended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ExecutedBranch {
    pub timeline: TimelineId,
    /// See [`super::Participant::vote_prepared`].
    pub watermark: Slot,
    pub amendment: Option<Bytes>,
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sequencer {
    open_stream: Option<StreamId>,
    logs: BTreeMap<StreamId, StreamLog>,
    /// The attempts that this leader has appended or refused.
    closed: ClosedIds,
}

impl Sequencer {
    /// Starts an epoch from the stored batches, in ascending order, each with whether it is pending. No stream is open.
    /// `leader_start` is above the clock of every earlier entry, and not above that of a later one.
    pub fn new(leader_start: Timestamp, batches: impl IntoIterator<Item = (StoredBatch, bool)>) -> Self {
        let mut sequencer = Self::default();
        for (StoredBatch { stream, batch }, is_pending) in batches {
            let log = sequencer.logs.entry(stream.id).or_insert_with(|| StreamLog::new(stream));
            log.recovery.ballot = Ballot { leader_start, round: 0 };
            if log.chosen_count == log.batch_count {
                log.chosen_count = batch.number + u64::from(!is_pending);
            }
            for &Commit { attempt, slot, ref branches, .. } in &batch.commits {
                let unapplied = UnappliedBranch { attempt, slot, batch_number: batch.number };
                branches
                    .iter()
                    .for_each(|branch| log.participants.get_or_insert(branch.timeline).unapplied.push_back(unapplied));
            }
            let number = batch.number;
            log.insert_batch(batch);
            log.mark_if_applied(number);
        }
        sequencer
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub fn get_open_stream(&self) -> Option<&Arc<Stream>> {
        Some(&self.logs[&self.open_stream?].stream)
    }

    /// Returns the number of batches of the open stream, and how many of them are chosen.
    pub fn get_batch_counts(&self) -> Option<(u64, u64)> {
        let log = &self.logs[&self.open_stream?];
        Some((log.batch_count, log.chosen_count))
    }

    /// Closes every attempt that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    /// Replaces the open stream with `stream`, whose id is above that of every stream that the timeline has released.
    pub fn open_stream(&mut self, stream: Arc<Stream>, effects: &mut Vec<SequencerEffect>) {
        self.end_stream(effects);
        let open = stream.address_mirror(MirrorMessage::Open(stream.clone()));
        effects.extend(open.map(|envelope| SequencerEffect::Send(envelope, Gate::Open)));
        self.open_stream = Some(stream.id);
        self.logs.insert(stream.id, StreamLog::new(stream));
    }

    /// Appends nothing more to the open stream.
    pub fn end_stream(&mut self, effects: &mut Vec<SequencerEffect>) {
        if self.open_stream.take().is_some() {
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
        let create_commit = |(index, Executed { attempt, branches, is_contended })| {
            let slot = Slot { timestamp, index };
            let create_branch = |ExecutedBranch { timeline, watermark, amendment }| {
                let participant = log.participants.get_or_insert(timeline);
                participant.unapplied.push_back(UnappliedBranch { attempt, slot, batch_number: number });
                // Only the branch's own `watermark` counts, because a salvaged replica can end at its vote.
                let previous = participant.last_commit.replace((attempt, slot));
                let predecessor = previous.filter(|&(_, slot)| slot > watermark).map(|(attempt, _)| attempt);
                Branch { timeline, predecessor, amendment }
            };
            Commit { attempt, slot, branches: branches.into_iter().map(create_branch).collect(), is_contended }
        };
        let commits = (0..).zip(executed).map(create_commit).collect();
        let batch = Arc::new(Batch { number, commits, forgotten: std::mem::take(&mut log.forgotten) });
        effects.extend(log.create_append(&batch));
        log.insert_batch(batch);
        log.get_stored_batch(number)
    }

    /// Sets with whom [`Self::repeat_requests`] recovers the streams that have ended. Any value is safe at any time.
    pub fn set_quorum(&mut self, quorum: Quorum) {
        // The participants of release 0.2.0 kept no record of their aborts.
        let logs = self.logs.values_mut().filter(|log| log.stream.mirror.is_some());
        for log in logs.filter(|log| self.open_stream != Some(log.stream.id) && log.chosen_count < log.batch_count) {
            if log.recovery.ballot.get_quorum() != quorum {
                log.recovery = Recovery::new(log.recovery.ballot.raise_to_quorum(quorum));
            }
        }
    }

    /// Sends the pending batches to their mirrors again, and continues the recovery of those whose stream has ended.
    pub fn repeat_requests(&mut self, effects: &mut Vec<SequencerEffect>) {
        for log in self.logs.values_mut().filter(|log| log.chosen_count < log.batch_count) {
            let quorum = log.recovery.ballot.get_quorum();
            // The mirror may lack a batch that the participants have chosen, and accepts no later one without it.
            let first_number = if quorum == Quorum::Participants { 0 } else { log.chosen_count };
            effects.extend(log.iter_batches_from(first_number).filter_map(|batch| log.create_append(batch)));
            match quorum {
                _ if self.open_stream == Some(log.stream.id) => {}
                Quorum::Witness => effects.push(log.create_offer()),
                Quorum::Participants => log.repeat_proposals(effects),
            }
        }
        self.forget_applied_batches(effects);
    }

    /// Asks the participants about the commits from before `cutoff` that they are not known to have applied.
    pub fn request_confirmations(&self, cutoff: Timestamp, effects: &mut Vec<SequencerEffect>) {
        for log in self.logs.values() {
            let is_due =
                |branch: &&UnappliedBranch| branch.slot.timestamp < cutoff && branch.batch_number < log.chosen_count;
            for (timeline, state) in
                log.participants.list_states(|state| state.unapplied.front().filter(is_due).is_some())
            {
                if let Some(&UnappliedBranch { attempt, slot, .. }) = state.unapplied.iter().take_while(is_due).last() {
                    let message = ParticipantMessage::Confirm { stream: log.stream.clone(), attempt, slot };
                    effects.push(SequencerEffect::Send(Envelope::Participant(timeline, message), Gate::Commit));
                }
            }
        }
    }

    pub fn handle_message(&mut self, message: SequencerMessage, effects: &mut Vec<SequencerEffect>) {
        match message {
            SequencerMessage::Mirrored { stream, batch_count } => {
                let Some(log) = self.logs.get_mut(&stream) else { return };
                // The mirror sends no receipts to the node that opened the stream.
                log.choose_batches(batch_count, |executor| executor == stream.executor, Gate::Open, effects);
            }
            SequencerMessage::Answer(answer) => {
                let Some(log) = self.logs.get_mut(&answer.stream) else { return };
                log.handle_answer(answer, effects);
            }
            SequencerMessage::Applied { stream, participant, slot } => {
                return self.handle_applied_reports(stream, [(participant, slot)], effects);
            }
            SequencerMessage::Inquire(inquiry) => self.answer_inquiry(&inquiry, effects),
            SequencerMessage::End(stream) => {
                self.open_stream.take_if(|id| *id == stream.id);
                effects.push(self.logs.entry(stream.id).or_insert_with(|| StreamLog::new(stream)).create_offer());
            }
            SequencerMessage::Closed { stream, batch_count, ballot } => {
                self.open_stream.take_if(|id| *id == stream);
                if let Some(log) = self.logs.get_mut(&stream) {
                    log.choose_batches(batch_count, |_| true, Gate::Open, effects);
                    if ballot == log.recovery.ballot && ballot.get_quorum() == Quorum::Witness {
                        log.discard_batches(log.chosen_count, effects);
                    }
                }
                self.forget_applied_batches(effects);
                if self.logs.keys().all(|&other| other > stream) {
                    let envelope = Envelope::Witness(WitnessMessage::Released(stream));
                    effects.push(SequencerEffect::Send(envelope, Gate::DeferredCommit));
                }
            }
        }
        self.forget_applied_batches(effects);
    }

    /// Handles a [`SequencerMessage::Applied`] for each participant and slot in `reports`.
    pub fn handle_applied_reports(
        &mut self,
        stream: StreamId,
        reports: impl IntoIterator<Item = (TimelineId, Slot)>,
        effects: &mut Vec<SequencerEffect>,
    ) {
        let Some(log) = self.logs.get_mut(&stream) else { return };
        reports.into_iter().for_each(|(participant, slot)| log.record_applied(participant, slot));
        self.forget_applied_batches(effects);
    }

    /// An attempt in a pending batch gets no answer yet. The gate proves that no later leader has opened the stream, or
    /// decides the attempt's batch differently.
    fn answer_inquiry(&mut self, inquiry: &Inquiry, effects: &mut Vec<SequencerEffect>) {
        self.closed.insert(inquiry.attempt);
        let log = self.logs.get(&inquiry.stream.id);
        let found = log.and_then(|log| find_commit(log.iter_batches(), inquiry.attempt));
        if log.zip(found).is_none_or(|(log, (number, _))| number < log.chosen_count) {
            effects.push(SequencerEffect::Send(inquiry.create_answer(found.map(|(_, commit)| commit)), Gate::Commit));
        }
    }

    /// An ended stream keeps its batches until all are decided. Some may have been chosen without the mirror, which accepts no
    /// later batch without them.
    fn forget_applied_batches(&mut self, effects: &mut Vec<SequencerEffect>) {
        self.logs.retain(|&id, log| {
            let is_open = self.open_stream == Some(id);
            if is_open || log.chosen_count == log.batch_count {
                log.forget_applied_batches(effects);
            }
            is_open || !log.batches.is_empty()
        });
    }
}
