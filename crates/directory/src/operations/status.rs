//! Combines the nodes' answers into the status of the cluster.
//!
//! A replica counts only if its own node says that it works, and a leader's view of a follower can only add a problem.
//! Nothing needs the directory's majority.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rustc_hash::FxHashMap;
use vatline_model::{
    DiskPressure, IdleVats, NodeId, TimelineId, TimelineSet,
    admin::{
        directory::{ClusterStatus, FailureTolerance, MemberState, NodeStatus},
        record::RecordReport,
        replication::DiskState,
        server::combine_reports,
    },
};

use crate::{
    exchanges::Answers,
    map::{Assignment, ClusterMap, ShardCounts, get_majority},
    message::{Answer, StatusAnswer},
};

const MAX_CONTENDED_CELLS: usize = 20;

/// `seeds` are the nodes that were asked if this node had no map.
pub fn build_status(map: &ClusterMap, seeds: &[NodeId], answers: Answers) -> ClusterStatus {
    let mut diverged_timelines = BTreeMap::<NodeId, TimelineSet>::new();
    let mut isolated_timelines = BTreeMap::new();
    let answers: BTreeMap<NodeId, Box<StatusAnswer>> = answers
        .into_iter()
        .filter_map(|(node, answer)| match answer {
            Answer::Status(status) => Some((node, status)),
            Answer::DivergedStatus { status, diverged, isolated } => {
                *diverged_timelines.entry(node.host()).or_default() |= &diverged;
                isolated_timelines.insert(node, isolated);
                Some((node, status))
            }
            _ => None,
        })
        .collect();
    let is_working = |timeline: TimelineId, node: NodeId| {
        answers.get(&node).is_some_and(|answer| answer.working_timelines.contains(timeline))
    };
    let idle_vats = IdleVats::find_confirmed(answers.values().map(|answer| &answer.idle_vats));
    let (mut unavailable_timelines, mut under_replicated_timelines) = (Vec::new(), Vec::new());
    let (mut lost_timelines, mut leaderless_timeline_count) = (Vec::new(), 0);
    // The directory exists even if no node has a map that lists it.
    if map.timeline_count() == 0 {
        unavailable_timelines.push(TimelineId::DIRECTORY);
        under_replicated_timelines.push(TimelineId::DIRECTORY);
        let has_no_map = |node| answers.get(node).is_some_and(|answer| !answer.has_map);
        lost_timelines.extend(seeds.iter().all(has_no_map).then_some(TimelineId::DIRECTORY));
        leaderless_timeline_count += 1;
    }
    let mut hosted_timelines = BTreeMap::<NodeId, TimelineSet>::new();
    let (mut blocked_moves, mut tolerances) = (Vec::new(), BTreeSet::new());
    let mut cut_host_links = BTreeSet::new();
    for (assignment, class) in partition_timelines(map, &answers, &idle_vats) {
        let timeline = class.first().expect("no class is empty");
        for node in
            assignment.goal().iter().filter(|node| !assignment.replicas().contains(node) && answers.contains_key(node))
        {
            let mut sources = assignment.replicas().iter().filter_map(|node| answers.get(node)).peekable();
            let lacks_room = answers[node].disk_space.pressure >= DiskPressure::High && !is_working(timeline, *node);
            if lacks_room || (sources.peek().is_some() && sources.all(|answer| answer.suspected_nodes.contains(node))) {
                blocked_moves.extend(class.iter().map(|timeline| (timeline, node.host())));
            }
        }
        assignment.hosts().iter().for_each(|&node| *hosted_timelines.entry(node.host()).or_default() |= &class);
        // The map does not say how far a move has come, so either configuration can be the one in force.
        let configurations = std::iter::once(assignment.replicas()).chain(assignment.destination());
        let (mut is_complete, mut is_lost) = (false, true);
        let is_missing =
            |node: &&NodeId| answers.get(node).is_some_and(|answer| answer.missing_timelines.contains(timeline));
        let cut_links = find_cut_links(assignment.hosts(), &answers);
        cut_host_links.extend(
            cut_links.iter().map(|(first, second)| (first.host().min(second.host()), first.host().max(second.host()))),
        );
        let compute_tolerance =
            |nodes| map.compute_tolerance_with_cuts(nodes, |node| is_working(timeline, node), &cut_links);
        let tolerance = configurations.clone().filter_map(compute_tolerance).max();
        tolerances.insert(tolerance.unwrap_or_default());
        for nodes in configurations {
            let working_count = nodes.iter().filter(|&&node| is_working(timeline, node)).count();
            is_lost &= nodes.iter().filter(is_missing).count() >= get_majority(nodes.len());
            is_complete |= working_count >= assignment.goal().len();
        }
        if tolerance.is_none() {
            unavailable_timelines.extend(class.iter());
        } else {
            // The timeline continues without these replicas, and no cut link explains that.
            let is_connected = |node| cut_links.iter().all(|link| link.0 != node && link.1 != node);
            for (node, timelines) in isolated_timelines.iter().filter(|(node, _)| is_connected(**node)) {
                *diverged_timelines.entry(node.host()).or_default() |= &(timelines & &class);
            }
        }
        let mut host_answers = assignment.hosts().iter().filter_map(|node| answers.get(node));
        if !is_complete
            || tolerance.is_none()
            || host_answers.clone().any(|answer| answer.lagging_timelines.contains(timeline))
        {
            under_replicated_timelines.extend(class.iter());
        }

        if !idle_vats.contains(timeline) && !host_answers.any(|answer| answer.led_timelines.contains(timeline)) {
            leaderless_timeline_count += class.len() as u32;
            lost_timelines.extend(class.iter().take_while(|_| is_lost));
        }
    }

    for timelines in [&mut unavailable_timelines, &mut under_replicated_timelines, &mut lost_timelines] {
        timelines.sort_unstable();
    }
    blocked_moves.sort_by_key(|&(timeline, _)| timeline);
    let reports = || answers.values().map(|answer| &answer.transactions);
    let mut contended_cells: Vec<_> = reports().flat_map(|report| report.contended_cells.clone()).collect();
    contended_cells.sort_by_key(|cell| Reverse((cell.transactions_per_second, cell.transaction_count)));
    contended_cells.truncate(MAX_CONTENDED_CELLS);
    let nodes = map.members().filter(|membership| membership.state != MemberState::Removed).map(|membership| {
        let shard_count = count_running_shards(map, membership.member.id, &answers);
        let shards: Vec<_> = map.iter_shards(membership.member.id).filter_map(|shard| answers.get(&shard)).collect();
        let answer = shards.first().filter(|_| shards.len() == usize::from(shard_count));
        let withheld_timelines = BTreeSet::from_iter(shards.iter().flat_map(|shard| &shard.withheld_timelines));
        let untrusted_disk = shards.iter().map(|shard| shard.disk).find(|disk| *disk != DiskState::Trusted);
        let timelines = hosted_timelines.remove(&membership.member.id).unwrap_or_default();
        NodeStatus {
            member: membership.member.clone(),
            state: membership.state,
            is_reachable: answer.is_some(),
            shard_count,
            active_shard_count: map.get_shard_counts(membership.member.id).active,
            replica_count: timelines.len() as u32,
            affected_timelines: if answer.is_some() { Vec::new() } else { timelines.iter().collect() },
            version: answer.map(|answer| answer.version.clone()),
            supported_versions: answer.map(|answer| answer.supported_versions),
            leader_count: answer.map(|_| shards.iter().map(|shard| shard.led_timelines.len() as u32).sum()),
            degradation: answer.and_then(|_| shards.iter().find_map(|shard| shard.degradation)),
            disk_space: shards
                .iter()
                .map(|shard| shard.disk_space)
                .filter(|space| space.total_bytes > 0)
                .max_by_key(|space| space.pressure),
            disk: answer.map(|_| untrusted_disk.unwrap_or_default()),
            withheld_timelines: withheld_timelines.into_iter().copied().collect(),
            diverged_timelines: diverged_timelines.remove(&membership.member.id).unwrap_or_default().iter().collect(),
            deploy: answer.and_then(|_| shards.iter().map(|shard| shard.deploy).min()),
            transactions: answer.and_then(|_| combine_reports(shards.iter().map(|shard| &shard.transactions))),
            record: answer.map(|_| RecordReport::combine(&Vec::from_iter(shards.iter().map(|shard| shard.record)))),
        }
    });
    ClusterStatus {
        is_closed: map.is_closed() == Some(true),
        nodes: nodes.collect(),
        timeline_count: map.timeline_count(),
        unavailable_timelines,
        under_replicated_timelines,
        lost_timelines,
        tolerated_failures: tolerances.into_iter().reduce(FailureTolerance::intersect).unwrap_or_default(),
        cut_links: cut_host_links.into_iter().collect(),
        prepared_count: reports().map(|report| report.prepared_count).sum(),
        oldest_prepare_age_ms: reports().map(|report| report.oldest_prepare_age_ms).max().unwrap_or(0),
        leaderless_timeline_count,
        moving_timeline_count: map.moving_timelines().len() as u32,
        blocked_moves,
        deploy: map.deploy_number(),
        cluster_version: map.cluster_version(),
        migration_state: map.get_migration_state(),
        contended_cells,
        record: RecordReport::combine(&answers.values().map(|answer| answer.record).collect::<Vec<_>>()),
    }
}

