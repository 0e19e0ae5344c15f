//! One hosted timeline for each set of nodes, so that the check before an operator's request need not visit every vat.

use std::collections::BTreeMap;

use vatline_directory::Directory;
use vatline_model::{Placement, TimelineId};
use vatline_replication::Replicator;

#[derive(Default)]
pub(crate) struct PlacementSamples {
    /// The version of the map and the number of replicas for which `timelines` were chosen.
    key: (u64, usize),
    timelines: Vec<TimelineId>,
}

impl PlacementSamples {
    /// It omits abandoned spares.
    pub fn iter_timelines(
        &mut self,
        directory: &Directory,
        replicator: &Replicator,
    ) -> impl Iterator<Item = TimelineId> {
        let key = (directory.get_report().map_version, replicator.count_replicas());
        if self.key != key || self.timelines.iter().any(|&timeline| replicator.get_replica_status(timeline).is_none()) {
            let timelines = replicator.iter_sample_timelines().filter(|&timeline| !directory.is_abandoned(timeline));
            let samples = BTreeMap::from_iter(timelines.map(|timeline| (directory.get_replicas(timeline), timeline)));
            *self = Self { key, timelines: samples.into_values().collect() };
        }
        self.timelines.iter().copied()
    }
}
