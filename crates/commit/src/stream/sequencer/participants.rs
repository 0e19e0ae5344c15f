//! What a stream's log knows of each participant. A lookup costs the same for any number of them.

use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
};

use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

use crate::{AttemptId, stream::Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct UnappliedBranch {
    pub attempt: AttemptId,
    pub slot: Slot,
    pub batch_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ParticipantState {
    /// In stream order.
    pub unapplied: VecDeque<UnappliedBranch>,
    /// The last commit that this leader has appended, even if its batch is forgotten.
    pub last_commit: Option<(AttemptId, Slot)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Participants(FxHashMap<TimelineId, ParticipantState>);

impl Participants {
    pub fn get_or_insert(&mut self, timeline: TimelineId) -> &mut ParticipantState {
        self.0.entry(timeline).or_default()
    }

    /// Returns those that are `is_selected`, in ascending order.
    pub fn list_states(&self, is_selected: impl Fn(&ParticipantState) -> bool) -> Vec<(TimelineId, &ParticipantState)> {
        let mut states: Vec<_> =
            self.0.iter().filter(|(_, state)| is_selected(state)).map(|(&id, state)| (id, state)).collect();
        states.sort_unstable_by_key(|&(timeline, _)| timeline);
        states
    }

    /// Removes the branches of `timeline` up to `slot`, and passes each to `handle_branch`.
    pub fn remove_applied(&mut self, timeline: TimelineId, slot: Slot, mut handle_branch: impl FnMut(UnappliedBranch)) {
        let Some(ParticipantState { unapplied, .. }) = self.0.get_mut(&timeline) else { return };
        while let Some(branch) = unapplied.pop_front_if(|branch| branch.slot <= slot) {
            handle_branch(branch);
        }
        if unapplied.is_empty() {
            *unapplied = VecDeque::new();
        }
    }

    /// Removes the branches of the batches from `first_number` on.
    pub fn discard_branches(&mut self, first_number: u64) {
        self.0.values_mut().for_each(|state| state.unapplied.retain(|branch| branch.batch_number < first_number));
    }
}

/// For the model checker.
impl Hash for Participants {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.list_states(|state| *state != ParticipantState::default()).hash(hasher);
    }
}
