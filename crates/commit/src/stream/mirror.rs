//! The copies of streams that one timeline keeps.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vatline_model::Timestamp;

use super::{
    Batch, Closure, Envelope, LearnerMessage, MirrorId, MirrorMessage, SequencerMessage, Stream, StreamId,
    WitnessMessage,
};
use crate::closed::ClosedIds;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MirrorRecord {
    pub stream: Arc<Stream>,
    pub is_fenced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MirrorEffect {
    /// With [`crate::Gate::Commit`].
    Send(Envelope),
    /// `None` deletes.
    WriteRecord(StreamId, Option<MirrorRecord>),
    /// `None` deletes.
    WriteBatch { stream: StreamId, number: u64, batch: Option<Arc<Batch>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct MirroredStream {
    record: MirrorRecord,
    /// The length of the accepted prefix.
    batch_count: u64,
    /// Those from `batch_count` on have overtaken an earlier one, and are neither accepted nor stored yet.
    batches: BTreeMap<u64, Arc<Batch>>,
    /// The batches that an earlier leader has logged, perhaps without sending their receipts.
    unannounced: BTreeSet<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mirror {
    id: MirrorId,
    streams: BTreeMap<StreamId, MirroredStream>,
    /// Streams that must not be added to `streams`.
    closed: ClosedIds,
}

impl Mirror {
    /// Starts an epoch from the committed log, whose highest clock is `clock`.
    pub fn new(
        id: MirrorId,
        clock: Timestamp,
        records: impl IntoIterator<Item = (MirrorRecord, Vec<Arc<Batch>>)>,
    ) -> Self {
        let restore_stream = |(record, batches): (MirrorRecord, Vec<Arc<Batch>>)| {
            let batches: BTreeMap<_, _> = batches.into_iter().map(|batch| (batch.number, batch)).collect();
            // Only a later batch makes a mirror forget one.
            let batch_count = batches.last_key_value().map_or(0, |(number, _)| number + 1);
            (
                record.stream.id,
                MirroredStream { record, batch_count, unannounced: batches.keys().copied().collect(), batches },
            )
        };
        Self { id, streams: records.into_iter().map(restore_stream).collect(), closed: ClosedIds::new(clock) }
    }

    pub fn get_id(&self) -> MirrorId {
        self.id
    }

    /// Iterates over the streams that are kept, each with the length of its accepted prefix.
    pub fn iter_streams(&self) -> impl Iterator<Item = (&Arc<Stream>, u64)> {
        self.streams.values().map(|mirrored| (&mirrored.record.stream, mirrored.batch_count))
    }

    /// Refuses new streams that opened at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.closed.raise_horizon(horizon);
    }

    pub fn handle_message(&mut self, message: MirrorMessage, effects: &mut Vec<MirrorEffect>) {
        match message {
            MirrorMessage::Open(stream) => drop(self.open_stream(stream, effects)),
            MirrorMessage::Append { stream, batch } => self.append_batch(stream, batch, effects),
            MirrorMessage::Fence(stream) => self.fence_stream(stream, effects),
            MirrorMessage::Closed(stream) => {
                self.closed.insert(stream);
                let Some(MirroredStream { batch_count, batches, .. }) = self.streams.remove(&stream) else { return };
                let delete_batch = |(&number, _)| MirrorEffect::WriteBatch { stream, number, batch: None };
                effects.extend(batches.range(..batch_count).map(delete_batch));
                effects.push(MirrorEffect::WriteRecord(stream, None));
            }
        }
    }

    fn open_stream(&mut self, stream: Arc<Stream>, effects: &mut Vec<MirrorEffect>) -> Option<&mut MirroredStream> {
        let id = stream.id;
        if stream.mirror == Some(self.id) && !self.closed.contains(id) {
            self.streams.entry(id).or_insert_with(|| {
                let record = MirrorRecord { stream, is_fenced: false };
                effects.push(MirrorEffect::WriteRecord(id, Some(record.clone())));
                MirroredStream { record, batch_count: 0, batches: BTreeMap::new(), unannounced: BTreeSet::new() }
            });
        }
        self.streams.get_mut(&id)
    }

    fn append_batch(&mut self, stream: Arc<Stream>, batch: Arc<Batch>, effects: &mut Vec<MirrorEffect>) {
        let (id, sequencer) = (stream.id, stream.sequencer);
        let mirrored = self.open_stream(stream, effects).filter(|mirrored| !mirrored.record.is_fenced);
        let Some(MirroredStream { batch_count, batches, unannounced, .. }) = mirrored else { return };
        let mut accepted = Vec::new();
        if batch.number < *batch_count {
            // A saturated mirror gets every pending batch again, and must not repeat all their receipts.
            accepted.extend(unannounced.remove(&batch.number).then_some(batch));
        } else {
            batches.insert(batch.number, batch);
        }
        while let Some(batch) = batches.get(batch_count).cloned() {
            *batch_count += 1;
            for &number in &batch.forgotten {
                batches.remove(&number);
                effects.push(MirrorEffect::WriteBatch { stream: id, number, batch: None });
            }
            accepted.push(batch.clone());
            effects.push(MirrorEffect::WriteBatch { stream: id, number: batch.number, batch: Some(batch) });
        }
        // The sequencer tells the executor on its own node.
        let commits = accepted.iter().flat_map(|batch| &batch.commits);
        let remote = commits.filter(|commit| commit.attempt.executor != id.executor);
        let receipts = remote.map(|commit| Envelope::Learner(commit.attempt, LearnerMessage::Receipt(commit.clone())));
        let message = SequencerMessage::Mirrored { stream: id, batch_count: *batch_count };
        effects.extend([Envelope::Sequencer(sequencer, message)].into_iter().chain(receipts).map(MirrorEffect::Send));
    }

    fn fence_stream(&mut self, stream: Arc<Stream>, effects: &mut Vec<MirrorEffect>) {
        if stream.mirror != Some(self.id) {
            return;
        }
        // A stream that is not here has had no batch, or it has a closure, and the witness then ignores this answer.
        self.closed.insert(stream.id);
        let mut closure = Closure { stream, batch_count: 0, batches: Vec::new() };
        if let Some(MirroredStream { record, batch_count, batches, .. }) = self.streams.get_mut(&closure.stream.id) {
            record.is_fenced = true;
            effects.push(MirrorEffect::WriteRecord(closure.stream.id, Some(record.clone())));
            closure.batch_count = *batch_count;
            closure.batches = batches.range(..*batch_count).map(|(_, batch)| batch.clone()).collect();
        }
        effects.push(MirrorEffect::Send(Envelope::Witness(WitnessMessage::Fenced(closure))));
    }
}
