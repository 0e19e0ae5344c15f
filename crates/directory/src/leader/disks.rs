//! Records in the map on which disk each node runs.
//!
//! A founder has replicas assigned before it first runs, so its first disk covers every vat. Any other disk covers only
//! the vats that are added after its latest registration. A founder's row is written when the cluster is founded, so
//! the absence of a row never lets a disk pass for the first.

use vatline_model::{Key, NodeId, Row, TimelineId, Timelines};
use vatline_replication::Incarnation;

use crate::{
    map::{ClusterMap, NodeDisks},
    planning::{Balancing, ROOT_TIMELINE, plan_moves},
};

/// A row's key is this byte and the big-endian node id. Its value is an `Option<Incarnation>`.
const DISK_KEY_PREFIX: u8 = b'd';

/// Records that no member of the founding `map` has registered a disk.
pub fn expect_first_disks(map: &ClusterMap, timelines: &mut impl Timelines) {
    for node in map.get_nodes() {
        timelines.write_row(TimelineId::DIRECTORY, encode_key(node), encode_row(None));
    }
}

/// Makes `incarnation` the current disk of `node`. See [`crate::message::Command::RegisterDisk`].
pub fn register_disk(
    map: &mut ClusterMap,
    timelines: &mut impl Timelines,
    node: NodeId,
    incarnation: Incarnation,
    stored_first_covered_vat: Option<TimelineId>,
    has_kept_replicas: bool,
) {
    let first_covered_vat =
        is_first_disk(timelines, node, incarnation).then_some(ROOT_TIMELINE).or(stored_first_covered_vat);
    record_disk(map, node, incarnation, first_covered_vat, has_kept_replicas);
}

/// `first_covered_vat` and `has_kept_replicas` count only if `map` has no disk of `node`.
fn record_disk(
    map: &mut ClusterMap,
    node: NodeId,
    incarnation: Incarnation,
    first_covered_vat: Option<TimelineId>,
    has_kept_replicas: bool,
) {
    let next_timeline = TimelineId(map.timeline_count());
    let mut disks = match map.get_disks(node) {
        Some(disks) if disks.is_current(incarnation) => return,
        Some(disks) => NodeDisks { first_covered_vat: next_timeline, is_recovering: true, ..disks.clone() },
        None => {
            // An earlier release did not record whether the disk of an added node was its first.
            let is_complete =
                first_covered_vat == Some(ROOT_TIMELINE) || (first_covered_vat.is_some() && has_kept_replicas);
            NodeDisks {
                registrations: Vec::new(),
                first_covered_vat: first_covered_vat.unwrap_or(next_timeline),
                is_recovering: !is_complete
                    && map.live_assignments().any(|(_, assignment)| assignment.hosts().contains(&node)),
            }
        }
    };
    disks.registrations.push((next_timeline, incarnation));
    let is_recovering = disks.is_recovering;
    map.set_disks(node, disks);
    if is_recovering {
        plan_moves(map, Balancing::RepairOnly);
    }
}

/// Plans the moves that had to wait for `node`.
pub fn finish_recovery(map: &mut ClusterMap, node: NodeId, incarnation: Incarnation) {
    if let Some(disks) = map.get_disks(node).filter(|disks| disks.is_recovering && disks.is_current(incarnation)) {
        map.set_disks(node, NodeDisks { is_recovering: false, ..disks.clone() });
        plan_moves(map, Balancing::Level);
    }
}

/// Release 0.2.0 wrote the first disk into the row instead of the map.
fn is_first_disk(timelines: &mut impl Timelines, node: NodeId, incarnation: Incarnation) -> bool {
    [None, Some(incarnation)].map(encode_row).contains(&timelines.read_row(TimelineId::DIRECTORY, &encode_key(node)))
}

fn encode_key(node: NodeId) -> Key {
    Key::from(&[DISK_KEY_PREFIX][..]).with_suffix(&node.0.to_be_bytes())
}

fn encode_row(first_disk: Option<Incarnation>) -> Row {
    Row::from_value(&postcard::to_stdvec(&first_disk).expect("an incarnation is serializable"))
}

#[cfg(test)]
mod tests {
    use vatline_model::admin::directory::Member;

    use super::*;
    use crate::planning::build_founding_map;

    /// An earlier release gave the disks of added nodes, like those that replace another, only the later vats.
    #[test]
    fn move_to_disks_of_an_earlier_release_continues_unless_they_lack_replicas() {
        let nodes = [1, 2, 3, 4, 5, 6].map(NodeId);
        let members = nodes.map(|id| Member {
            id,
            peer_address: String::new(),
            client_address: String::new(),
            failure_domain: String::new(),
        });
        for has_kept_replicas in [true, false] {
            let mut map = build_founding_map(&members);
            let destination: Vec<_> =
                nodes.into_iter().filter(|node| !map.get_hosts(ROOT_TIMELINE).contains(node)).collect();
            let mut assignment = map.get_assignment(ROOT_TIMELINE).unwrap().with_goal(&destination);
            assignment.is_pinned = true;
            map.set_assignment(ROOT_TIMELINE, assignment);
            for &node in &destination {
                record_disk(&mut map, node, Incarnation(1), Some(TimelineId(5)), has_kept_replicas);
            }
            assert_eq!(map.get_assignment(ROOT_TIMELINE).unwrap().goal() == destination, has_kept_replicas);
        }
    }
}
