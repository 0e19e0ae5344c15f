//! Sums the waits of items that enter a stage at different times, and leave it together.

use std::{mem, time::Instant};

use vatline_model::admin::stage_times::StageTime;

#[derive(Default)]
pub struct StageQueue {
    /// The time up to which `waiting` is complete. `None` without items.
    counted_until: Option<Instant>,
    waiting: StageTime,
}

impl StageQueue {
    #[inline]
    pub fn add_items(&mut self, now: Instant, item_count: usize) {
        if self.counted_until != Some(now) {
            self.advance_to(now);
        }
        self.waiting.item_count += item_count as u64;
    }

    /// Removes all items, and returns their times.
    pub fn finish_items(&mut self, now: Instant) -> StageTime {
        self.advance_to(now);
        self.counted_until = None;
        mem::take(&mut self.waiting)
    }

    fn advance_to(&mut self, now: Instant) {
        let counted_until = self.counted_until.get_or_insert(now);
        self.waiting.seconds += self.waiting.item_count as f64 * (now - *counted_until).as_secs_f64();
        *counted_until = now.max(*counted_until);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_item_counts_from_its_own_entry() {
        let (mut queue, start) = (StageQueue::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        queue.add_items(get_time(0), 2);
        queue.add_items(get_time(3), 1);
        assert_eq!(queue.finish_items(get_time(4)), StageTime { seconds: 9.0, item_count: 3 });
        queue.add_items(get_time(10), 1);
        assert_eq!(queue.finish_items(get_time(11)), StageTime { seconds: 1.0, item_count: 1 });
    }
}
