//! Lets each vat commit a few small turns while the log is backlogged, so that large writers do not starve quiet vats.

use std::collections::BTreeMap;

use vatline_model::{TimelineId, Timelines};

const MAX_NODE_BYTES: usize = 4 << 20;
const MAX_VAT_BYTES: usize = 64 << 10;
/// For the outcome and the record. It is charged at the start, which also bounds the turns in progress.
const TURN_BYTES: usize = 1 << 10;

/// The bytes that each vat has used since its backlog began.
#[derive(Debug, Default)]
pub(crate) struct LogReserve {
    used_bytes: BTreeMap<TimelineId, usize>,
    total_bytes: usize,
}

impl LogReserve {
    pub fn can_start_turn(&self, timeline: TimelineId, argument_bytes: usize) -> bool {
        self.has_room(timeline, TURN_BYTES + argument_bytes)
    }

    pub fn start_turn(&mut self, timeline: TimelineId, argument_bytes: usize) {
        self.take_bytes(timeline, TURN_BYTES + argument_bytes);
    }

    /// Returns false, and takes nothing, if there is no room.
    pub fn take_bytes(&mut self, timeline: TimelineId, byte_count: usize) -> bool {
        let has_room = self.has_room(timeline, byte_count);
        if has_room {
            *self.used_bytes.entry(timeline).or_default() += byte_count;
            self.total_bytes += byte_count;
        }
        has_room
    }

    /// Refills the share of each vat whose backlog has ended.
    pub fn refill_shares(&mut self, timelines: &dyn Timelines) {
        let ended = self.used_bytes.extract_if(.., |&timeline, _| !timelines.is_log_backlogged(timeline));
        self.total_bytes -= ended.map(|(_, byte_count)| byte_count).sum::<usize>();
    }

    fn has_room(&self, timeline: TimelineId, byte_count: usize) -> bool {
        self.total_bytes + byte_count <= MAX_NODE_BYTES
            && self.used_bytes.get(&timeline).unwrap_or(&0) + byte_count <= MAX_VAT_BYTES
    }
}
