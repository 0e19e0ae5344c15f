//! The log records and messages that leave the node, and the order between them.
//!
//! # Invariants
//! - A message is released only after the record that it depends on is durable.
//! - A deferrable message leaves just before the next other message to its peer, or at [`Outbox::release_deferred`].
//! - A peer receives the durable record count before any message that was released under it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vatline_model::{NodeId, append_encoded};
use vatline_storage::{LogBatch, LogSequence, MIN_FRAME_BYTES};

use crate::{
    message::{Bundle, Message, NodeMessage, ReplicaMessage, Route},
    record::Record,
};

/// A bundle of this size takes no further message.
const FULL_BUNDLE_BYTES: usize = 256 << 10;
/// Entries beyond this much for one peer in one flush are dropped, as the transport would drop them, and retransmitted
/// later. A follower that is behind in many timelines asks for the entries of all of them at once.
const MAX_FLUSHED_BYTES: usize = 32 << 20;

#[derive(Default)]
struct PeerOutput {
    announced_count: Option<u64>,
    /// Messages that follow those in `Outbox::released_messages`.
    released: Bundle,
    /// Messages that wait for the open log batch.
    held: Bundle,
}

struct UnsyncedBatch {
    last_sequence: LogSequence,
    record_count: u64,
    byte_count: usize,
}

pub(crate) struct Outbox {
    pub boot_id: u64,
    /// The number of records for which [`Record::is_counted`] holds, since the disk was empty.
    pub record_count: u64,
    pub durable_record_count: u64,
    pub durable_sequence: LogSequence,
    /// The log space that was used since the last checkpoint was started.
    pub bytes_since_checkpoint: usize,
    /// The log space that the running checkpoint will free.
    pub checkpointing_bytes: usize,
    batch: LogBatch,
    unsynced_batches: VecDeque<UnsyncedBatch>,
    submitted_bytes: usize,
    released_messages: VecDeque<(NodeId, Message)>,
    /// In ascending order of sequence.
    held_messages: VecDeque<(LogSequence, NodeId, NodeMessage)>,
    peers: FxHashMap<NodeId, PeerOutput>,
    /// The peers whose `released` can have urgent messages.
    released_peers: Vec<NodeId>,
    /// The `released` of some peer can have only deferrable messages.
    pub has_deferred_messages: bool,
    /// The peers whose `held` can have messages.
    held_peers: Vec<NodeId>,
    /// The size of the full bundles for each peer since the messages were last drained.
    flushed_bytes: FxHashMap<NodeId, usize>,
}

impl Outbox {
    pub fn new(durable_sequence: LogSequence, record_count: u64, replayed_bytes: usize) -> Self {
        Self {
            boot_id: 0,
            record_count,
            durable_record_count: record_count,
            durable_sequence,
            bytes_since_checkpoint: replayed_bytes,
            checkpointing_bytes: 0,
            batch: LogBatch::new(durable_sequence.next()),
            unsynced_batches: VecDeque::new(),
            submitted_bytes: 0,
            released_messages: VecDeque::new(),
            held_messages: VecDeque::new(),
            peers: FxHashMap::default(),
            released_peers: Vec::new(),
            has_deferred_messages: false,
            held_peers: Vec::new(),
            flushed_bytes: FxHashMap::default(),
        }
    }

    pub fn append_record(&mut self, record: &Record) -> LogSequence {
        self.record_count += u64::from(record.is_counted());
        self.batch.append_with(|buffer| append_encoded(buffer, record))
    }

    pub fn last_sequence(&self) -> LogSequence {
        self.batch.last_sequence()
    }

    pub fn has_open_batch(&self) -> bool {
        !self.batch.is_empty()
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.submitted_bytes + self.batch.byte_count()
    }

    /// Includes the open batch, to which a follower can add a leader's whole window of entries.
    pub fn get_uncheckpointed_bytes(&self) -> usize {
        self.checkpointing_bytes + self.bytes_since_checkpoint + self.batch.byte_count()
    }

    /// Returns what the sync in progress can still add to `bytes_since_checkpoint`.
    pub fn get_pending_padding_bytes(&self) -> usize {
        self.unsynced_batches.front().map_or(0, |batch| MIN_FRAME_BYTES.saturating_sub(batch.byte_count))
    }

    pub fn is_syncing(&self) -> bool {
        !self.unsynced_batches.is_empty()
    }

    pub fn take_batch(&mut self) -> LogBatch {
        let (last_sequence, byte_count) = (self.batch.last_sequence(), self.batch.byte_count());
        let record_count = self.record_count;
        self.unsynced_batches.push_back(UnsyncedBatch { last_sequence, record_count, byte_count });
        self.submitted_bytes += byte_count;
        self.bytes_since_checkpoint += byte_count;
        while let Some(node) = self.held_peers.pop() {
            self.close_held_bundle(node);
        }
        self.batch.take_records()
    }

