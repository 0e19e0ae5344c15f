//! The numbering of calls, and the acknowledgements that wait for a call to carry them.
//!
//! Numbers count from 0 per root timeline. A number that was never proposed and never revealed is used again, so
//! refusals leave no gaps in the runs that the root stores.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use vatline_model::{SessionId, TimelineId};

#[derive(Default)]
struct RootState {
    next_number: u64,
    released_numbers: BTreeSet<u64>,
    unacknowledged_numbers: Vec<u64>,
}

pub(crate) struct Session {
    pub id: SessionId,
    roots: Mutex<FxHashMap<TimelineId, RootState>>,
}

impl Session {
    pub fn new(is_shared: bool) -> Self {
        let mut id = [0; 16];
        getrandom::fill(&mut id).expect("the operating system provides random bytes");
        Self { id: if is_shared { SessionId::new_shared(id) } else { SessionId(id) }, roots: Mutex::default() }
    }

    /// Returns the lowest unused number.
    pub fn allocate_number(&self, root: TimelineId) -> u64 {
        let mut roots = self.roots.lock();
        let state = roots.entry(root).or_default();
        state.released_numbers.pop_first().unwrap_or_else(|| {
            state.next_number += 1;
            state.next_number - 1
        })
    }

    pub fn release_number(&self, root: TimelineId, number: u64) {
        let mut roots = self.roots.lock();
        let state = roots.entry(root).or_default();
        state.released_numbers.insert(number);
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

    /// Moves the acknowledgements for `root` to the end of `numbers`.
    pub fn drain_acknowledgements(&self, root: TimelineId, numbers: &mut Vec<u64>) {
        if let Some(state) = self.roots.lock().get_mut(&root) {
            numbers.append(&mut state.unacknowledged_numbers);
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
