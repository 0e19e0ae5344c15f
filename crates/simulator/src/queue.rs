//! A queue of timed events. Events with equal times keep their order of insertion.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

pub(crate) struct EventQueue<Event> {
    /// Time, insertion number and index into `slots`.
    order: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    insertion_count: u64,
}

impl<Event> EventQueue<Event> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), insertion_count: 0 }
    }

    pub fn push(&mut self, time: Duration, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.insertion_count += 1;
        self.order.push(Reverse((time, self.insertion_count, slot)));
    }

    pub fn get_next_time(&self) -> Duration {
        self.order.peek().map_or(Duration::MAX, |Reverse((time, ..))| *time)
    }

    /// Removes the first event, unless it is later than `limit`.
    pub fn pop_until(&mut self, limit: Duration) -> Option<(Duration, Event)> {
        if self.get_next_time() > limit {
            return None;
        }
        let Reverse((time, _, slot)) = self.order.pop()?;
        self.free_slots.push(slot);
        Some((time, self.slots[slot].take().expect("a queued slot holds an event")))
    }
}
