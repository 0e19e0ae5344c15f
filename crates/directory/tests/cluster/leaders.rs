//! Leaders by load, and the isolation of hot leaders.

use rand::Rng;
use vatline_directory::Settings;
use vatline_model::*;

use crate::harness::{Cluster, SECOND};

const ROUNDS_PER_SECOND: u32 = 20;

fn start_cluster(node_count: u32, seed: u64, vat_count: usize) -> (Cluster, Vec<TimelineId>) {
    let mut cluster = Cluster::start_with(node_count, seed, Settings { min_shedding_load: 100, ..Settings::default() });
    let vats = cluster.create_vats(NodeId(1), vat_count, None);
    // Leaders stay where they are shortly after a bulk creation.
    cluster.run_for(7 * SECOND);
    (cluster, vats)
}

fn write_rows(cluster: &mut Cluster, timeline: TimelineId, row_count: u32) {
    for index in 0..row_count {
        cluster.write_row(timeline, Key::from_object(ObjectId([index as u8; 12])), Row::from_value(b"value"));
    }
}

fn run_load(cluster: &mut Cluster, second_count: u32, writes_per_round: &[(TimelineId, u32)]) {
    for _ in 0..ROUNDS_PER_SECOND * second_count {
        writes_per_round.iter().for_each(|&(timeline, count)| write_rows(cluster, timeline, count));
        cluster.run_for(SECOND / ROUNDS_PER_SECOND);
    }
}

fn count_leaders(cluster: &mut Cluster, node: NodeId) -> u64 {
    cluster.get_process(node).replicator.get_report().leader_count
}

fn count_replicas(cluster: &mut Cluster, node: NodeId) -> u64 {
    cluster.get_process(node).replicator.get_report().replica_count
}

fn count_transfers(cluster: &mut Cluster) -> u64 {
    let nodes = cluster.get_running_nodes().into_iter();
    nodes.map(|node| cluster.get_process(node).replicator.get_report().leadership_transfers_total).sum()
}

#[test]
fn a_hot_leader_sheds_early_and_gradually_until_it_cools() {
    let (mut cluster, vats) = start_cluster(9, 5, 360);
    let (hot_leader, load) = (cluster.find_leader(vats[0]).unwrap(), [(vats[0], 100)]);
    let (leader_count, replica_count) =
        (count_leaders(&mut cluster, hot_leader), count_replicas(&mut cluster, hot_leader));
    let mut counts = vec![leader_count];
    for _ in 0..25 {
        run_load(&mut cluster, 1, &load);
        counts.push(count_leaders(&mut cluster, hot_leader));
    }
    assert!(counts[5] < leader_count && counts[16] == 1, "{counts:?}");
    // One second can contain parts of two steps.
    assert!(counts.windows(2).all(|pair| pair[0] - pair[1] <= 2 * leader_count.div_ceil(10)), "{counts:?}");
    assert_eq!(cluster.find_leader(vats[0]), Some(hot_leader));
    assert_eq!(count_replicas(&mut cluster, hot_leader), replica_count, "9 nodes cannot spare one");

    let transfer_count = count_transfers(&mut cluster);
    for _ in 0..3 {
        cluster.run_for(20 * SECOND);
        run_load(&mut cluster, 3, &load);
    }
    assert_eq!(count_transfers(&mut cluster), transfer_count, "pauses of the load changed leaders");
    cluster.wait_until(50 * SECOND, |cluster| count_leaders(cluster, hot_leader) == leader_count);
}

#[test]
fn two_nodes_that_have_shed_the_same_leadership_stop_taking_it_back() {
    for second_index in 1..5 {
        let (mut cluster, vats) = start_cluster(5, 1, 10);
        // The load windows of the nodes then end at different times.
        for node in (1..=5).map(NodeId) {
            cluster.crash_node(node);
            cluster.start_node(node);
            cluster.run_for(SECOND * 9 / 4);
        }
        cluster.run_for(20 * SECOND);
        let (first, second) = (vats[0], vats[second_index]);
        run_load(&mut cluster, 12, &[(first, 50)]);
        run_load(&mut cluster, 12, &[(first, 50), (second, 50)]);
        cluster.run_for(60 * SECOND);
        let map_version = cluster.get_process(NodeId(1)).directory.get_report().map_version;
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_process(NodeId(1)).directory.get_report().map_version, map_version);
    }
}

