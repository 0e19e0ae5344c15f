//! A write-once register for the closure of each stream.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::{
    Closure, Envelope, Inquiry, MirrorMessage, SequencerMessage, Stream, StreamId, WitnessMessage,
    messages::find_commit,
};
use crate::Gate;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosureRecord {
    pub closure: Closure,
    /// Every participant has applied its commits, so the batches are dropped. The record only still aborts the attempts of
    /// executors that have not heard of the closure.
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
    inquiries: Vec<Inquiry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    records: BTreeMap<StreamId, ClosureRecord>,
    fencings: BTreeMap<StreamId, Fencing>,
}

impl Witness {
    /// Starts an epoch from the committed log.
    pub fn new(records: impl IntoIterator<Item = ClosureRecord>) -> Self {
        let records = records.into_iter().map(|record| (record.closure.stream.id, record)).collect();
        Self { records, fencings: BTreeMap::new() }
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &ClosureRecord> {
        self.records.values()
    }

    pub fn is_fencing(&self) -> bool {
        !self.fencings.is_empty()
    }

    /// Gives up the closures in progress. The next inquiry starts one again.
    pub fn abandon_fencings(&mut self) {
        self.fencings.clear();
    }

    /// Asks the sequencers of the closed streams that are not released.
    pub fn request_releases(&self, effects: &mut Vec<WitnessEffect>) {
        let unreleased = self.records.values().filter(|record| !record.is_released);
        effects.extend(unreleased.map(|record| notify_sequencer(&record.closure)));
    }

    /// Deletes the record of `stream` if it is released. That is safe at any time.
    pub fn expire_record(&mut self, stream: StreamId, effects: &mut Vec<WitnessEffect>) {
        if self.records.get(&stream).is_some_and(|record| record.is_released) {
            self.records.remove(&stream);
            effects.push(WitnessEffect::DeleteRecord(stream));
        }
    }

    pub fn handle_message(&mut self, message: WitnessMessage, effects: &mut Vec<WitnessEffect>) {
        match message {
            WitnessMessage::Inquire(inquiry) => match self.records.get(&inquiry.stream.id) {
                Some(record) => effects.push(answer_inquiry(&record.closure, &inquiry)),
                None => self.start_fencing(&inquiry.stream, effects).inquiries.push(inquiry),
            },
            WitnessMessage::Complete(closure) => match self.records.get(&closure.stream.id) {
                Some(record) => effects.push(notify_sequencer(&record.closure)),
                None => self.close_stream(closure, effects),
            },
            WitnessMessage::Fenced { mirror, closure } if self.records.contains_key(&closure.stream.id) => {
                effects.push(notify_mirror(mirror, closure.stream.id));
            }
            WitnessMessage::Fenced { mirror, closure } => {
                let quorum_size = closure.stream.get_quorum_size();
                let copies = &mut self.start_fencing(&closure.stream, effects).copies;
                copies.insert(mirror, closure);
                if copies.len() >= quorum_size {
                    let longest = copies.values().max_by_key(|copy| copy.batch_count).expect("a quorum is not empty");
                    let longest = longest.clone();
                    self.close_stream(longest, effects);
                }
            }
            WitnessMessage::Released(stream) => {
                if let Some(record) = self.records.get_mut(&stream).filter(|record| !record.is_released) {
                    (record.is_released, record.closure.batches) = (true, Vec::new());
                    effects.push(WitnessEffect::StoreRecord(record.clone()));
                }
            }
        }
    }

    fn start_fencing(&mut self, stream: &Arc<Stream>, effects: &mut Vec<WitnessEffect>) -> &mut Fencing {
        self.fencings.entry(stream.id).or_insert_with(|| {
            let fence = |node| Envelope::Mirror(node, MirrorMessage::Fence(stream.clone()));
            effects.extend(stream.mirrors.iter().map(|mirror| WitnessEffect::Send(fence(mirror.node), Gate::Open)));
            Fencing::default()
        })
    }

    fn close_stream(&mut self, closure: Closure, effects: &mut Vec<WitnessEffect>) {
        let (id, record) = (closure.stream.id, ClosureRecord { closure, is_released: false });
        let closure = &record.closure;
        effects.push(WitnessEffect::StoreRecord(record.clone()));
        effects.push(notify_sequencer(closure));
        effects.extend(closure.stream.mirrors.iter().map(|mirror| notify_mirror(mirror.node, id)));
        let inquiries = self.fencings.remove(&id).unwrap_or_default().inquiries;
        effects.extend(inquiries.iter().map(|inquiry| answer_inquiry(closure, inquiry)));
        self.records.insert(id, record);
    }
}

fn answer_inquiry(closure: &Closure, inquiry: &Inquiry) -> WitnessEffect {
    let commit = find_commit(closure.batches.iter(), inquiry.attempt).map(|(_, commit)| commit);
    WitnessEffect::Send(inquiry.create_answer(commit), Gate::Commit)
}

fn notify_sequencer(Closure { stream, batch_count, .. }: &Closure) -> WitnessEffect {
    let message = SequencerMessage::Closed { stream: stream.id, batch_count: *batch_count };
    WitnessEffect::Send(Envelope::Sequencer(stream.sequencer, message), Gate::Commit)
}

fn notify_mirror(mirror: NodeId, stream: StreamId) -> WitnessEffect {
    WitnessEffect::Send(Envelope::Mirror(mirror, MirrorMessage::Closed(stream)), Gate::Commit)
}
