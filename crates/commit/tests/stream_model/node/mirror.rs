//! A leader of the mirror's timeline.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vatline_commit::{
    Gate,
    stream::{Batch, Envelope, Mirror, MirrorEffect, MirrorId, MirrorMessage, MirrorRecord, StreamId, WitnessMessage},
};
use vatline_model::Timestamp;

use super::{Input, Outbox, Packet, write_row};
use crate::topology::{Bug, Fault, INITIAL_CLOCK, MIRROR_ID};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MirrorNode {
    pub mirror: Mirror,
    /// The lowest that its entries can have.
    clock: Timestamp,
    pub records: BTreeMap<StreamId, MirrorRecord>,
    pub batches: BTreeMap<(StreamId, u64), Arc<Batch>>,
    /// The streams for which it may accept no further batch.
    pub refused_streams: BTreeSet<StreamId>,
}

impl MirrorNode {
    pub fn new(id: MirrorId) -> Self {
        let (clock, refused_streams) = Default::default();
        Self { mirror: Mirror::new(id, clock, []), clock, records: [].into(), batches: [].into(), refused_streams }
    }

    pub fn handle_input(&mut self, input: Input, outbox: &mut Outbox) {
        let topology = outbox.topology;
        match input {
            Input::Packet(packet) => {
                let Packet::Envelope(Envelope::Mirror(_, message)) = &*packet else { unreachable!() };
                return self.handle_message(message.clone(), outbox);
            }
            Input::Fault(Fault::Restart | Fault::Deposal) => {
                let list_batches = |id| self.batches.range((id, 0)..(id, u64::MAX)).map(|(_, batch)| batch.clone());
                let records = self.records.iter().map(|(&id, record)| (record.clone(), list_batches(id).collect()));
                let clock = if topology.has_bug(Bug::OmitsClock) { Timestamp(0) } else { self.clock };
                self.mirror = Mirror::new(self.mirror.get_id(), clock, records);
            }
            Input::Fault(Fault::Restore) => {
                *self = Self::new(MirrorId {
                    incarnation: u32::from(!topology.has_bug(Bug::ReusesIncarnation)),
                    ..MIRROR_ID
                });
            }
            Input::Fault(Fault::Horizon) => self.mirror.raise_horizon(INITIAL_CLOCK),
            Input::Fault(Fault::Timeout) => {
                for (stream, _) in self.mirror.iter_streams() {
                    outbox.send_envelope(Envelope::Witness(WitnessMessage::Close(stream.clone())), Gate::Open);
                }
                return;
            }
            _ => return,
        }
        let ids = topology.streams.iter().map(|stream| stream.id);
        self.refused_streams.extend(ids.filter(|id| !self.records.contains_key(id)));
    }

    fn handle_message(&mut self, message: MirrorMessage, outbox: &mut Outbox) {
        let (id, is_refused) = match &message {
            MirrorMessage::Open(stream) | MirrorMessage::Append { stream, .. } => (stream.id, false),
            MirrorMessage::Fence(stream) => (stream.id, true),
            MirrorMessage::Closed(id) => (*id, true),
        };
        self.refused_streams.extend(is_refused.then_some(id));
        let mut effects = Vec::new();
        if outbox.topology.has_bug(Bug::AppendsAfterFence) && matches!(message, MirrorMessage::Fence(_)) {
            self.mirror.clone().handle_message(message, &mut effects);
        } else {
            self.mirror.handle_message(message, &mut effects);
        }
        for effect in effects {
            self.clock = self.clock.max(id.start);
            match effect {
                MirrorEffect::Send(envelope) => outbox.send_envelope(envelope, Gate::Commit),
                MirrorEffect::WriteRecord(stream, record) => write_row(&mut self.records, stream, record),
                MirrorEffect::WriteBatch { stream, number, batch } => {
                    write_row(&mut self.batches, (stream, number), batch)
                }
            }
        }
    }
}
