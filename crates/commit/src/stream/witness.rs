//! Records where each stream ends, and is an acceptor of every recovery that can abort a logged batch.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use vatline_model::TimelineId;

use super::{
    Ballot, Closure, Envelope, LearnerMessage, MirrorMessage, ParticipantMessage, Proposal, SequencerMessage, Stream,
    StreamId, WitnessInquiry, WitnessMessage, messages::find_commit,
};
use crate::{AttemptId, Gate};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosureRecord {
    pub closure: Closure,
    /// Every participant has applied its commits in this stream and in all older ones of its sequencer, so the batches are
    /// dropped. The record never expires: a delayed message could supply a longer closure at any later time.
    pub is_released: bool,
}

/// The highest ballot in which the witness has accepted the abort of an attempt. The default ballot needs no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AbortRecord {
    pub stream: StreamId,
    pub attempt: AttemptId,
    pub ballot: Ballot,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WitnessEffect {
    Send(Envelope, Gate),
    StoreRecord(ClosureRecord),
    DeleteRecord(StreamId),
    StoreAbort(AbortRecord),
    DeleteAbort(AttemptId),
}

/// A closure in progress. Losing it only delays the stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Fencing {
    stream: Arc<Stream>,
    inquiries: BTreeMap<(AttemptId, Option<TimelineId>), WitnessInquiry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    /// Those that are not released.
    closures: BTreeMap<StreamId, Closure>,
    /// For the streams in `closures`.
    aborts: BTreeMap<AttemptId, AbortRecord>,
    /// The latest released stream of each sequencer.
    released: BTreeMap<TimelineId, StreamId>,
    fencings: BTreeMap<StreamId, Fencing>,
}

impl Witness {
    /// Starts an epoch from the committed log.
    pub fn new(
        records: impl IntoIterator<Item = ClosureRecord>,
        aborts: impl IntoIterator<Item = AbortRecord>,
    ) -> Self {
        let aborts = aborts.into_iter().map(|record| (record.attempt, record)).collect();
        let mut witness = Self { aborts, ..Self::default() };
        for ClosureRecord { closure, is_released } in records {
            if is_released {
                witness.released.insert(closure.stream.sequencer, closure.stream.id);
            } else {
                witness.closures.insert(closure.stream.id, closure);
            }
        }
        witness
    }

    pub fn is_idle(&self) -> bool {
        self.closures.is_empty() && self.fencings.is_empty()
    }

    /// Gives up the closures in progress. The next inquiry starts one again.
    pub fn abandon_fencings(&mut self) {
        self.fencings.clear();
    }

    pub fn repeat_fences(&self, effects: &mut Vec<WitnessEffect>) {
        self.fencings.values().for_each(|fencing| request_closure(&fencing.stream, effects));
    }

    /// Asks the sequencers of the closed streams that are not released.
    pub fn request_releases(&self, effects: &mut Vec<WitnessEffect>) {
        effects.extend(self.closures.values().map(|closure| notify_sequencer(closure, Ballot::default())));
    }

    pub fn handle_message(&mut self, message: WitnessMessage, effects: &mut Vec<WitnessEffect>) {
        match message {
            WitnessMessage::Inquire(request) if self.is_closed(&request.inquiry.stream) => {
                self.answer_inquiry(request, effects);
            }
            WitnessMessage::Inquire(request) => {
                let key = (request.inquiry.attempt, request.inquiry.participant);
                self.start_fencing(&request.inquiry.stream, effects).inquiries.insert(key, request);
            }
            WitnessMessage::Close(stream) | WitnessMessage::Fenced(Closure { stream, .. })
                if self.is_closed(&stream) =>
            {
                effects.extend(notify_mirror(&stream));
            }
            WitnessMessage::Close(stream) => drop(self.start_fencing(&stream, effects)),
            WitnessMessage::Fenced(closure) => self.close_stream(closure, effects),
            WitnessMessage::Complete { log, .. } if !self.is_closed(&log.stream) => self.close_stream(log, effects),
            WitnessMessage::Complete { log, chosen_count, ballot } => {
                let Some(closure) = self.closures.get(&log.stream.id) else { return };
                let (answer, kept_count) = (notify_sequencer(closure, ballot), chosen_count.max(closure.batch_count));
                // Every proposal of a later batch includes this one.
                if let Some(batch) = log.batches.iter().find(|batch| batch.number >= kept_count) {
                    let attempt = batch.commits[0].attempt;
                    self.accept_abort(AbortRecord { stream: log.stream.id, attempt, ballot }, effects);
                }
                effects.push(answer);
            }
            WitnessMessage::Released(stream) => self.release_stream(stream, effects),
        }
    }

    fn is_closed(&self, stream: &Stream) -> bool {
        self.closures.contains_key(&stream.id) || self.released.get(&stream.sequencer) >= Some(&stream.id)
    }

    fn start_fencing(&mut self, stream: &Arc<Stream>, effects: &mut Vec<WitnessEffect>) -> &mut Fencing {
        self.fencings.entry(stream.id).or_insert_with(|| {
            request_closure(stream, effects);
            Fencing { stream: stream.clone(), inquiries: BTreeMap::new() }
        })
    }

