//! The successive processes of one mirror's node.

use std::collections::BTreeSet;

use vatline_commit::{
    Gate,
    stream::{Envelope, Mirror, MirrorMessage, Process, StreamId},
};
use vatline_model::NodeId;

use super::{Input, Outbox, Packet};
use crate::topology::{Bug, Fault, INITIAL_CLOCK};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MirrorNode {
    pub mirror: Mirror,
    pub process: Process,
    /// The streams that are fenced, closed, or that the horizon has passed before they arrived.
    pub refused_streams: BTreeSet<StreamId>,
}

impl MirrorNode {
    pub fn new(node: NodeId) -> Self {
        let process = Process { node, incarnation: 0 };
        Self { mirror: Mirror::new(process), process, refused_streams: BTreeSet::new() }
    }

    pub fn get_batch_count(&self, id: StreamId) -> Option<u64> {
        self.mirror.iter_streams().find(|(stream, _)| stream.id == id).map(|(_, batch_count)| batch_count)
    }

    pub fn handle_input(&mut self, input: Input, outbox: &mut Outbox) {
        match input {
            Input::Packet(packet) => {
                let Packet::Envelope(Envelope::Mirror(_, message)) = &*packet else { unreachable!() };
                self.handle_message(message.clone(), outbox);
            }
            Input::Fault(Fault::Restart | Fault::Deposal) => {
                self.process.incarnation = u32::from(!outbox.topology.has_bug(Bug::ReusesIncarnation));
                self.mirror = Mirror::new(self.process);
                self.refused_streams.clear();
            }
            Input::Fault(Fault::Horizon) => {
                self.mirror.raise_horizon(INITIAL_CLOCK);
                for stream in &outbox.topology.streams {
                    self.refused_streams.extend(self.get_batch_count(stream.id).is_none().then_some(stream.id));
                }
            }
            Input::Fault(Fault::Timeout) => {
                for (stream, _) in self.mirror.clone().iter_streams() {
                    self.handle_message(MirrorMessage::Fence(stream.clone()), outbox);
                }
            }
            _ => {}
        }
    }

    fn handle_message(&mut self, message: MirrorMessage, outbox: &mut Outbox) {
        self.refused_streams.extend(match &message {
            MirrorMessage::Fence(stream) => Some(stream.id),
            MirrorMessage::Closed(id) => Some(*id),
            _ => None,
        });
        let mut envelopes = Vec::new();
        if outbox.topology.has_bug(Bug::AppendsAfterFence) && matches!(message, MirrorMessage::Fence(_)) {
            self.mirror.clone().handle_message(message, &mut envelopes);
        } else {
            self.mirror.handle_message(message, &mut envelopes);
        }
        envelopes.into_iter().for_each(|envelope| outbox.send_envelope(envelope, Gate::Open));
    }
}
