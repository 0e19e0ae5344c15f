//! The cluster map: members, their disks and reachability, copysets, the assignment of each timeline, the deployed code and its migration.
//!
//! The map is a set of records, each stamped with the version in which it last changed. Records are never deleted, so
//! any node can compute the delta from any older version without a change log.
//!
//! # Invariants
//! - Two maps with the same version have the same content.
//! - Timeline ids are dense.

mod assignment;
mod disks;
mod migration;
mod record;
mod shards;
#[cfg(test)]
mod tests;
mod tolerance;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub use assignment::*;
use bytes::Bytes;
pub use disks::NodeDisks;
pub use migration::Migration;
pub use record::*;
use rustc_hash::FxHashMap;
pub use shards::{ShardCounts, select_shard_index};
use vatline_model::{
    ClusterVersion, DeployNumber, NodeId, TimelineId, TimelineSet,
    admin::directory::{MemberState, Membership},
};

#[derive(Clone, Debug, Default)]
pub struct ClusterMap {
    version: Version,
    record_versions: BTreeMap<RecordKey, Version>,
    /// By host.
    members: BTreeMap<NodeId, Membership>,
    /// By host. One that has only ever had one shard is absent.
    shard_counts: BTreeMap<NodeId, ShardCounts>,
    /// The running shards beside the first of each host.
    further_shard_count: usize,
    /// The members that do not answer the directory's leader.
    unreachable_nodes: BTreeSet<NodeId>,
    /// The sets of nodes on which vats with the default replica count are placed. Each is sorted.
    copysets: Vec<Nodes>,
    /// Indexed by timeline id. Equal assignments are shared, so a timeline costs 8 bytes.
    assignments: Vec<Arc<Assignment>>,
    /// Each distinct assignment, with the number of timelines that have it.
    assignment_counts: FxHashMap<Arc<Assignment>, u32>,
    moving_timelines: BTreeSet<TimelineId>,
    deploy: Option<Deploy>,
    migration: Option<Migration>,
    /// The shards that are reserved for the leadership of one hot timeline.
    dedications: BTreeMap<NodeId, TimelineId>,
    /// See [`crate::NodeProfile::archive`].
    archives: BTreeMap<NodeId, String>,
    disks: BTreeMap<NodeId, NodeDisks>,
    /// Set by a restore, until the operator opens the cluster. It never becomes true again.
    is_closed: bool,
    cluster_version: ClusterVersion,
    /// Records that were edited since the last [`Self::seal_edits`].
    edited_records: BTreeSet<RecordKey>,
}

/// What [`ClusterMap::apply_records`] changed.
#[derive(Debug, Default)]
pub struct Changes {
    pub records: Vec<(RecordKey, Bytes)>,
    /// The timelines that are new or whose assignment changed.
    pub timelines: Vec<TimelineId>,
}

impl Changes {
    pub fn contains(&self, is_match: impl Fn(RecordKey) -> bool) -> bool {
        self.records.iter().any(|&(key, _)| is_match(key))
    }
}

impl ClusterMap {
    pub fn version(&self) -> Version {
        self.version
    }

    /// Iterates over the hosts, including removed ones.
    pub fn members(&self) -> impl ExactSizeIterator<Item = &Membership> {
        self.members.values()
    }

    /// Returns the membership of the host of `node`, unless that host does not run this shard.
    pub fn get_member(&self, node: NodeId) -> Option<&Membership> {
        self.members
            .get(&node.host())
            .filter(|_| node == node.host() || self.iter_shards(node).any(|shard| shard == node))
    }

    pub fn get_state(&self, node: NodeId) -> Option<MemberState> {
        self.get_member(node).map(|membership| membership.state)
    }

    /// Returns the hosts in one of `states`, in ascending order.
    pub fn get_nodes_in(&self, states: &[MemberState]) -> Vec<NodeId> {
        self.members.iter().filter(|(_, membership)| states.contains(&membership.state)).map(|(&id, _)| id).collect()
    }

    /// Returns every shard of the hosts that are not removed, in ascending order.
    pub fn get_nodes(&self) -> Vec<NodeId> {
        let hosts = self.members().filter(|membership| membership.state != MemberState::Removed);
        let mut shards: Vec<_> = hosts.flat_map(|host| self.iter_shards(host.member.id)).collect();
        shards.sort_unstable();
        shards
    }

