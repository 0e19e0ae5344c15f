//! A new leader builds its row cache from the entries that no checkpoint has. Each flush replays a bounded number of
//! writes, so that the node's other timelines and its heartbeats go on.

use std::mem;

use vatline_model::TimelineId;

use super::{Leader, Replica};
use crate::{
    context::Context,
    entry::{get_encoded_writes, split_write},
    entry_log::EntryLog,
    row_cache::RowCache,
};

/// A large write counts once more for each multiple of this size.
const BYTES_PER_WRITE: usize = 512;
/// A leader begins to serve with a few scans, which count as a write for each multiple of this size that one reads.
const SEEK_BYTES_PER_WRITE: usize = 4096;

#[derive(Default)]
pub(super) struct ReplayCursor {
    /// The last entry that is in the state store or in the cache.
    index: u64,
    /// The part of the next payload's writes that is in the cache.
    write_offset: usize,
    /// Whether the leader is in `Queues::replaying_leaders`.
    is_queued: bool,
}

impl ReplayCursor {
    /// Returns false, and queues the leader for a later flush, if this one has used its budget.
    fn take_budget(&mut self, context: &mut Context, timeline: TimelineId, write_count: usize) -> bool {
        if context.replayed_write_count >= context.config.max_replayed_write_count {
            context.queues.replaying_leaders.extend((!self.is_queued).then_some(timeline));
            self.is_queued = true;
            return false;
        }
        context.replayed_write_count += write_count;
        true
    }
}

impl Leader {
    /// Returns true if the cache has all applied entries and the leader may serve. Otherwise a later flush continues.
    pub(super) fn replay_entries(&mut self, context: &mut Context, timeline: TimelineId, log: &EntryLog) -> bool {
        let cursor = &mut self.replay;
        if cursor.index < log.checkpointed_index {
            // The state store has overtaken the cache.
            let rows = RowCache::new(self.rows.store_id, log.checkpointed_index, context.hash_seed);
            context.discard_rows(mem::replace(&mut self.rows, rows));
            (cursor.index, cursor.write_offset) = (log.checkpointed_index, 0);
        }
        while cursor.index < log.applied.index {
            let payload = log.get_applied_payload(cursor.index + 1);
            let writes = get_encoded_writes(payload.data);
            let mut remaining = &writes[cursor.write_offset..];
            while let Some((kind, key, value)) = split_write(&mut remaining) {
                if !cursor.take_budget(context, timeline, 1 + value.len() / BYTES_PER_WRITE) {
                    return false;
                }
                self.rows.replay_write(&mut context.cache_account, payload.last_index, kind, key, value);
                cursor.write_offset = writes.len() - remaining.len();
            }
            (cursor.index, cursor.write_offset) = (payload.last_index, 0);
        }
        let write_count = context.store.estimate_seek_bytes() / SEEK_BYTES_PER_WRITE;
        write_count == 0 || cursor.take_budget(context, timeline, write_count)
    }
}

impl Replica {
    pub fn continue_replay(&mut self, context: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.replay.is_queued = false;
            self.update_role(context);
        }
    }
}