    pub fn handle_sync(&mut self, durable_sequence: LogSequence) {
        self.durable_sequence = self.durable_sequence.max(durable_sequence);
        let mut synced_bytes = 0;
        while let Some(batch) = self.unsynced_batches.pop_front_if(|batch| batch.last_sequence <= durable_sequence) {
            self.durable_record_count = batch.record_count;
            synced_bytes += batch.byte_count;
        }
        self.submitted_bytes -= synced_bytes;
        self.bytes_since_checkpoint += MIN_FRAME_BYTES.saturating_sub(synced_bytes);
        while let Some((_, node, message)) = self.held_messages.pop_front_if(|held| held.0 <= durable_sequence) {
            self.send_message(node, message);
        }
    }

    pub fn send_message(&mut self, node: NodeId, message: NodeMessage) {
        match message {
            NodeMessage::Replicas(bundle) if !bundle.is_urgent => {
                self.peers.entry(node).or_default().released.append(&bundle);
                self.has_deferred_messages = true;
            }
            message => self.release_messages(node, Some(message)),
        }
    }

    /// Releases the deferred messages for the peers that are `is_selected`. The caller must send each other peer a message.
    pub fn release_deferred(&mut self, is_selected: impl Fn(NodeId) -> bool) {
        if std::mem::take(&mut self.has_deferred_messages) {
            self.released_peers.extend(self.peers.keys().filter(|&&node| is_selected(node)));
        }
    }

    /// Iterates, with repetitions, over the recipients that [`Self::poll_message`] will return.
    pub fn recipients(&self) -> impl Iterator<Item = NodeId> {
        self.released_peers.iter().copied().chain(self.released_messages.iter().map(|(node, _)| *node))
    }

    /// Queues the durable record count if it has changed, the released bundle, and `message`.
    fn release_messages(&mut self, node: NodeId, message: Option<NodeMessage>) {
        let (peer, record_count) = (self.peers.entry(node).or_default(), self.durable_record_count);
        let bundle = (!peer.released.is_empty()).then(|| NodeMessage::Replicas(peer.released.take_messages()));
        if bundle.is_none() && message.is_none() {
            return;
        }
        let has_new_count = peer.announced_count.replace(record_count) != Some(record_count);
        let durability = has_new_count.then_some(NodeMessage::Durability { boot_id: self.boot_id, record_count });
        let messages = [durability, bundle, message].into_iter().flatten();
        self.released_messages.extend(messages.map(|message| (node, Message(message))));
    }

    fn close_held_bundle(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.held.is_empty()) {
            let message = NodeMessage::Replicas(peer.held.take_messages());
            self.send_message_after(self.batch.last_sequence(), node, message);
        }
    }

    /// Like [`Self::send_message_after`], as part of a bundle.
    pub fn send_replica_message(
        &mut self,
        sequence: LogSequence,
        node: NodeId,
        route: Route,
        message: &ReplicaMessage,
    ) {
        if self.flushed_bytes.get(&node).is_some_and(|&byte_count| byte_count >= MAX_FLUSHED_BYTES)
            && matches!(message, ReplicaMessage::Append { entries, .. } if !entries.is_empty())
        {
            return;
        }
        let is_durable = sequence <= self.durable_sequence;
        if !is_durable && sequence < self.batch.first_sequence() {
            let mut bundle = Bundle::default();
            bundle.push_message(route, message);
            return self.send_message_after(sequence, node, NodeMessage::Replicas(bundle));
        }
        let peer = self.peers.entry(node).or_default();
        let bundle = if is_durable { &mut peer.released } else { &mut peer.held };
        let (was_empty, was_urgent) = (bundle.is_empty(), bundle.is_urgent);
        bundle.push_message(route, message);
        if is_durable {
            self.released_peers.extend((bundle.is_urgent && !was_urgent).then_some(node));
            self.has_deferred_messages |= !bundle.is_urgent;
        } else if was_empty {
            self.held_peers.push(node);
        }
        if bundle.get_byte_count() >= FULL_BUNDLE_BYTES {
            *self.flushed_bytes.entry(node).or_default() += bundle.get_byte_count();
            if is_durable { self.release_messages(node, None) } else { self.close_held_bundle(node) }
        }
    }

    /// Sends `message` once the record at `sequence` is durable.
    pub fn send_message_after(&mut self, sequence: LogSequence, node: NodeId, message: NodeMessage) {
        if sequence <= self.durable_sequence {
            self.send_message(node, message);
        } else {
            let sequence = self.held_messages.back().map_or(sequence, |held| held.0.max(sequence));
            self.held_messages.push_back((sequence, node, message));
        }
    }

    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        while let Some(node) = self.released_peers.pop() {
            self.release_messages(node, None);
        }
        self.flushed_bytes.clear();
        self.released_messages.pop_front()
    }
}

impl Message {
    /// Returns true for the messages of a tick, for which no request waits.
    pub fn is_periodic(&self) -> bool {
        let is_routine = |(_, message)| matches!(message, ReplicaMessage::Inquiry { is_leaderless: false, .. });
        match &self.0 {
            NodeMessage::Heartbeat(_) | NodeMessage::ConfirmedTime(_) | NodeMessage::Durability { .. } => true,
            NodeMessage::DigestProbe(_) | NodeMessage::DigestReply { .. } | NodeMessage::UploadAge(_) => true,
            NodeMessage::ShardCheck(_) => true,
            NodeMessage::Replicas(bundle) => bundle.messages().all(is_routine),
            _ => false,
        }
    }
}