    pub fn unreachable_nodes(&self) -> &BTreeSet<NodeId> {
        &self.unreachable_nodes
    }

    /// Returns the hosts that have an unreachable shard.
    pub fn list_unreachable_hosts(&self) -> BTreeSet<NodeId> {
        self.unreachable_nodes.iter().map(|node| node.host()).collect()
    }

    /// Returns true if every shard of the host of `node` is reachable.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.iter_shards(node).all(|shard| !self.unreachable_nodes.contains(&shard))
    }

    pub fn set_unreachable_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        if nodes != self.unreachable_nodes {
            self.edited_records.insert(RecordKey::UnreachableNodes);
            self.unreachable_nodes = nodes;
        }
    }

    pub fn copysets(&self) -> &[Nodes] {
        &self.copysets
    }

    pub fn timeline_count(&self) -> u32 {
        self.assignments.len() as u32
    }

    pub fn get_assignment(&self, timeline: TimelineId) -> Option<&Assignment> {
        self.assignments.get(timeline.0 as usize).map(Arc::as_ref)
    }

    /// Returns no node for an unknown timeline.
    pub fn get_hosts(&self, timeline: TimelineId) -> &[NodeId] {
        self.get_assignment(timeline).map_or(&[], Assignment::hosts)
    }

    pub fn assignments(&self) -> impl Iterator<Item = (TimelineId, &Assignment)> {
        (0..).map(TimelineId).zip(self.assignments.iter().map(Arc::as_ref))
    }

    /// Iterates over the assignments of all timelines, without repetitions and in no order.
    pub fn distinct_assignments(&self) -> impl Iterator<Item = &Assignment> {
        self.assignment_counts.keys().map(Arc::as_ref)
    }

    /// Leaves out abandoned spares.
    pub fn live_assignments(&self) -> impl Iterator<Item = (TimelineId, &Assignment)> {
        self.assignments().filter(|(_, assignment)| !assignment.is_abandoned)
    }

    /// Leaves out the directory and abandoned spares.
    pub fn iter_vats(&self) -> impl Iterator<Item = TimelineId> {
        self.live_assignments().skip(1).map(|(timeline, _)| timeline)
    }

    pub fn count_hosted_timelines(&self, host: NodeId) -> u32 {
        self.live_assignments().filter(|(_, assignment)| assignment.is_on_host(host)).count() as u32
    }

    /// Like [`Self::iter_vats`], for those of `timelines`.
    pub fn select_vats(&self, timelines: &TimelineSet) -> impl Iterator<Item = TimelineId> {
        timelines
            .iter_from(TimelineId(1))
            .filter(|&vat| self.get_assignment(vat).is_some_and(|assignment| !assignment.is_abandoned))
    }

    pub fn moving_timelines(&self) -> &BTreeSet<TimelineId> {
        &self.moving_timelines
    }

    pub fn deploy(&self) -> Option<&Deploy> {
        self.deploy.as_ref()
    }

    pub fn deploy_number(&self) -> DeployNumber {
        self.deploy().map_or(DeployNumber(0), |deploy| deploy.number)
    }

    pub fn dedications(&self) -> &BTreeMap<NodeId, TimelineId> {
        &self.dedications
    }

    /// `None` ends the dedication of `node`.
    pub fn set_dedication(&mut self, node: NodeId, timeline: Option<TimelineId>) {
        self.edited_records.insert(RecordKey::Dedications);
        self.dedications.remove(&node);
        self.dedications.extend(timeline.map(|timeline| (node, timeline)));
    }

    pub fn archives(&self) -> &BTreeMap<NodeId, String> {
        &self.archives
    }

    pub fn set_archive(&mut self, node: NodeId, archive: Option<String>) {
        self.edited_records.insert(RecordKey::Archives);
        self.archives.remove(&node);
        self.archives.extend(archive.map(|archive| (node, archive)));
    }

    /// Returns `None` until `node` has registered a disk.
    pub fn get_disks(&self, node: NodeId) -> Option<&NodeDisks> {
        self.disks.get(&node)
    }

    pub fn set_disks(&mut self, node: NodeId, disks: NodeDisks) {
        self.edited_records.insert(RecordKey::Disks(node.0 / MEMBERS_PER_PAGE));
        self.disks.insert(node, disks);
    }

    pub fn set_member(&mut self, membership: Membership) {
        self.edited_records.insert(RecordKey::Members(membership.member.id.0 / MEMBERS_PER_PAGE));
        self.members.insert(membership.member.id, membership);
    }

    pub fn set_state(&mut self, node: NodeId, state: MemberState) {
        self.set_member(Membership { state, ..self.members[&node].clone() });
    }

    pub fn set_copysets(&mut self, copysets: Vec<Nodes>) {
        if copysets != self.copysets {
            self.edited_records.insert(RecordKey::Copysets);
            self.copysets = copysets;
        }
    }

    /// `timeline` exists, or is the next id.
    pub fn set_assignment(&mut self, timeline: TimelineId, assignment: Assignment) {
        if self.get_assignment(timeline) != Some(&assignment) {
            self.edited_records.insert(RecordKey::Timelines(timeline.0 / TIMELINES_PER_PAGE));
            self.replace_assignment(timeline, assignment);
        }
    }

    pub fn add_timeline(&mut self, assignment: Assignment) -> TimelineId {
        let timeline = TimelineId(self.timeline_count());
        self.set_assignment(timeline, assignment);
        timeline
    }

    pub fn set_deploy(&mut self, deploy: Deploy, migration: Option<Migration>) {
        self.edited_records.insert(RecordKey::Deploy);
        self.edited_records.extend(migration.is_some().then_some(RecordKey::Migration));
        (self.deploy, self.migration) = (Some(deploy), migration);
    }

    /// Returns `None` before version 2, because a node with an empty disk cannot tell whether its cluster was restored.
    #[inline]
    pub fn is_closed(&self) -> Option<bool> {
        (self.version > Version(1)).then_some(self.is_closed)
    }

    pub fn set_closed(&mut self, is_closed: bool) {
        if std::mem::replace(&mut self.is_closed, is_closed) != is_closed {
            self.edited_records.insert(RecordKey::Closed);
        }
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Never lowers the version, so a late copy of a command has no effect.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.cluster_version {
            self.cluster_version = version;
            self.edited_records.insert(RecordKey::ClusterVersion);
        }
    }

    pub fn has_edits(&self) -> bool {
        !self.edited_records.is_empty()
    }

    /// Makes the edits since the last call, if any, the next version, and returns the records that they changed.
    pub fn seal_edits(&mut self) -> Vec<(RecordKey, Bytes)> {
        self.version.0 += u64::from(self.has_edits());
        let keys = std::mem::take(&mut self.edited_records);
        self.record_versions.extend(keys.iter().map(|&key| (key, self.version)));
        keys.into_iter().map(|key| (key, self.encode_record(key))).collect()
    }

    /// Returns the records that changed after `base`, in the order of their keys.
    pub fn get_records_after(&self, base: Version) -> impl Iterator<Item = (RecordKey, Bytes)> {
        let changed = self.record_versions.iter().filter(move |&(_, &version)| version > base);
        changed.map(|(&key, _)| (key, self.encode_record(key)))
    }

    pub fn get_delta(&self, base: Version) -> Delta {
        Delta { base, version: self.version, records: self.get_records_after(base).map(|record| record.1).collect() }
    }

    /// Applies those of `records` that are newer than the map's. They must be a whole delta or a whole map, in the
    /// order of their keys. After an error the map is unchanged.
    pub fn apply_records(&mut self, records: impl IntoIterator<Item = Bytes>) -> Result<Changes, RecordError> {
        let mut newer_records = Vec::new();
        let mut timeline_count = u64::from(self.timeline_count());
        for encoded in records {
            let (version, record) = Record::decode(&encoded)?;
            if let Record::Timelines { page, assignments } = &record {
                let first = u64::from(*page) * u64::from(TIMELINES_PER_PAGE);
                if first > timeline_count || !assignments.iter().all(Assignment::is_well_formed) {
                    return Err(RecordError::InvalidPage(*page));
                }
                timeline_count = timeline_count.max(first + assignments.len() as u64);
            }
            if self.record_versions.get(&record.key()) < Some(&version) {
                newer_records.push((version, record, encoded));
            }
        }
        let mut changes = Changes::default();
        for (version, record, encoded) in newer_records {
            self.version = self.version.max(version);
            self.record_versions.insert(record.key(), version);
            changes.records.push((record.key(), encoded));
            match record {
                Record::Members { members, .. } => {
                    self.members.extend(members.into_iter().map(|membership| (membership.member.id, membership)));
                }
                Record::Copysets(copysets) => self.copysets = copysets,
                Record::Deploy(deploy) => self.deploy = Some(deploy),
                Record::Migration(migration) => self.migration = Some(migration),
                Record::Dedications(dedications) => self.dedications = dedications,
                Record::Archives(archives) => self.archives = archives,
                Record::ShardCounts(counts) => {
                    self.shard_counts = counts;
                    self.count_further_shards();
                }
                Record::Closed(is_closed) => self.is_closed = is_closed,
                Record::ClusterVersion(version) => self.cluster_version = version,
                Record::UnreachableNodes(nodes) => self.unreachable_nodes = nodes,
                Record::Disks { disks, .. } => self.disks.extend(disks),
                Record::Timelines { page, assignments } => {
                    for (timeline, assignment) in (page * TIMELINES_PER_PAGE..).map(TimelineId).zip(assignments) {
                        if self.get_assignment(timeline) != Some(&assignment) {
                            self.replace_assignment(timeline, assignment);
                            changes.timelines.push(timeline);
                        }
                    }
                }
            }
        }
        Ok(changes)
    }

    fn replace_assignment(&mut self, timeline: TimelineId, assignment: Assignment) {
        if assignment.destination().is_some() && !assignment.is_abandoned {
            self.moving_timelines.insert(timeline);
        } else {
            self.moving_timelines.remove(&timeline);
        }
        let existing = self.assignment_counts.get_key_value(&assignment).map(|(shared, _)| shared.clone());
        let shared = existing.unwrap_or_else(|| Arc::new(assignment));
        *self.assignment_counts.entry(shared.clone()).or_default() += 1;
        let Some(slot) = self.assignments.get_mut(timeline.0 as usize) else { return self.assignments.push(shared) };
        let previous = std::mem::replace(slot, shared);
        let count = self.assignment_counts.get_mut(&previous).expect("every assignment is counted");
        *count -= 1;
        if *count == 0 {
            self.assignment_counts.remove(&previous);
        }
    }

    fn encode_record(&self, key: RecordKey) -> Bytes {
        let get_ids = |page: u32| NodeId(page * MEMBERS_PER_PAGE)..NodeId((page + 1) * MEMBERS_PER_PAGE);
        let record = match key {
            RecordKey::Members(page) => Record::Members {
                page,
                members: self.members.range(get_ids(page)).map(|entry| entry.1.clone()).collect(),
            },
            RecordKey::Copysets => Record::Copysets(self.copysets.clone()),
            RecordKey::Timelines(page) => {
                let shared = self.assignments[(page * TIMELINES_PER_PAGE) as usize..].iter();
                let assignments = shared.take(TIMELINES_PER_PAGE as usize).map(|shared| (**shared).clone()).collect();
                Record::Timelines { page, assignments }
            }
            RecordKey::Deploy => Record::Deploy(self.deploy.clone().expect("a deploy record implies a deploy")),
            RecordKey::Migration => Record::Migration(self.migration.clone().expect("its record implies a migration")),
            RecordKey::Dedications => Record::Dedications(self.dedications.clone()),
            RecordKey::Archives => Record::Archives(self.archives.clone()),
            RecordKey::ShardCounts => Record::ShardCounts(self.shard_counts.clone()),
            RecordKey::Closed => Record::Closed(self.is_closed),
            RecordKey::ClusterVersion => Record::ClusterVersion(self.cluster_version),
            RecordKey::UnreachableNodes => Record::UnreachableNodes(self.unreachable_nodes.clone()),
            RecordKey::Disks(page) => {
                let disks = self.disks.range(get_ids(page)).map(|(&node, disks)| (node, disks.clone())).collect();
                Record::Disks { page, disks }
            }
        };
        record.encode(self.record_versions[&key])
    }
}
