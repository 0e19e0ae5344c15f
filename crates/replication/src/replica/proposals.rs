//! How a leader turns its batches into log entries.
//!
//! A batch above `fragment_bytes` takes several entries, of which only a few are in flight at once. So no step, frame or
//! sync that other timelines wait for grows with the batch. See `journal/decisions/performance/bounded-steps.md`.
//!
//! # Invariants
//! - The queued payloads take the entries from the end of the log to just before `Leader::next_index`.
//! - The open batch starts at `Leader::next_index`. It is proposed in this term or dropped, as are the queued payloads.

use std::mem;

use bytes::Bytes;
use raft::eraftpb;
use vatline_model::{TimelineId, Timestamp, Urgency};

use super::{Leader, Replica};
use crate::{
    context::Context,
    entry::{PayloadEncoder, WriteBatch},
};

/// Turns on one row share a write, so the load of a timeline counts each turn too, as this many writes.
const WRITES_PER_TURN: usize = 4;
/// This many full batches make a timeline backlogged.
const BACKLOG_BATCH_COUNT: usize = 8;
/// A fragment waits while this many bytes of its timeline are proposed and not committed.
const FRAGMENT_WINDOW_BYTES: usize = 1 << 20;
/// The leaders of one node that send fragments at one time.
const MAX_FRAGMENTING_LEADER_COUNT: usize = 4;

impl Leader {
    pub fn close_full_entry(&mut self, context: &mut Context, timeline: TimelineId) {
        let max_bytes = context.config.max_uncommitted_bytes / BACKLOG_BATCH_COUNT;
        if !self.has_unrequested_write && self.batch.as_ref().is_some_and(|batch| batch.get_byte_count() > max_bytes) {
            self.request_commit(context, timeline, Timestamp::default(), Urgency::Immediate);
            self.close_batch(context, timeline);
        }
    }

    /// Queues the open batch, unless it is held.
    pub(super) fn close_batch(&mut self, context: &mut Context, timeline: TimelineId) {
        if let Some(batch) = self.take_batch(context, timeline) {
            self.queue_payload(context, PayloadEncoder::from_batch(batch, context.config.fragment_bytes));
        }
    }

    pub(super) fn queue_payload(&mut self, context: &mut Context, payload: PayloadEncoder) {
        self.next_index += payload.remaining_entry_count;
        if payload.is_fragmented {
            // A small last fragment would otherwise wait for a heartbeat.
            self.awaited_index = self.next_index - 1;
        }
        context.uncommitted_bytes += payload.byte_count;
        self.queued_payloads.push_back(payload);
    }

    fn take_batch(&mut self, context: &mut Context, timeline: TimelineId) -> Option<WriteBatch> {
        let batch = self.batch.take_if(|_| !self.is_batch_held)?;
        self.deferral_number.take().inspect(|&number| context.queues.deferred_batches.cancel_batch(number));
        let write_count = batch.get_write_count() + WRITES_PER_TURN * batch.get_turn_count();
        if self.write_count == 0 && write_count > 0 {
            context.queues.written_leaders.push(timeline);
        }
        self.write_count += write_count as u64;
        Some(batch)
    }

    /// Lets the next waiting leader send its fragments.
    pub(super) fn leave_fragment_queue(&mut self, context: &mut Context, timeline: TimelineId) {
        if self.last_fragment_index.take().is_some() {
            let queues = &mut context.queues;
            queues.fragmenting_leaders.retain(|&other| other != timeline);
            queues.immediate_batches.extend(queues.fragmenting_leaders.get(MAX_FRAGMENTING_LEADER_COUNT - 1));
        }
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_payloads.iter().map(|payload| payload.byte_count).sum()
    }
}

impl Replica {
    /// Includes the batches that are not yet proposed.
    pub fn get_uncommitted_bytes(&self) -> usize {
        let Some(leader) = self.leader.as_deref() else { return self.log().get_unapplied_bytes() };
        let proposed_bytes =
            if leader.is_serving { leader.uncommitted_bytes } else { self.log().get_unapplied_bytes() };
        proposed_bytes + leader.get_queued_bytes() + leader.batch.as_ref().map_or(0, WriteBatch::get_byte_count)
    }

