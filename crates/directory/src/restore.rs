//! What a backup keeps of the map, and the first map of a cluster that is restored from it.

use bytes::Bytes;
use vatline_bundle::has_legacy_format;
use vatline_model::{
    Key, NodeId, Row, SupportedVersions, TimelineId,
    admin::deploy::MigrationState,
    admin::directory::{Catalog, CatalogTimeline, DeployedCode, Member},
};
use vatline_replication::Incarnation;

use crate::{
    leader::encode_free_spare,
    map::{
        Assignment, ClusterMap, Deploy, Migration, NodeDisks, RECORD_KEY_PREFIX, Record, RecordError,
        TIMELINES_PER_PAGE, Version,
    },
    planning::{DEFAULT_REPLICA_COUNT, ROOT_TIMELINE, add_timelines, build_founding_map},
};

const MAX_CATALOG_TIMELINE_COUNT: usize = 16_384;

fn describe_assignment(assignment: &Assignment) -> CatalogTimeline {
    CatalogTimeline {
        replicas: assignment.replicas().to_vec(),
        destination: assignment.destination().unwrap_or_default().to_vec(),
        requested_replica_count: assignment.requested_replica_count,
        is_abandoned: assignment.is_abandoned,
    }
}

/// The effect of one row of the directory on its [`Catalog`].
pub enum CatalogChange {
    Timelines(Vec<(TimelineId, CatalogTimeline)>),
    Deploy(Box<DeployedCode>),
    MigrationState(MigrationState),
}

impl CatalogChange {
    /// Returns `None` for a row that no catalog shows.
    pub fn decode(key: &Key, row: &Row) -> Result<Option<Self>, RecordError> {
        let Some(encoded) = row.get_value().filter(|_| key.first() == Some(&RECORD_KEY_PREFIX)) else {
            return Ok(None);
        };
        Ok(match Record::decode(encoded)?.1 {
            Record::Timelines { page, assignments } => {
                let timelines = (page * TIMELINES_PER_PAGE..).map(TimelineId);
                Some(Self::Timelines(timelines.zip(assignments.iter().map(describe_assignment)).collect()))
            }
            Record::Deploy(Deploy { number, root, application, .. }) => {
                Some(Self::Deploy(DeployedCode { number, root, application, migration_state: None }.into()))
            }
            Record::Migration(migration) => Some(Self::MigrationState(migration.state)),
            _ => None,
        })
    }
}

pub(crate) fn build_catalog(map: &ClusterMap, first_timeline: TimelineId) -> Catalog {
    let assignments = map.assignments().skip(first_timeline.0 as usize).take(MAX_CATALOG_TIMELINE_COUNT);
    let timelines = assignments.map(|(_, assignment)| describe_assignment(assignment));
    let deploy = map.deploy().filter(|_| first_timeline == TimelineId::DIRECTORY).cloned();
    let migration_state = Some(map.get_migration_state());
    Catalog {
        timeline_count: map.timeline_count(),
        timelines: timelines.collect(),
        deploy_number: map.deploy_number(),
        code: deploy.map(|Deploy { number, root, application, .. }| DeployedCode {
            number,
            root,
            application,
            migration_state,
        }),
    }
}

/// Version 2 of a new cluster's map. It derives from the founding map, which is where a node with an empty disk starts.
pub struct RestoredMap(ClusterMap);

impl RestoredMap {
    /// `requested_replica_counts` is indexed by timeline id. The map can have more timelines, which are new spares.
    pub fn new(members: &[Member], requested_replica_counts: &[u8], code: Option<DeployedCode>) -> Self {
        let mut map = build_founding_map(members);
        // Founding timelines can need another replica count, so all are placed afresh.
        let mut placement = ClusterMap::default();
        map.members().for_each(|membership| placement.set_member(membership.clone()));
        placement.set_copysets(map.copysets().to_vec());
        let mut counts = requested_replica_counts.to_vec();
        counts.resize(counts.len().max(map.timeline_count() as usize), DEFAULT_REPLICA_COUNT);
        for run in counts.chunk_by(u8::eq) {
            add_timelines(&mut placement, run.len(), run[0], |_| true);
        }
        // No node founds a timeline that has finished a move.
        for (timeline, assignment) in placement.assignments() {
            map.set_assignment(timeline, assignment.with_move_finished());
        }
        if let Some(DeployedCode { number, root, application, migration_state }) = code {
            // The rows of a backup can precede the end of a backfill that its catalog shows. So the counts decide again.
            let migration = (!has_legacy_format(&application))
                .then(|| Migration::new(&application).inherit_pause(migration_state.unwrap_or_default()));
            map.set_deploy(Deploy { number, nonce: 0, root, application }, migration);
        }
        map.raise_cluster_version(SupportedVersions::THIS_RELEASE.newest);
        map.seal_edits();
        Self(map)
    }

    /// Registers the disk of each node, in the next version. Every later vat then names its founding disks, so an accepted copy
    /// of one can found it, however briefly the node has run.
    pub fn register_disks(&mut self, get_incarnation: impl Fn(NodeId) -> Incarnation) {
        let next_timeline = TimelineId(self.get_timeline_count());
        for node in self.0.get_nodes() {
            let registrations = vec![(next_timeline, get_incarnation(node))];
            self.0.set_disks(node, NodeDisks { registrations, first_covered_vat: ROOT_TIMELINE, is_recovering: false });
        }
        self.0.seal_edits();
    }

    /// Makes the cluster wait for `vatline cluster open`, in the next version.
    pub fn close_cluster(&mut self) {
        self.0.set_closed(true);
        self.0.seal_edits();
    }

    pub fn get_timeline_count(&self) -> u32 {
        self.0.timeline_count()
    }

    /// The preferred leader is first.
    pub fn get_replicas(&self, timeline: TimelineId) -> &[NodeId] {
        self.0.get_hosts(timeline)
    }

    /// Returns the stored copy of the map that every node needs.
    pub fn encode_node_values(&self) -> Vec<(Key, Bytes)> {
        self.0.get_records_after(Version(0)).map(|(key, record)| (key.encode(), record)).collect()
    }

    /// Returns the rows of the directory timeline. A vat whose claim is only prepared is a harmless spare.
    pub fn encode_rows(&self, is_claimed: impl Fn(TimelineId) -> bool) -> Vec<(Key, Row)> {
        let records = self.encode_node_values().into_iter().map(|(key, record)| (key, Row::from_value(&record)));
        let vats = (ROOT_TIMELINE.0 + 1..self.get_timeline_count()).map(TimelineId);
        records.chain(vats.filter(|&timeline| !is_claimed(timeline)).map(encode_free_spare)).collect()
    }
}
