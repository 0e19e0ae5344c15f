//! Predicts that a timeline is unavailable, from another one on the same nodes. Few sets of nodes hold many timelines each.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId};

/// Sorted.
type ReplicaSet = SmallVec<[NodeId; 6]>;

#[derive(Debug, Default)]
struct Loss {
    /// The latest one whose probe has found it so. The prediction ends with that probe.
    unavailable_timeline: TimelineId,
    /// Their leaders have answered nevertheless.
    confirmed_timelines: BTreeSet<TimelineId>,
}

#[derive(Debug, Default)]
pub(super) struct LostReplicas(BTreeMap<ReplicaSet, Loss>);

fn create_replica_set(replicas: &[NodeId]) -> ReplicaSet {
    let mut nodes = ReplicaSet::from_slice(replicas);
    nodes.sort_unstable();
    nodes
}

impl LostReplicas {
    pub fn record_unavailability(&mut self, timeline: TimelineId, replicas: &[NodeId]) {
        if !replicas.is_empty() {
            self.0.entry(create_replica_set(replicas)).or_default().unavailable_timeline = timeline;
        }
    }

    pub fn record_confirmation(&mut self, timeline: TimelineId, replicas: &[NodeId]) {
        self.forget_timeline(timeline);
        if let Some(loss) = self.0.get_mut(&create_replica_set(replicas)) {
            loss.confirmed_timelines.insert(timeline);
        }
    }

    /// Must follow the end of each probe.
    pub fn forget_timeline(&mut self, timeline: TimelineId) {
        self.0.retain(|_, loss| loss.unavailable_timeline != timeline);
    }

    pub fn predicts_loss(&self, timeline: TimelineId, replicas: &[NodeId]) -> bool {
        !self.0.is_empty()
            && self
                .0
                .get(&create_replica_set(replicas))
                .is_some_and(|loss| !loss.confirmed_timelines.contains(&timeline))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prediction_covers_the_same_nodes_until_a_leader_answers_or_the_probe_ends() {
        let ([lost, second, third], nodes) = ([1, 2, 3].map(TimelineId), [3, 1, 2].map(NodeId));
        let list_predictions =
            |state: &LostReplicas| [second, third].map(|timeline| state.predicts_loss(timeline, &nodes));
        let mut state = LostReplicas::default();
        state.record_unavailability(lost, &[1, 2, 3].map(NodeId));
        assert_eq!(list_predictions(&state), [true, true]);
        assert!(!state.predicts_loss(second, &[1, 2, 4].map(NodeId)));

        state.record_confirmation(second, &nodes);
        state.record_unavailability(lost, &nodes);
        assert_eq!(list_predictions(&state), [false, true]);
        state.record_confirmation(lost, &nodes);
        assert_eq!(list_predictions(&state), [false, false]);

        state.record_unavailability(lost, &nodes);
        assert_eq!(list_predictions(&state), [true, true]);
        state.forget_timeline(lost);
        assert_eq!(list_predictions(&state), [false, false]);
    }
}