#[test]
fn a_dominant_timeline_moves_only_to_a_much_faster_follower() {
    for (speeds, expected_index) in [([1000, 1400, 2000], 2), ([1000, 1200, 500], 0)] {
        let (mut cluster, vats) = start_cluster(9, 1, 30);
        let replicas = cluster.get_replicas(vats[0]).to_vec();
        for (&node, speed) in replicas.iter().zip(speeds) {
            cluster.get_process(node).replicator.set_processor_score(ProcessorScore { speed, ..Default::default() });
        }
        for _ in 0..3 {
            run_load(&mut cluster, 10, &[(vats[0], 50)]);
            assert_eq!(cluster.find_leader(vats[0]), Some(replicas[expected_index]), "speeds={speeds:?}");
        }
        assert_eq!(count_leaders(&mut cluster, replicas[expected_index]), 1);
    }
}

/// Returns a cluster in which the leader of the first vat has no other replica.
fn start_with_dedicated_node(seed: u64) -> (Cluster, Vec<TimelineId>, NodeId) {
    let (mut cluster, vats) = start_cluster(20, seed, 100);
    let hot_leader = cluster.find_leader(vats[0]).unwrap();
    let replica_count = count_replicas(&mut cluster, hot_leader);
    run_load(&mut cluster, 14, &[(vats[0], 50)]);
    assert_eq!(count_replicas(&mut cluster, hot_leader), replica_count);
    run_load(&mut cluster, 10, &[(vats[0], 50)]);
    assert_eq!((count_replicas(&mut cluster, hot_leader), cluster.find_leader(vats[0])), (1, Some(hot_leader)));
    (cluster, vats, hot_leader)
}

#[test]
fn a_lasting_load_dedicates_a_node_until_it_has_long_ended() {
    let (mut cluster, mut vats, hot_leader) = start_with_dedicated_node(1);
    // Neither a restart, nor new vats, nor the repair of a follower gives the node another replica.
    cluster.crash_node(hot_leader);
    cluster.start_node(hot_leader);
    vats.extend(cluster.create_vats(NodeId(1), 40, None));
    vats.extend(cluster.create_vats(NodeId(1), 20, Some(5)));
    let follower = cluster.get_replicas(vats[0])[1];
    cluster.crash_node(follower);
    cluster.wait_until_healthy(120 * SECOND);
    cluster.start_node(follower);
    cluster.run_for(400 * SECOND);
    assert_eq!((count_replicas(&mut cluster, hot_leader), cluster.find_leader(vats[0])), (1, Some(hot_leader)));

    let mean_count = u64::from(3 * cluster.get_status().timeline_count / 20);
    cluster.wait_until(200 * SECOND, |cluster| count_replicas(cluster, hot_leader) > mean_count * 3 / 4);
    cluster.wait_until_healthy(10 * SECOND);
    cluster.check_vats(&vats);
}

#[test]
fn the_successor_of_a_dead_dedicated_node_is_isolated_in_turn() {
    let (mut cluster, vats, hot_leader) = start_with_dedicated_node(2);
    // With this one, the cluster still has 20 active nodes after the failure.
    crate::moves::add_node(&mut cluster, 21);
    cluster.crash_node(hot_leader);
    run_load(&mut cluster, 15, &[(vats[0], 50)]);
    let successor = cluster.find_leader(vats[0]).unwrap();
    assert_eq!(count_leaders(&mut cluster, successor), 1);
    run_load(&mut cluster, 70, &[(vats[0], 50)]);
    let leader = cluster.find_leader(vats[0]).unwrap();
    assert_eq!(count_replicas(&mut cluster, leader), 1);
    cluster.wait_until_healthy(10 * SECOND);
    cluster.check_vats(&vats);
}

