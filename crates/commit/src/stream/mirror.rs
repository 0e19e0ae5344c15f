//! The copies of streams that one process keeps in memory.

use std::{collections::BTreeMap, sync::Arc};

use vatline_model::Timestamp;

use super::{
    Batch, Closure, Envelope, LearnerMessage, MirrorMessage, Process, SequencerMessage, Stream, StreamId,
    WitnessMessage,
};
use crate::closed::ClosedIds;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct MirroredStream {
    stream: Arc<Stream>,
    /// The length of the accepted prefix.
    batch_count: u64,
    /// Those from `batch_count` on have overtaken an earlier one, and are not accepted yet.
    batches: BTreeMap<u64, Arc<Batch>>,
    is_fenced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mirror {
    process: Process,
    streams: BTreeMap<StreamId, MirroredStream>,
    /// Streams that must not be added to `streams`.
    closed: ClosedIds,
}

impl Mirror {
    pub fn new(process: Process) -> Self {
        Self { process, streams: BTreeMap::new(), closed: ClosedIds::default() }
    }

    /// Iterates over the streams that are kept, each with the length of its accepted prefix.
    pub fn iter_streams(&self) -> impl Iterator<Item = (&Arc<Stream>, u64)> {
        self.streams.values().map(|mirrored| (&mirrored.stream, mirrored.batch_count))
    }

    /// Refuses new streams that opened at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    pub fn handle_message(&mut self, message: MirrorMessage, envelopes: &mut Vec<Envelope>) {
        match message {
            MirrorMessage::Open(stream) => drop(self.open_stream(stream)),
            MirrorMessage::Append { stream, batch } => self.append_batch(stream, batch, envelopes),
            MirrorMessage::Fence(stream) => self.fence_stream(stream, envelopes),
            MirrorMessage::Closed(id) => {
                self.streams.remove(&id);
                self.closed.insert(id);
            }
        }
    }

    fn open_stream(&mut self, stream: Arc<Stream>) -> Option<&mut MirroredStream> {
        let id = stream.id;
        if stream.mirrors.contains(&self.process) && !self.closed.contains(id) {
            let empty = MirroredStream { stream, batch_count: 0, batches: BTreeMap::new(), is_fenced: false };
            self.streams.entry(id).or_insert(empty);
        }
        self.streams.get_mut(&id)
    }

    fn append_batch(&mut self, stream: Arc<Stream>, batch: Arc<Batch>, envelopes: &mut Vec<Envelope>) {
        let mirror = self.process.node;
        let Some(MirroredStream { stream, batch_count, batches, is_fenced: false }) = self.open_stream(stream) else {
            return;
        };
        if batch.number >= *batch_count {
            batches.insert(batch.number, batch);
        }
        let acknowledgement_index = envelopes.len();
        while let Some(batch) = batches.get(batch_count).cloned() {
            *batch_count += 1;
            batch.forgotten.iter().for_each(|number| drop(batches.remove(number)));
            // The sequencer tells the executor on its own node.
            let remote = batch.commits.iter().filter(|commit| commit.attempt.executor != stream.id.executor);
            envelopes.extend(remote.map(|commit| {
                Envelope::Learner(commit.attempt, LearnerMessage::Receipt { mirror, commit: commit.clone() })
            }));
        }
        let message = SequencerMessage::Mirrored { stream: stream.id, mirror, batch_count: *batch_count };
        envelopes.insert(acknowledgement_index, Envelope::Sequencer(stream.sequencer, message));
    }

    fn fence_stream(&mut self, stream: Arc<Stream>, envelopes: &mut Vec<Envelope>) {
        if !stream.mirrors.contains(&self.process) {
            return;
        }
        // A stream that is not here has had no batch, or it has a closure, and the witness then ignores this answer.
        self.closed.insert(stream.id);
        let mut closure = Closure { stream, batch_count: 0, batches: Vec::new() };
        if let Some(mirrored) = self.streams.get_mut(&closure.stream.id) {
            mirrored.is_fenced = true;
            closure.batch_count = mirrored.batch_count;
            closure.batches = mirrored.batches.range(..mirrored.batch_count).map(|(_, batch)| batch.clone()).collect();
        }
        envelopes.push(Envelope::Witness(WitnessMessage::Fenced { mirror: self.process.node, closure }));
    }
}