    /// See [`vatline_model::Timelines::set_entry_held`].
    pub fn set_batch_held(&mut self, context: &mut Context, is_held: bool) {
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| leader.is_serving) else { return };
        leader.is_batch_held = is_held;
        if !is_held {
            context.queues.immediate_batches.push(self.timeline);
            self.request_change_step(context);
        }
    }

    /// Proposes the queued payloads and the open batch, as far as the window and a change of the leader or the members allow.
    pub fn propose_batch(&mut self, context: &mut Context) {
        let Some(leader) = self.leader.as_deref_mut() else { return };
        (leader.queued_urgency, leader.is_window_full) = (None, false);
        let max_index = leader.change.get_max_proposed_index();
        while self.propose_queued_entry(context, max_index) {}
        let leader = self.leader.as_deref_mut().expect("a proposal does not end a leadership");
        if !leader.queued_payloads.is_empty() || leader.next_index > max_index {
            return;
        }
        let Some(mut batch) = leader.take_batch(context, self.timeline) else { return };
        if batch.get_byte_count() > context.config.fragment_bytes {
            leader.queue_payload(context, PayloadEncoder::from_batch(batch, context.config.fragment_bytes));
            return self.propose_batch(context);
        }
        let mut data = mem::take(&mut context.encode_buffer);
        data.clear();
        batch.encode_and_clear(&mut data);
        self.propose_entry(context, &data, &batch.attachments);
        batch.attachments.clear();
        context.spare_batches.push(batch);
        context.encode_buffer = data;
    }

    /// Returns false if there is none, or it must wait.
    #[inline]
    fn propose_queued_entry(&mut self, context: &mut Context, max_index: u64) -> bool {
        let (log, leader) = (self.raft.store(), self.leader.as_deref_mut().expect("only a leader proposes"));
        let Some(payload) = leader.queued_payloads.front_mut().filter(|_| log.last_index() < max_index) else {
            return false;
        };
        if payload.is_fragmented {
            let queue = &mut context.queues.fragmenting_leaders;
            let last_fragment_index = *leader.last_fragment_index.get_or_insert_with(|| {
                queue.push(self.timeline);
                log.last_index() + payload.remaining_entry_count
            });
            leader.is_window_full = log.last_index() >= last_fragment_index
                || log.get_bytes_after(self.raft.raft_log.committed) >= FRAGMENT_WINDOW_BYTES
                || !queue.iter().take(MAX_FRAGMENTING_LEADER_COUNT).any(|&timeline| timeline == self.timeline);
            if leader.is_window_full {
                return false;
            }
        }
        context.uncommitted_bytes -= payload.byte_count;
        let data = payload.take_entry(context.config.fragment_bytes);
        context.uncommitted_bytes += payload.byte_count;
        leader.queued_payloads.pop_front_if(|payload| payload.remaining_entry_count == 0);
        self.append_proposal(context, &data, &[]);
        true
    }

    /// Requires that no payload is queued.
    pub(super) fn propose_entry(&mut self, context: &mut Context, data: &[u8], attachments: &[u8]) {
        let leader = self.leader.as_deref_mut().expect("only a leader proposes");
        let (next_index, last_index) = (leader.next_index, self.raft.store().last_index());
        assert!(next_index == last_index + 1, "next_index={next_index} does not follow last_index={last_index}");
        leader.next_index += 1;
        self.append_proposal(context, data, attachments);
    }

    fn append_proposal(&mut self, context: &mut Context, data: &[u8], attachments: &[u8]) {
        let leader = self.leader.as_deref_mut().expect("only a leader proposes");
        leader.set_uncommitted_bytes(context, leader.uncommitted_bytes + data.len());
        context.counters.entries_proposed_total += 1;
        context.counters.entry_bytes_proposed_total += data.len() as u64;
        self.activate_leader(context);
        if !self.try_append_proposal(context, data, attachments) {
            self.append_with_raft(context, data);
        }
    }

    pub(super) fn append_with_raft(&mut self, context: &mut Context, data: &[u8]) {
        let data = Bytes::copy_from_slice(data);
        self.drive_raft(context, |raft| {
            let is_appended = raft.append_entry(&mut [eraftpb::Entry { data, ..Default::default() }]);
            assert!(is_appended, "raft has no limit on uncommitted entries");
            raft.bcast_append();
        });
    }
}
