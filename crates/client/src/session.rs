//! The numbering of calls, and the acknowledgements that wait for a call to carry them.
//!
//! Numbers count from 0 per root timeline. A number that was never proposed and never revealed is used again, so
//! refusals leave no gaps in the runs that the root stores.

use std::collections::HashMap;

use parking_lot::Mutex;
use vatline_model::{SessionId, TimelineId};

#[derive(Default)]
struct RootState {
    next_number: u64,
    released_numbers: Vec<u64>,
    unacknowledged_numbers: Vec<u64>,
}

pub(crate) struct Session {
    pub id: SessionId,
    roots: Mutex<HashMap<TimelineId, RootState>>,
}

impl Session {
    pub fn new() -> Self {
        let mut id = [0; 16];
        getrandom::fill(&mut id).expect("the operating system provides random bytes");
        Self { id: SessionId(id), roots: Mutex::default() }
    }

    /// Returns an unused number, and the acknowledgements that its call carries.
    pub fn allocate_number(&self, root: TimelineId) -> (u64, Vec<u64>) {
        let mut roots = self.roots.lock();
        let state = roots.entry(root).or_default();
        let number = state.released_numbers.pop().unwrap_or_else(|| {
            state.next_number += 1;
            state.next_number - 1
        });
        (number, std::mem::take(&mut state.unacknowledged_numbers))
    }

    pub fn release_number(&self, root: TimelineId, number: u64) {
        let mut roots = self.roots.lock();
        let state = roots.entry(root).or_default();
        state.released_numbers.push(number);
        // Calls with invalid tokens must not accumulate state.
        if state.released_numbers.len() as u64 == state.next_number {
            roots.remove(&root);
        }
    }

    pub fn queue_acknowledgements(&self, root: TimelineId, numbers: &[u64]) {
        if !numbers.is_empty() {
            self.roots.lock().entry(root).or_default().unacknowledged_numbers.extend_from_slice(numbers);
        }
    }

    pub fn take_acknowledgements(&self) -> Vec<(TimelineId, Vec<u64>)> {
        let mut roots = self.roots.lock();
        roots
            .iter_mut()
            .filter(|(_, state)| !state.unacknowledged_numbers.is_empty())
            .map(|(&root, state)| (root, std::mem::take(&mut state.unacknowledged_numbers)))
            .collect()
    }
}