#[test]
fn loading_a_data_set_moves_no_leader() {
    let (mut cluster, mut vats) = start_cluster(9, 9, 1);
    let transfer_count = count_transfers(&mut cluster);
    // The root is dominant while it creates the vats. Then each vat gets one large turn.
    for _ in 0..12 {
        run_load(&mut cluster, 1, &[(TimelineId(1), 100)]);
        vats.extend(cluster.create_vats(NodeId(1), 15, None));
    }
    for &vat in &vats {
        write_rows(&mut cluster, vat, 250);
        cluster.run_for(SECOND / 4);
    }
    assert_eq!(count_transfers(&mut cluster), transfer_count);
}

#[test]
fn writes_of_the_directory_move_no_leader() {
    let (mut cluster, _) = start_cluster(9, 9, 90);
    let transfer_count = count_transfers(&mut cluster);
    run_load(&mut cluster, 8, &[(TimelineId::DIRECTORY, 100)]);
    assert_eq!(count_transfers(&mut cluster), transfer_count);
}

#[test]
fn leaders_spread_by_load_and_then_stay() {
    let (mut cluster, mut vats) = start_cluster(3, 6, 90);
    vats.retain(|&vat| cluster.find_leader(vat) == Some(NodeId(1)));
    let load: Vec<_> = vats.iter().map(|&vat| (vat, 1)).collect();
    run_load(&mut cluster, 40, &load);
    let leaders: Vec<_> = vats.iter().map(|&vat| cluster.find_leader(vat).unwrap()).collect();
    for node in cluster.get_running_nodes() {
        let count = leaders.iter().filter(|&&leader| leader == node).count();
        assert!((vats.len() / 4..vats.len() / 2).contains(&count), "node={node} leads {count} of {}", vats.len());
    }
    run_load(&mut cluster, 80, &load);
    assert_eq!(vats.iter().map(|&vat| cluster.find_leader(vat).unwrap()).collect::<Vec<_>>(), leaders);
}

fn set_processor_scores(cluster: &mut Cluster, node: NodeId, busy_percent: u8, steal_percent: u16) {
    let score = ProcessorScore { speed: 0, steal_percent, busy_percent: Some(busy_percent) };
    cluster.get_process(node).replicator.set_processor_score(score);
}

/// Returns one write per round for each of `vat_count` vats of each node.
fn create_even_load(cluster: &mut Cluster, vats: &[TimelineId], vat_count: usize) -> Vec<(TimelineId, u32)> {
    let mut load = Vec::new();
    for node in cluster.get_running_nodes() {
        let led_vats = vats.iter().filter(|&&vat| cluster.find_leader(vat) == Some(node));
        load.extend(led_vats.take(vat_count).map(|&vat| (vat, 1)));
    }
    assert_eq!(load.len(), vat_count * cluster.get_running_nodes().len());
    load
}

#[test]
fn a_node_with_idle_time_keeps_its_leaderships() {
    let (mut cluster, mut vats) = start_cluster(3, 6, 90);
    vats.retain(|&vat| cluster.find_leader(vat) == Some(NodeId(1)));
    set_processor_scores(&mut cluster, NodeId(1), 60, 150);
    let transfer_count = count_transfers(&mut cluster);
    run_load(&mut cluster, 30, &Vec::from_iter(vats.iter().map(|&vat| (vat, 1))));
    assert_eq!(count_transfers(&mut cluster), transfer_count);
}

#[test]
fn the_start_of_an_even_load_moves_no_leader_of_saturated_nodes() {
    let (mut cluster, vats) = start_cluster(3, 6, 90);
    (1..=3).for_each(|id| set_processor_scores(&mut cluster, NodeId(id), 100, 0));
    let transfer_count = count_transfers(&mut cluster);
    let load = create_even_load(&mut cluster, &vats, 15);
    run_load(&mut cluster, 20, &load);
    assert_eq!(count_transfers(&mut cluster), transfer_count);
}