/// Returns the pairs of `nodes` that have both answered, and of which one suspects the other. The lower one is first.
fn find_cut_links(nodes: &[NodeId], answers: &BTreeMap<NodeId, Box<StatusAnswer>>) -> BTreeSet<(NodeId, NodeId)> {
    let running_nodes = || nodes.iter().copied().filter(|node| answers.contains_key(node));
    let pairs = running_nodes().flat_map(|node| running_nodes().map(move |peer| (node, peer)));
    let suspicions = pairs.filter(|(node, peer)| answers[node].suspected_nodes.contains(peer));
    suspicions.map(|(node, peer)| (node.min(peer), node.max(peer))).collect()
}

/// A host deletes an empty surplus shard when it starts, and the map follows only while the directory has a majority.
fn count_running_shards(map: &ClusterMap, host: NodeId, answers: &BTreeMap<NodeId, Box<StatusAnswer>>) -> u8 {
    let ShardCounts { active, running } = map.get_shard_counts(host);
    let is_deleted = |shard_index: &u8| {
        let shard = host.with_shard(*shard_index);
        answers.contains_key(&host)
            && !answers.contains_key(&shard)
            && map.live_assignments().all(|(_, assignment)| !assignment.hosts().contains(&shard))
    };
    (active..running).rev().take_while(is_deleted).last().unwrap_or(running)
}

