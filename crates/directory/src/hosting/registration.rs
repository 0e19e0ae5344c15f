//! Registers this node's disk with the directory, once per incarnation.
//!
//! The reply names the first vat that no earlier disk of the node can have hosted. Without that, the empty disks of all
//! replicas of a vat would create it a second time. `leader/disks.rs` is the other side.

use vatline_model::{Key, TimelineId};
use vatline_replication::{Incarnation, Replicator};

use crate::{
    context::{BUSY_TICK, Context},
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Command, ExchangeId, Reply},
    planning::ROOT_TIMELINE,
};

/// The key of the node value that holds the incarnation and its first covered vat.
const REGISTRATION_KEY: &[u8] = b"r";

pub struct Registration {
    incarnation: Incarnation,
    /// `None` until the directory has answered.
    first_covered_vat: Option<TimelineId>,
    call: Option<ExchangeId>,
}

impl Registration {
    /// `node_values` are those that existed at startup. It must precede the first write of the map.
    pub fn load(replicator: &mut Replicator, node_values: &[(Key, bytes::Bytes)]) -> postcard::Result<Self> {
        let stored = node_values.iter().find(|(key, _)| **key == *REGISTRATION_KEY);
        let (incarnation, first_covered_vat) = match stored {
            Some((_, encoded)) => postcard::from_bytes(encoded)?,
            // A restore, or a release without registrations, wrote the map. Such a disk has all of its node's replicas.
            None => (replicator.get_incarnation(), (!node_values.is_empty()).then_some(ROOT_TIMELINE)),
        };
        let registration = Self { incarnation, first_covered_vat, call: None };
        registration.apply_to_replicator(replicator);
        Ok(registration)
    }

    pub fn is_complete(&self) -> bool {
        self.first_covered_vat.is_some()
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        if self.incarnation != replicator.get_incarnation() {
            (self.incarnation, self.first_covered_vat) = (replicator.get_incarnation(), None);
        }
        if let Some(Ok(Reply::Registered { incarnation, first_covered_vat })) =
            exchanges.poll_call(context, &mut self.call)
            && incarnation == self.incarnation
        {
            self.first_covered_vat = Some(first_covered_vat);
            self.apply_to_replicator(replicator);
        }
        if self.is_complete() || self.call.is_some() {
            return;
        }
        // Before replication is ready, the incarnation is not durable, and a crash would turn this disk into a second one.
        if replicator.is_ready() {
            self.call = Some(exchanges.start_call(context, Command::RegisterDisk(self.incarnation), CALL_TIMEOUT));
        } else {
            context.wake_after(BUSY_TICK);
        }
    }

    fn apply_to_replicator(&self, replicator: &mut Replicator) {
        let encoded = postcard::to_stdvec(&(self.incarnation, self.first_covered_vat)).expect("ids are serializable");
        replicator.put_node_value(Key::from(REGISTRATION_KEY), Some(encoded.into()));
        if let Some(first_vat) = self.first_covered_vat.filter(|_| self.incarnation == replicator.get_incarnation()) {
            replicator.cover_vats(first_vat);
        }
    }
}