#[test]
fn steal_time_moves_a_part_of_the_leaderships_of_a_saturated_node() {
    let (mut cluster, vats) = start_cluster(3, 6, 450);
    let load = create_even_load(&mut cluster, &vats, 100);
    for (id, busy_percent, steal_percent) in [(1, 80, 100), (2, 50, 0), (3, 50, 0)] {
        set_processor_scores(&mut cluster, NodeId(id), busy_percent, steal_percent);
    }
    let mut counts = vec![count_leaders(&mut cluster, NodeId(1))];
    run_load(&mut cluster, 15, &load);
    assert_eq!(count_leaders(&mut cluster, NodeId(1)), counts[0], "the node has no backlog");
    set_processor_scores(&mut cluster, NodeId(1), 100, 100);
    for _ in 0..8 {
        run_load(&mut cluster, 5, &load);
        counts.push(count_leaders(&mut cluster, NodeId(1)));
    }
    // With 60 of the 300, the node is as busy as its peers.
    assert!((30..50).contains(&(counts[0] - counts[8])), "{counts:?}");
    assert!(counts.windows(2).all(|pair| (0..=32).contains(&(pair[0] - pair[1]))), "{counts:?}");
}

#[test]
fn a_loaded_node_returns_leaderships_gradually() {
    let (mut cluster, vats) = start_cluster(3, 6, 300);
    let (load, leader_count) = (create_even_load(&mut cluster, &vats, 20), count_leaders(&mut cluster, NodeId(3)));
    cluster.crash_node(NodeId(3));
    cluster.run_for(2 * SECOND);
    run_load(&mut cluster, 3, &load);
    cluster.start_node(NodeId(3));
    let mut counts = vec![0];
    for _ in 0..12 {
        run_load(&mut cluster, 1, &load);
        counts.push(count_leaders(&mut cluster, NodeId(3)));
    }
    assert_eq!((counts[1], counts[12]), (0, leader_count), "{counts:?}");
    assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= leader_count / 4), "{counts:?}");
}

/// Runs one period of 7 s for each element of `weights`, which has the writes per round of 20 vats of each node.
/// Returns the number of transfers.
fn run_bursts(cluster: &mut Cluster, vats: &[TimelineId], weights: &[[u32; 9]]) -> u64 {
    let mut loaded_vats = Vec::new();
    for node_index in 0..9 {
        let led_vats = vats.iter().filter(|&&vat| cluster.find_leader(vat) == Some(NodeId(node_index as u32 + 1)));
        loaded_vats.extend(led_vats.take(20).map(|&vat| (vat, node_index)));
    }
    assert_eq!(loaded_vats.len(), 180);
    let transfer_count = count_transfers(cluster);
    for weights in weights {
        let load: Vec<_> = loaded_vats.iter().map(|&(vat, node_index)| (vat, weights[node_index])).collect();
        run_load(cluster, 7, &load);
    }
    count_transfers(cluster) - transfer_count
}

#[test]
fn an_imbalance_shorter_than_10_s_moves_no_leader() {
    let (mut cluster, vats) = start_cluster(9, 7, 500);
    // The averages stay imbalanced, too.
    let weights = [[4, 4, 4, 1, 1, 1, 1, 1, 1], [1; 9]].repeat(4);
    assert_eq!(run_bursts(&mut cluster, &vats, &weights), 0);
}

#[test]
fn bursts_of_load_move_few_leaders() {
    let (mut cluster, vats) = start_cluster(9, 8, 500);
    let weights: [[u32; 9]; 16] = std::array::from_fn(|_| std::array::from_fn(|_| cluster.rng.random_range(1..=2)));
    // A node sheds to a peer only after an imbalance of 10 s, which takes two periods. It passes at most a seventh of
    // the difference, (40 - 20) / 7, which is one timeline of weight 2. Then it waits for 60 s and a new imbalance of
    // 10 s, so it sheds at most twice in 112 s.
    let mut max_transfer_count = 0;
    for node in cluster.get_running_nodes() {
        for peer in cluster.get_process(node).directory.get_peers() {
            let is_imbalanced = |weights: &[u32; 9]| weights[node.0 as usize - 1] > weights[peer.0 as usize - 1];
            let runs = weights.split(|weights| !is_imbalanced(weights));
            max_transfer_count += runs.filter(|run| run.len() >= 2).count().min(2) as u64;
        }
    }
    let transfer_count = run_bursts(&mut cluster, &vats, &weights);
    assert!((1..=max_transfer_count).contains(&transfer_count), "{transfer_count} of {max_transfer_count}");
}
