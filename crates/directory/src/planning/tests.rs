use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::ShardCounts;

/// `domain_count` 0 gives each node its own domain.
fn build_member(id: u32, domain_count: u32) -> Member {
    let failure_domain = id.checked_rem(domain_count).map_or(String::new(), |domain| format!("rack{domain}"));
    Member { id: NodeId(id), peer_address: format!("p{id}"), client_address: format!("c{id}"), failure_domain }
}

fn build_map(node_count: u32, domain_count: u32, timeline_count: usize) -> ClusterMap {
    let members: Vec<_> = (1..=node_count).map(|id| build_member(id, domain_count)).collect();
    let mut map = build_founding_map(&members);
    add_timelines(&mut map, timeline_count, DEFAULT_REPLICA_COUNT, |_| true);
    map
}

/// Returns the minimum and the maximum over the active nodes of the number of goals whose `select`ed part has them.
fn get_count_range(map: &ClusterMap, select: impl Fn(&[NodeId]) -> &[NodeId]) -> (usize, usize) {
    let mut counts: BTreeMap<_, _> = map.get_nodes_in(&[MemberState::Active]).into_iter().map(|id| (id, 0)).collect();
    for (_, assignment) in map.assignments() {
        select(assignment.goal()).iter().for_each(|node| *counts.get_mut(node).expect("goals are active") += 1);
    }
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn assert_even(map: &ClusterMap, max_ratio: f64) {
    for (name, (min, max)) in
        [("replicas", get_count_range(map, |goal| goal)), ("leaders", get_count_range(map, |goal| &goal[..1]))]
    {
        assert!(
            max as f64 <= min as f64 * max_ratio,
            "{name}: min={min}, max={max}, node_count={}",
            map.get_nodes().len()
        );
    }
}

fn count_repeated_pairs(map: &ClusterMap) -> usize {
    let pairs = map.copysets().iter().flat_map(|set| [(set[0], set[1]), (set[0], set[2]), (set[1], set[2])]);
    3 * map.copysets().len() - pairs.collect::<BTreeSet<_>>().len()
}

fn assert_peer_counts(map: &ClusterMap, expected: std::ops::RangeInclusive<usize>) {
    for node in map.get_nodes_in(&[MemberState::Active]) {
        let peer_count = get_copyset_peers(map, &[node]).len() - 1;
        assert!(expected.contains(&peer_count), "node={node} of {}, peer_count={peer_count}", map.get_nodes().len());
    }
}

fn assert_domains_differ(map: &ClusterMap) {
    for (timeline, assignment) in map.assignments().skip(1) {
        let get_domain = |node: &NodeId| &map.get_member(*node).unwrap().member.failure_domain;
        assert_eq!(assignment.goal().iter().map(get_domain).collect::<BTreeSet<_>>().len(), 3, "timeline={timeline}");
    }
}

/// Returns the number of replicas that were copied.
fn finish_moves(map: &mut ClusterMap) -> usize {
    let mut copied_count = 0;
    for timeline in map.moving_timelines().clone() {
        let assignment = map.get_assignment(timeline).unwrap();
        copied_count += assignment.hosts().len() - assignment.replicas().len();
        map.set_assignment(timeline, assignment.with_move_finished());
    }
    copied_count
}

fn add_node(map: &mut ClusterMap, member: Member) -> usize {
    map.set_member(Membership { member, state: MemberState::Active });
    plan_moves(map, Balancing::Level);
    finish_moves(map)
}

#[test]
fn copysets_share_at_most_one_node_and_give_6_to_12_peers() {
    for node_count in (7..=64).chain([100, 599, 600, 1000]) {
        let map = build_map(node_count, 0, 0);
        assert_eq!(count_repeated_pairs(&map), 0, "node_count={node_count}");
        assert_peer_counts(&map, 6..=12);
    }
    assert_eq!(count_repeated_pairs(&build_map(6, 0, 0)), 0);
}

#[test]
fn nine_nodes_start_with_three_disjoint_vats() {
    let map = build_map(9, 0, 0);
    let vats: Vec<_> = map.assignments().skip(1).map(|(_, assignment)| assignment.goal()).collect();
    for first in &vats {
        let disjoint = vats.iter().filter(|other| other.iter().all(|node| !first.contains(node)));
        assert_eq!(disjoint.copied().flatten().collect::<BTreeSet<_>>().len(), 6);
    }
}

#[test]
fn replica_counts_follow_the_cluster_size() {
    for (node_count, directory_count, vat_count) in [(1, 1, 1), (2, 1, 1), (3, 3, 3), (4, 3, 3), (5, 5, 3), (9, 5, 3)] {
        let map = build_map(node_count, 0, 0);
        assert!(map.timeline_count() >= 4);
        assert_eq!(map.get_hosts(TimelineId::DIRECTORY).len(), directory_count);
        assert!(map.assignments().skip(1).all(|(_, assignment)| assignment.hosts().len() == vat_count));
    }
}

#[test]
fn vats_spread_evenly() {
    for node_count in (1..=12).chain([30]) {
        assert_even(&build_map(node_count, 0, 12_000), 1.02);
    }
    assert_even(&build_map(600, 0, 12_000), 1.35);
}

#[test]
fn replicas_are_in_different_domains() {
    for (node_count, domain_count) in [(3, 3), (6, 3), (9, 3), (10, 3), (30, 4), (600, 3), (600, 50)] {
        let map = build_map(node_count, domain_count, 1000);
        assert_domains_differ(&map);
        // Ten nodes in domains of 4, 3 and 3 need 12 copysets, and the small domains have only 9 pairs.
        if node_count >= 9 && node_count != 10 {
            assert_eq!(count_repeated_pairs(&map), 0, "node_count={node_count}, domain_count={domain_count}");
        }
        let domains = Domains::new(&map, map.get_nodes());
        let hosts = map.get_hosts(TimelineId::DIRECTORY);
        assert!(hosts.iter().all(|&node| domains.count_in_domain(hosts, node) < get_majority(hosts.len())));
    }
}

#[test]
fn new_vats_avoid_unreachable_nodes() {
    let mut map = build_map(9, 0, 0);
    for requested_replica_count in [DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT] {
        for timeline in add_timelines(&mut map, 100, requested_replica_count, |node| node != NodeId(4)) {
            assert_eq!(map.get_hosts(timeline).len(), usize::from(requested_replica_count));
            assert!(!map.get_hosts(timeline).contains(&NodeId(4)));
        }
    }
}

#[test]
fn repair_copies_little_more_than_the_lost_replicas() {
    for (node_count, domain_count) in [(4, 0), (6, 0), (9, 0), (9, 3), (100, 5)] {
        let mut map = build_map(node_count, domain_count, 6000);
        let lost_count = map.count_hosted_timelines(NodeId(2)) as usize;
        map.set_state(NodeId(2), MemberState::Dead);
        plan_moves(&mut map, Balancing::RepairOnly);
        let copied_count = finish_moves(&mut map);
        assert!((lost_count..=lost_count * 4 / 3).contains(&copied_count), "lost={lost_count}, copied={copied_count}");
        assert_eq!(map.count_hosted_timelines(NodeId(2)), 0, "node_count={node_count}");
        if domain_count > 0 {
            assert_domains_differ(&map);
        }
    }
}

#[test]
fn a_failure_never_lowers_a_replica_count() {
    for node_count in [3, 5] {
        let mut map = build_map(node_count, 0, 100);
        map.set_state(NodeId(2), MemberState::Dead);
        plan_moves(&mut map, Balancing::RepairOnly);
        assert_eq!(map.get_assignment(TimelineId::DIRECTORY).unwrap().goal().len(), node_count as usize);
        assert!(map.assignments().all(|(_, assignment)| assignment.goal().len() >= 3));
    }
}

#[test]
fn a_cluster_grows_from_one_node_and_stays_balanced() {
    let mut map = build_map(1, 0, 3000);
    for id in 2..=40 {
        let copied_count = add_node(&mut map, build_member(id, 0));
        let share = map.count_hosted_timelines(NodeId(id)) as usize;
        assert!(id <= 3 || copied_count <= 3 * share, "id={id}, copied_count={copied_count}, share={share}");
        assert_even(&map, 1.2);
    }
    assert_eq!(map.get_hosts(TimelineId::DIRECTORY).len(), 5);
    assert_peer_counts(&map, 4..=12);
}

#[test]
fn peer_counts_stay_bounded_while_nodes_are_replaced() {
    let mut map = build_map(60, 4, 3000);
    for id in 1..=120 {
        map.set_state(NodeId(id), MemberState::Dead);
        plan_moves(&mut map, Balancing::RepairOnly);
        finish_moves(&mut map);
        add_node(&mut map, build_member(id + 60, 4));
        assert_peer_counts(&map, 6..=12);
        assert_eq!(count_repeated_pairs(&map), 0);
    }
    assert_domains_differ(&map);
    assert_even(&map, 1.25);
}

#[test]
fn a_pinned_move_to_a_dead_node_is_undone() {
    let mut map = build_map(9, 0, 0);
    let mut assignment = map.get_assignment(ROOT_TIMELINE).unwrap().clone();
    let origin = assignment.replicas().to_vec();
    let destination: Vec<_> = map.get_nodes().into_iter().filter(|node| !origin.contains(node)).take(3).collect();
    assignment.is_pinned = true;
    map.set_assignment(ROOT_TIMELINE, assignment.with_goal(&destination));
    map.set_state(destination[1], MemberState::Dead);
    plan_moves(&mut map, Balancing::RepairOnly);
    let undone = map.get_assignment(ROOT_TIMELINE).unwrap();
    assert_eq!((undone.goal(), undone.generation().0, undone.hosts().len()), (&origin[..], 2, 6));
}

/// Dedicates the preferred leader of `timeline`, if the cluster can spare it, and returns that node.
fn dedicate_leader(map: &mut ClusterMap, timeline: TimelineId) -> Option<NodeId> {
    let node = Some(map.get_hosts(timeline)[0]).filter(|&node| can_dedicate_node(map, node, timeline))?;
    map.set_dedication(node, Some(timeline));
    plan_moves(map, Balancing::RepairOnly);
    Some(node)
}

#[test]
fn a_dedication_copies_only_the_replicas_of_its_node_and_respects_failure_domains() {
    let mut map = build_map(600, 3, 12_000);
    for timeline in (5000..5005).map(TimelineId) {
        let (hosts, hosted_count) =
            (map.get_hosts(timeline).to_vec(), map.count_hosted_timelines(map.get_hosts(timeline)[0]));
        let node = dedicate_leader(&mut map, timeline).unwrap();
        assert_eq!(finish_moves(&mut map), hosted_count as usize - 1);
        assert_eq!((map.count_hosted_timelines(node), map.get_hosts(timeline)), (1, &hosts[..]));
    }
    for timeline in (5000..5005).map(TimelineId) {
        map.set_state(map.get_hosts(timeline)[1], MemberState::Dead);
        plan_moves(&mut map, Balancing::Level);
        finish_moves(&mut map);
    }
    assert_domains_differ(&map);
    assert_eq!(map.dedications().len(), 5);
    for (&node, &timeline) in map.dedications() {
        assert_eq!((map.count_hosted_timelines(node), map.get_hosts(timeline)[0]), (1, node));
    }
}

#[test]
fn a_dedicated_shard_passes_its_replicas_to_the_rest_of_its_host() {
    for timeline in (50..54).map(TimelineId) {
        let mut map = build_map(3, 3, 400);
        map.get_nodes().into_iter().for_each(|host| map.set_shard_counts(host, ShardCounts { active: 4, running: 4 }));
        plan_moves(&mut map, Balancing::RepairOnly);
        finish_moves(&mut map);
        let list_hosts =
            |map: &ClusterMap| Vec::from_iter(map.assignments().map(|entry| entry.1.without_shards().hosts().to_vec()));
        let count_vats =
            |map: &ClusterMap, shard| map.iter_vats().filter(|&vat| map.get_hosts(vat).contains(&shard)).count();
        let (hosts, shard) = (list_hosts(&map), dedicate_leader(&mut map, timeline).unwrap());
        finish_moves(&mut map);
        assert_eq!(list_hosts(&map), hosts);

        add_timelines(&mut map, 100, DEFAULT_REPLICA_COUNT, |_| true);
        plan_moves(&mut map, Balancing::Level);
        finish_moves(&mut map);
        assert_eq!((map.get_hosts(timeline)[0], count_vats(&map, shard)), (shard, 1));
        assert!(map.get_hosts(TimelineId::DIRECTORY).contains(&shard.host()));
        for other in map.iter_shards(shard).filter(|&other| other != shard) {
            assert!((150..190).contains(&count_vats(&map, other)), "shard={other}");
            let vat = map.iter_vats().find(|&vat| map.get_hosts(vat)[0] == other).unwrap();
            assert!(!can_dedicate_node(&map, other, vat));
        }

        map.set_shard_counts(shard.host(), ShardCounts { active: 1, running: 4 });
        plan_moves(&mut map, Balancing::RepairOnly);
        assert!(map.dedications().is_empty());
    }
}

#[test]
fn a_cluster_dedicates_only_nodes_that_it_can_spare() {
    assert_eq!(dedicate_leader(&mut build_map(19, 0, 100), TimelineId(50)), None);

    let mut map = build_map(40, 0, 100);
    let nodes = [50, 51, 52].map(|id| dedicate_leader(&mut map, TimelineId(id)));
    assert_eq!(nodes.map(|node| node.is_some()), [true, true, false]);
    let mut others = map.get_nodes().into_iter().filter(|&node| !nodes.contains(&Some(node)));
    for (failure_count, expected_count) in [(20, 2), (1, 1), (10, 0)] {
        others.by_ref().take(failure_count).for_each(|node| map.set_state(node, MemberState::Draining));
        plan_moves(&mut map, Balancing::RepairOnly);
        assert_eq!(map.dedications().len(), expected_count);
    }

    // The third failure domain has one node, which every vat needs.
    let mut members: Vec<_> = (1..=20).map(|id| build_member(id, 2)).collect();
    members[0].failure_domain = "other".into();
    let map = build_founding_map(&members);
    let (timeline, _) = map.assignments().find(|(_, assignment)| assignment.goal()[0] == NodeId(1)).unwrap();
    assert!(!can_dedicate_node(&map, NodeId(1), timeline));
}

#[test]
fn a_manual_placement_must_span_the_failure_domains() {
    let find_violation = |node_count, domain_count, ids: &[u32]| {
        let replicas: Vec<_> = ids.iter().copied().map(NodeId).collect();
        find_domain_violation(&build_map(node_count, domain_count, 0), &replicas)
    };
    assert_eq!(find_violation(9, 3, &[1, 2, 4]), Some(NodeId(4)));
    assert_eq!(find_violation(9, 3, &[1, 4, 2, 5, 7]), Some(NodeId(7)));
    assert_eq!(find_violation(6, 2, &[1, 3, 5]), Some(NodeId(5)));
    for (domain_count, ids) in
        [(3, &[1, 2, 6][..]), (3, &[1, 2, 3, 4, 5]), (2, &[1, 3, 2]), (1, &[1, 2, 3]), (0, &[1, 4, 7])]
    {
        assert_eq!(find_violation(9, domain_count, ids), None, "domain_count={domain_count}, ids={ids:?}");
    }
}

fn assert_no_domain_has_majority(map: &ClusterMap) {
    let domains = Domains::new(map, map.get_nodes());
    for (timeline, assignment) in map.assignments() {
        let goal = assignment.goal();
        let is_minority = |&node: &NodeId| domains.count_in_domain(goal, node) < get_majority(goal.len());
        assert!(goal.iter().all(is_minority), "timeline={timeline}, goal={goal:?}");
    }
}

#[test]
fn timelines_span_a_failure_domain_that_has_returned() {
    for node_count in [6, 9, 30, 90] {
        let mut map = build_map(node_count, 3, 3000);
        add_timelines(&mut map, 30, MAX_REPLICA_COUNT, |_| true);
        let mut pinned = map.get_assignment(ROOT_TIMELINE).unwrap().clone();
        pinned.is_pinned = true;
        map.set_assignment(ROOT_TIMELINE, pinned);
        for (state, balancing) in [(MemberState::Dead, Balancing::RepairOnly), (MemberState::Active, Balancing::Level)]
        {
            for id in (3..=node_count).step_by(3) {
                map.set_state(NodeId(id), state);
                plan_moves(&mut map, balancing);
                finish_moves(&mut map);
            }
        }
        assert_no_domain_has_majority(&map);
        assert_even(&map, 1.25);
        assert_peer_counts(&map, 3..=12);
    }
}

#[test]
fn the_directory_spans_the_failure_domains_after_it_has_shrunk() {
    let mut map = build_map(5, 3, 0);
    let mut pinned = Assignment::new([1, 4, 2, 5, 3].map(NodeId)[..].into(), MAX_REPLICA_COUNT);
    pinned.is_pinned = true;
    map.set_assignment(TimelineId::DIRECTORY, pinned);
    map.set_state(NodeId(5), MemberState::Draining);
    plan_moves(&mut map, Balancing::Level);
    assert_no_domain_has_majority(&map);
}

fn build_hosted_member(id: u32, host: &str, failure_domain: &str) -> Member {
    Member { peer_address: format!("{host}:{id}"), failure_domain: failure_domain.into(), ..build_member(id, 0) }
}

fn assert_vats_have_one_replica_among(map: &ClusterMap, ids: &[u32]) {
    for (timeline, assignment) in map.assignments().skip(1) {
        assert!(assignment.goal().iter().filter(|node| ids.contains(&node.0)).count() <= 1, "timeline={timeline}");
    }
}

#[test]
fn the_founding_host_becomes_one_failure_domain_when_the_cluster_has_three_hosts() {
    let mut map = build_founding_map(&[1, 2, 3].map(|id| build_hosted_member(id, "a", "")));
    add_node(&mut map, build_hosted_member(4, "b", ""));
    add_node(&mut map, build_hosted_member(5, "c", "c"));
    assert_vats_have_one_replica_among(&map, &[1, 2, 3]);
}

#[test]
fn a_default_failure_domain_follows_the_host_and_an_explicit_one_does_not() {
    let hosts = [(1, "a", "rack"), (2, "b", "b"), (3, "c", "c"), (4, "[::4]", "::4")];
    let mut map = build_founding_map(&hosts.map(|(id, host, label)| build_hosted_member(id, host, label)));
    for (id, address, expected) in [(1, "e:1", "rack"), (4, "[::5]:4", "::5"), (4, "c:4", "c")] {
        let profile = crate::NodeProfile { address: address.into(), archive: None, shard_counts: Default::default() };
        crate::profile::write_profile(&mut map, NodeId(id), profile);
        assert_eq!(map.get_member(NodeId(id)).unwrap().member.failure_domain, expected);
    }
    assert_vats_have_one_replica_among(&map, &[3, 4]);
}

#[test]
fn drain_and_repair_avoid_copysets_with_a_recovering_majority() {
    for (node_count, state) in [(6, MemberState::Draining), (9, MemberState::Draining), (9, MemberState::Dead)] {
        for node in (3..=node_count).map(NodeId) {
            let mut map = build_map(node_count, 0, 100);
            for id in [1, 2] {
                let (registrations, first_covered_vat) = (Vec::new(), ROOT_TIMELINE);
                map.set_disks(
                    NodeId(id),
                    crate::map::NodeDisks { registrations, first_covered_vat, is_recovering: true },
                );
            }
            map.set_state(node, state);
            plan_moves(&mut map, if state == MemberState::Dead { Balancing::RepairOnly } else { Balancing::Level });
            for (timeline, assignment) in map.assignments() {
                assert!(!assignment.goal().contains(&node), "node={node} of {node_count}, timeline={timeline}");
                assert!(can_move_to(&map, assignment, assignment.goal()));
            }
        }
    }
}
