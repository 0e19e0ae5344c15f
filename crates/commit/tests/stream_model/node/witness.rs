//! A leader of the directory.

use std::collections::BTreeMap;

use vatline_commit::{
    AttemptId,
    stream::{AbortRecord, ClosureRecord, Envelope, StreamId, Witness, WitnessEffect},
};

use super::{Input, Outbox, Packet};
use crate::topology::{Bug, Fault};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WitnessNode {
    pub witness: Witness,
    pub records: BTreeMap<StreamId, ClosureRecord>,
    pub aborts: BTreeMap<AttemptId, AbortRecord>,
}

impl WitnessNode {
    pub fn handle_input(&mut self, input: Input, outbox: &mut Outbox) {
        let (bug, mut effects) = (outbox.topology.bug, Vec::new());
        match input {
            Input::Packet(packet) => {
                let Packet::Envelope(Envelope::Witness(message)) = &*packet else { unreachable!() };
                self.witness.handle_message(message.clone(), &mut effects);
            }
            Input::Fault(Fault::Restart | Fault::Deposal) => {
                self.records.retain(|_, record| match bug {
                    Some(Bug::ExpiresReleasedRecords) => !record.is_released,
                    _ => bug != Some(Bug::DropsRecords),
                });
                self.aborts.retain(|_, _| bug != Some(Bug::DropsAborts));
                self.witness = Witness::new(self.records.values().cloned(), self.aborts.values().copied());
            }
            Input::Fault(Fault::Timeout) => self.witness.abandon_fencings(),
            _ => {}
        }
        self.witness.request_releases(&mut effects);
        for effect in effects {
            match effect {
                WitnessEffect::Send(envelope, gate) => outbox.send_envelope(envelope, gate),
                WitnessEffect::StoreRecord(record) => drop(self.records.insert(record.closure.stream.id, record)),
                WitnessEffect::DeleteRecord(stream) => drop(self.records.remove(&stream)),
                WitnessEffect::StoreAbort(record) => drop(self.aborts.insert(record.attempt, record)),
                WitnessEffect::DeleteAbort(attempt) => drop(self.aborts.remove(&attempt)),
            }
        }
    }
}
