//! Shares a reserve between the timelines that need it during a shortage.

use std::collections::BTreeMap;

use crate::TimelineId;

/// Larger work waits for the end of the shortage.
const MAX_REQUEST_BYTES: usize = 64 << 10;

/// A timeline may hold half of what is free. So one alone gets a third, and any number leave a share for another.
#[derive(Debug)]
pub struct ByteReserve {
    used_bytes: BTreeMap<TimelineId, usize>,
    free_bytes: usize,
}

impl ByteReserve {
    pub fn new(total_bytes: usize) -> Self {
        Self { used_bytes: BTreeMap::new(), free_bytes: total_bytes }
    }

    pub fn has_room(&self, timeline: TimelineId, byte_count: usize) -> bool {
        let used_bytes = self.used_bytes.get(&timeline).unwrap_or(&0);
        byte_count <= MAX_REQUEST_BYTES && used_bytes + byte_count <= self.free_bytes / 2
    }

    /// Returns false, and takes nothing, if there is no room.
    pub fn take_bytes(&mut self, timeline: TimelineId, byte_count: usize) -> bool {
        let has_room = self.has_room(timeline, byte_count);
        if has_room {
            *self.used_bytes.entry(timeline).or_default() += byte_count;
            self.free_bytes -= byte_count;
        }
        has_room
    }

    /// Returns up to `byte_count` of what `timeline` holds.
    pub fn return_bytes(&mut self, timeline: TimelineId, byte_count: usize) {
        if let Some(used_bytes) = self.used_bytes.get_mut(&timeline) {
            let byte_count = byte_count.min(*used_bytes);
            *used_bytes -= byte_count;
            self.free_bytes += byte_count;
        }
    }

    /// Returns the bytes of each timeline for which the shortage `has_ended`.
    pub fn refill_shares(&mut self, has_ended: impl Fn(TimelineId) -> bool) {
        let ended = self.used_bytes.extract_if(.., |&timeline, _| has_ended(timeline));
        self.free_bytes += ended.map(|(_, byte_count)| byte_count).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_timelines_leave_a_share_for_another() {
        let mut reserve = ByteReserve::new(4 << 20);
        while (1..=100).filter(|&id| reserve.take_bytes(TimelineId(id), 1024)).count() > 0 {}
        assert_eq!((0..100).filter(|_| reserve.take_bytes(TimelineId(101), 1024)).count(), 27);
        reserve.return_bytes(TimelineId(101), usize::MAX);
        reserve.refill_shares(|timeline| timeline.0 <= 100);
        assert_eq!(reserve.free_bytes, 4 << 20);
    }
}
