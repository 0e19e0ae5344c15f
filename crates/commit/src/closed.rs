//! The attempts that a process must never start to work on again.

use vatline_model::Timestamp;

use crate::{AttemptId, attempt_map::AttemptMap};

/// A set that contains every id that started at or before its horizon, so that it stays small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ClosedIds {
    horizon: Timestamp,
    ids: AttemptMap<()>,
}

impl ClosedIds {
    pub fn new(horizon: Timestamp) -> Self {
        Self { horizon, ids: AttemptMap::default() }
    }

    pub fn get_horizon(&self) -> Timestamp {
        self.horizon
    }

    pub fn contains(&self, id: AttemptId) -> bool {
        id.start <= self.horizon || self.ids.contains(id)
    }

    pub fn insert(&mut self, id: AttemptId) {
        if id.start > self.horizon {
            self.ids.insert(id, ());
        }
    }

    /// Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        self.ids.remove_while(|id| id.start <= self.horizon);
    }
}
