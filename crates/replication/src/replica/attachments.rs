//! Lets a follower send the messages that wait for the commit of an entry, one trip before the leader can.
//!
//! With three voters, an entry of the leader's term is committed once the leader and one follower have synced it. So after its own
//! sync, the leader sends the entry's **attachments** to the follower for which it waits, and that releases them after its sync. They
//! are opaque, never logged, and may be lost. See `journal/decisions/transactions/attached-replies.md`, and the model in `tests/model`.
//!
//! # Invariants
//! - Attachments leave the leader only after the record of their entry is durable, and only during a stream of three voters.
//! - A follower takes them only if its own term and that of its entry are the leader's. That is an acknowledgement of the entry, and
//!   waits for the same record.

use std::collections::VecDeque;

use vatline_model::Timestamp;
use vatline_storage::LogSequence;

use super::Replica;
use crate::{
    ReplicaId,
    context::Context,
    entry::Payload,
    message::{Delivery, LogPosition, ReplicaMessage},
};

/// An entry takes no further attachment above this size, and neither does a follower whose disk is slow.
pub(crate) const MAX_ATTACHED_BYTES: usize = 64 << 10;
const MAX_HELD_BYTES: usize = 16 * MAX_ATTACHED_BYTES;

/// The attachments that the followers of one node have taken.
#[derive(Default)]
pub(crate) struct Attachments {
    /// The highest clock of their entries.
    clock: Timestamp,
    released: Vec<u8>,
    held: VecDeque<u8>,
    /// The record that each part of `held` waits for, in ascending order, and its size.
    held_parts: VecDeque<(LogSequence, usize)>,
}

impl Attachments {
    pub fn handle_sync(&mut self, durable_sequence: LogSequence) {
        while let Some((_, byte_count)) = self.held_parts.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            self.released.extend(self.held.drain(..byte_count));
        }
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }

    /// See [`crate::Replicator::drain_attachments`].
    #[inline]
    pub fn drain_released(&mut self, send: impl FnOnce(Timestamp, &[u8])) {
        if self.has_released() {
            send(self.clock, &self.released);
            self.released.clear();
        }
    }
}

impl Replica {
    /// `follower` and this leader are a majority, and the last entry, whose payload is `data`, has just been sent to it.
    pub(super) fn send_attachments(&self, context: &mut Context, follower: ReplicaId, data: &[u8], messages: &[u8]) {
        let Payload::Batch(batch) = Payload::decode(data) else { return };
        let message = ReplicaMessage::Attachments { entry: self.get_last_position(), clock: batch.clock, messages };
        let route = self.get_route(follower, Delivery::Immediate);
        context.outbox.send_replica_message(self.last_sequence, follower.node, route, &message);
    }

    pub(super) fn handle_attachments(
        &self,
        context: &mut Context,
        entry: LogPosition,
        clock: Timestamp,
        messages: &[u8],
    ) {
        let attachments = &mut context.attachments;
        let has_accepted_entry = self.raft.term == entry.term && self.log().get_term(entry.index) == Some(entry.term);
        if !has_accepted_entry || !self.has_rows() {
            return;
        }
        attachments.clock = attachments.clock.max(clock);
        if self.last_sequence <= context.outbox.durable_sequence {
            attachments.released.extend_from_slice(messages);
        } else if attachments.held.len() < MAX_HELD_BYTES {
            let sequence =
                attachments.held_parts.back().map_or(self.last_sequence, |(last, _)| self.last_sequence.max(*last));
            attachments.held.extend(messages);
            attachments.held_parts.push_back((sequence, messages.len()));
        }
    }
}