/// Groups the timelines that have the same assignment, and of which each answer says the same.
fn partition_timelines<'a>(
    map: &'a ClusterMap,
    answers: &BTreeMap<NodeId, Box<StatusAnswer>>,
    idle_vats: &TimelineSet,
) -> Vec<(&'a Assignment, TimelineSet)> {
    // The map shares equal assignments.
    let mut groups = FxHashMap::default();
    for (timeline, assignment) in map.live_assignments() {
        groups
            .entry(std::ptr::from_ref(assignment))
            .or_insert_with(|| (assignment, TimelineSet::default()))
            .1
            .insert(timeline);
    }
    let split_group = |(assignment, timelines): (&'a Assignment, TimelineSet)| {
        let answers = assignment.hosts().iter().filter_map(|node| answers.get(node));
        let sets = answers.flat_map(|answer| {
            [&answer.working_timelines, &answer.lagging_timelines, &answer.missing_timelines, &answer.led_timelines]
        });
        let mut classes = vec![timelines];
        for set in sets.chain([idle_vats]) {
            for index in 0..classes.len() {
                let common = &classes[index] & set;
                classes[index] -= &common;
                classes.push(common);
            }
            classes.retain(|class| !class.is_empty());
        }
        classes.into_iter().map(move |class| (assignment, class))
    };
    groups.into_values().flat_map(split_group).collect()
}

#[cfg(test)]
mod tests {
    use vatline_model::{SupportedVersions, admin::directory::Member};

    use super::*;
    use crate::planning::build_founding_map;

    fn build_answer(is_working: bool, suspected_ids: &[u32]) -> Box<StatusAnswer> {
        Box::new(StatusAnswer {
            working_timelines: is_working.then_some(TimelineId::DIRECTORY).into_iter().collect(),
            idle_vats: Default::default(),
            lagging_timelines: Default::default(),
            led_timelines: Default::default(),
            missing_timelines: Default::default(),
            disk: DiskState::Trusted,
            withheld_timelines: Vec::new(),
            suspected_nodes: suspected_ids.iter().copied().map(NodeId).collect(),
            has_map: true,
            version: String::new(),
            supported_versions: SupportedVersions::THIS_RELEASE,
            degradation: None,
            disk_space: Default::default(),
            deploy: Default::default(),
            transactions: Default::default(),
            record: Default::default(),
        })
    }

    #[test]
    fn isolated_replica_is_diverged_if_the_timeline_continues_without_it_and_no_link_is_cut() {
        let map = build_founding_map(&[1, 2, 3].map(|id| Member {
            id: NodeId(id),
            peer_address: String::new(),
            client_address: String::new(),
            failure_domain: String::new(),
        }));
        for (is_available, suspected_ids, expected_count) in [(true, &[][..], 1), (false, &[], 0), (true, &[2], 0)] {
            let (status, isolated) =
                (build_answer(false, suspected_ids), [TimelineId::DIRECTORY].into_iter().collect());
            let answers = [
                (NodeId(1), Answer::DivergedStatus { status, diverged: TimelineSet::default(), isolated }),
                (NodeId(2), Answer::Status(build_answer(true, &[]))),
                (NodeId(3), Answer::Status(build_answer(is_available, &[]))),
            ];
            let status = build_status(&map, &[], answers.into_iter().collect());
            let counts = Vec::from_iter(status.nodes.iter().map(|node| node.diverged_timelines.len()));
            assert_eq!(counts, [expected_count, 0, 0], "is_available={is_available} suspected_ids={suspected_ids:?}");
        }
    }
}
