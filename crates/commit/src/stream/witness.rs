//! A write-once register for the closure of each stream.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId};

use super::{
    Closure, Envelope, Inquiry, MirrorMessage, SequencerMessage, Stream, StreamId, WitnessMessage,
    messages::find_commit,
};
use crate::{AttemptId, Gate};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosureRecord {
    pub closure: Closure,
    /// Every participant has applied its commits in this stream and in all older ones of its sequencer, so the batches are
    /// dropped. The record never expires: a mirror that has missed a closure could supply a longer one at any later time.
    pub is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WitnessEffect {
    Send(Envelope, Gate),
    StoreRecord(ClosureRecord),
    DeleteRecord(StreamId),
}

/// A closure in progress. Losing it only delays the stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Fencing {
    copies: BTreeMap<NodeId, Closure>,
    inquiries: BTreeSet<(AttemptId, Option<TimelineId>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    /// Those that are not released.
    closures: BTreeMap<StreamId, Closure>,
    /// The latest released stream of each sequencer.
    released: BTreeMap<TimelineId, StreamId>,
    fencings: BTreeMap<StreamId, Fencing>,
}

impl Witness {
    /// Starts an epoch from the committed log.
    pub fn new(records: impl IntoIterator<Item = ClosureRecord>) -> Self {
        let mut witness = Self::default();
        for ClosureRecord { closure, is_released } in records {
            if is_released {
                witness.released.insert(closure.stream.sequencer, closure.stream.id);
            } else {
                witness.closures.insert(closure.stream.id, closure);
            }
        }
        witness
    }

    /// Iterates over the closed streams that are not released.
    pub fn iter_streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.closures.values().map(|closure| &closure.stream)
    }

    pub fn is_idle(&self) -> bool {
        self.closures.is_empty() && self.fencings.is_empty()
    }

    /// Gives up the closures in progress. The next inquiry starts one again.
    pub fn abandon_fencings(&mut self) {
        self.fencings.clear();
    }

    /// Asks the sequencers of the closed streams that are not released.
    pub fn request_releases(&self, effects: &mut Vec<WitnessEffect>) {
        effects.extend(self.closures.values().map(notify_sequencer));
    }

    pub fn handle_message(&mut self, message: WitnessMessage, effects: &mut Vec<WitnessEffect>) {
        match message {
            WitnessMessage::Inquire(inquiry) if self.is_closed(&inquiry.stream) => {
                effects.push(self.answer_inquiry(&inquiry));
            }
            WitnessMessage::Inquire(Inquiry { stream, attempt, participant }) => {
                self.start_fencing(&stream, effects).inquiries.insert((attempt, participant));
            }
            WitnessMessage::Complete(closure) if self.is_closed(&closure.stream) => {
                effects.extend(self.closures.get(&closure.stream.id).map(notify_sequencer));
            }
            WitnessMessage::Complete(closure) => self.close_stream(closure, effects),
            WitnessMessage::Fenced { mirror, closure } if self.is_closed(&closure.stream) => {
                effects.push(notify_mirror(mirror, closure.stream.id));
            }
            WitnessMessage::Fenced { mirror, closure } => {
                let quorum_size = Stream::get_fence_quorum_size(closure.stream.mirrors.len());
                let copies = &mut self.start_fencing(&closure.stream, effects).copies;
                copies.insert(mirror, closure);
                if copies.len() >= quorum_size {
                    let longest = copies.values().max_by_key(|copy| copy.batch_count).expect("a quorum is not empty");
                    let longest = longest.clone();
                    self.close_stream(longest, effects);
                }
            }
            WitnessMessage::Released(stream) => self.release_stream(stream, effects),
        }
    }

    fn is_closed(&self, stream: &Stream) -> bool {
        self.closures.contains_key(&stream.id) || self.released.get(&stream.sequencer) >= Some(&stream.id)
    }

    /// Only a closure can decide a fenced stream, so the fences wait until this leader has shown that it can still commit.
    fn start_fencing(&mut self, stream: &Arc<Stream>, effects: &mut Vec<WitnessEffect>) -> &mut Fencing {
        self.fencings.entry(stream.id).or_insert_with(|| {
            let fence = |node| Envelope::Mirror(node, MirrorMessage::Fence(stream.clone()));
            effects.extend(stream.mirrors.iter().map(|mirror| WitnessEffect::Send(fence(mirror.node), Gate::Commit)));
            let end = Envelope::Sequencer(stream.sequencer, SequencerMessage::End(stream.clone()));
            effects.push(WitnessEffect::Send(end, Gate::Open));
            Fencing::default()
        })
    }

    fn close_stream(&mut self, closure: Closure, effects: &mut Vec<WitnessEffect>) {
        let stream = closure.stream.clone();
        effects.push(WitnessEffect::StoreRecord(ClosureRecord { closure: closure.clone(), is_released: false }));
        effects.push(notify_sequencer(&closure));
        effects.extend(stream.mirrors.iter().map(|mirror| notify_mirror(mirror.node, stream.id)));
        self.closures.insert(stream.id, closure);
        for (attempt, participant) in self.fencings.remove(&stream.id).unwrap_or_default().inquiries {
            effects.push(self.answer_inquiry(&Inquiry { stream: stream.clone(), attempt, participant }));
        }
    }

    /// The record of `id` replaces those of its sequencer's older streams.
    fn release_stream(&mut self, id: StreamId, effects: &mut Vec<WitnessEffect>) {
        let Some(closure) = self.closures.remove(&id) else { return };
        let (sequencer, closure) = (closure.stream.sequencer, Closure { batches: Vec::new(), ..closure });
        effects.push(WitnessEffect::StoreRecord(ClosureRecord { closure, is_released: true }));
        let older = self.closures.extract_if(..id, |_, other| other.stream.sequencer == sequencer).map(|(id, _)| id);
        effects.extend(older.chain(self.released.insert(sequencer, id)).map(WitnessEffect::DeleteRecord));
    }

    fn answer_inquiry(&self, inquiry: &Inquiry) -> WitnessEffect {
        let batches = self.closures.get(&inquiry.stream.id).into_iter().flat_map(|closure| &closure.batches);
        let commit = find_commit(batches, inquiry.attempt).map(|(_, commit)| commit);
        WitnessEffect::Send(inquiry.create_answer(commit), Gate::Commit)
    }
}

fn notify_sequencer(Closure { stream, batch_count, .. }: &Closure) -> WitnessEffect {
    let message = SequencerMessage::Closed { stream: stream.id, batch_count: *batch_count };
    WitnessEffect::Send(Envelope::Sequencer(stream.sequencer, message), Gate::Commit)
}

fn notify_mirror(mirror: NodeId, stream: StreamId) -> WitnessEffect {
    WitnessEffect::Send(Envelope::Mirror(mirror, MirrorMessage::Closed(stream)), Gate::Commit)
}