    fn close_stream(&mut self, closure: Closure, effects: &mut Vec<WitnessEffect>) {
        let stream = closure.stream.id;
        effects.push(store_closure(&closure));
        effects.push(notify_sequencer(&closure, Ballot::default()));
        effects.extend(notify_mirror(&closure.stream));
        self.closures.insert(stream, closure);
        for request in self.fencings.remove(&stream).into_iter().flat_map(|fencing| fencing.inquiries.into_values()) {
            self.answer_inquiry(request, effects);
        }
    }

    /// Adds the batches of `proposal` to the closure of `stream`, up to the first with an abort of a higher ballot.
    fn extend_closure(&mut self, stream: StreamId, proposal: Proposal, effects: &mut Vec<WitnessEffect>) {
        let Some(closure) = self.closures.get_mut(&stream) else { return };
        let is_superseded = |attempt| self.aborts.get(&attempt).is_some_and(|abort| abort.ballot > proposal.ballot);
        let initial_length = closure.batches.len();
        for batch in proposal.batches {
            if batch.number >= closure.batch_count && batch.commits.iter().any(|commit| is_superseded(commit.attempt)) {
                break;
            }
            if let Err(index) = closure.batches.binary_search_by_key(&batch.number, |other| other.number) {
                closure.batch_count = closure.batch_count.max(batch.number + 1);
                closure.batches.insert(index, batch);
            }
        }
        effects.extend((closure.batches.len() > initial_length).then(|| store_closure(closure)));
    }

    fn accept_abort(&mut self, record: AbortRecord, effects: &mut Vec<WitnessEffect>) {
        let accepted_ballot = self.aborts.get(&record.attempt).map(|abort| abort.ballot).unwrap_or_default();
        if record.ballot > accepted_ballot && self.closures.contains_key(&record.stream) {
            self.aborts.insert(record.attempt, record);
            effects.push(WitnessEffect::StoreAbort(record));
        }
    }

    /// The record of `id` replaces those of its sequencer's older streams.
    fn release_stream(&mut self, id: StreamId, effects: &mut Vec<WitnessEffect>) {
        let Some(closure) = self.closures.remove(&id) else { return };
        let (sequencer, closure) = (closure.stream.sequencer, Closure { batches: Vec::new(), ..closure });
        effects.push(WitnessEffect::StoreRecord(ClosureRecord { closure, is_released: true }));
        let older = self.closures.extract_if(..id, |_, other| other.stream.sequencer == sequencer).map(|(id, _)| id);
        effects.extend(older.chain(self.released.insert(sequencer, id)).map(WitnessEffect::DeleteRecord));
        let released_aborts = self.aborts.extract_if(.., |_, abort| !self.closures.contains_key(&abort.stream));
        effects.extend(released_aborts.map(|(attempt, _)| WitnessEffect::DeleteAbort(attempt)));
    }

    fn answer_inquiry(&mut self, request: WitnessInquiry, effects: &mut Vec<WitnessEffect>) {
        let WitnessInquiry { inquiry, ballot, accepted } = request;
        let (stream, attempt) = (inquiry.stream.id, inquiry.attempt);
        accepted.into_iter().for_each(|proposal| self.extend_closure(stream, proposal, effects));
        let batches = self.closures.get(&stream).into_iter().flat_map(|closure| &closure.batches);
        let answer = match (find_commit(batches, attempt), inquiry.participant) {
            (Some((_, commit)), _) => inquiry.create_answer(Some(commit)),
            (None, None) => Envelope::Learner(attempt, LearnerMessage::Excluded),
            (None, Some(timeline)) => {
                self.accept_abort(AbortRecord { stream, attempt, ballot }, effects);
                Envelope::Participant(timeline, ParticipantMessage::Exclude { attempt, ballot })
            }
        };
        effects.push(WitnessEffect::Send(answer, Gate::Commit));
    }
}

/// A fenced mirror chooses no further batch, so the fence waits until this leader has shown that it can still commit.
fn request_closure(stream: &Arc<Stream>, effects: &mut Vec<WitnessEffect>) {
    let fence = stream.address_mirror(MirrorMessage::Fence(stream.clone()));
    effects.extend(fence.map(|envelope| WitnessEffect::Send(envelope, Gate::Commit)));
    let end = Envelope::Sequencer(stream.sequencer, SequencerMessage::End(stream.clone()));
    effects.push(WitnessEffect::Send(end, Gate::Open));
}

fn store_closure(closure: &Closure) -> WitnessEffect {
    WitnessEffect::StoreRecord(ClosureRecord { closure: closure.clone(), is_released: false })
}

fn notify_sequencer(Closure { stream, batch_count, .. }: &Closure, ballot: Ballot) -> WitnessEffect {
    let message = SequencerMessage::Closed { stream: stream.id, batch_count: *batch_count, ballot };
    WitnessEffect::Send(Envelope::Sequencer(stream.sequencer, message), Gate::Commit)
}

fn notify_mirror(stream: &Stream) -> Option<WitnessEffect> {
    Some(WitnessEffect::Send(stream.address_mirror(MirrorMessage::Closed(stream.id))?, Gate::Commit))
}
