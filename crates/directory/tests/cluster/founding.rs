//! Nodes that start on empty disks with copies of their founding permits.

use rand::{Rng, seq::SliceRandom};
use vatline_model::TimelineId;

use crate::harness::{Cluster, SECOND};

/// One founder outside the directory keeps its disk, and is running or returns later. All others lose theirs.
#[test]
fn no_timeline_is_founded_again_while_any_founder_has_its_disk() {
    for seed in 0..24 {
        let mut cluster = Cluster::start([4, 6, 9][seed as usize % 3], seed);
        let (mut nodes, directory_nodes) = (cluster.get_running_nodes(), cluster.get_replicas(TimelineId::DIRECTORY));
        let vats = cluster.create_vats(nodes[0], 20, None);
        nodes.shuffle(&mut cluster.rng);
        let survivor = nodes.remove(nodes.iter().position(|node| !directory_nodes.contains(node)).unwrap());
        let is_survivor_down = cluster.rng.random();
        if is_survivor_down {
            cluster.crash_node(survivor);
        }
        nodes.iter().for_each(|&node| cluster.crash_node(node));
        let disks = Vec::from_iter(nodes.iter().map(|&node| cluster.save_disk(node)));
        for &node in &nodes {
            cluster.erase_disk(node);
            cluster.permit_holders.push(node);
            cluster.start_node(node);
            let delay = SECOND / cluster.rng.random_range(20..2000);
            cluster.run_for(delay);
        }
        if is_survivor_down {
            cluster.run_for(5 * SECOND);
            cluster.start_node(survivor);
        }
        cluster.run_for(10 * SECOND);
        for &node in &nodes {
            assert_eq!(cluster.get_process(node).replicator.count_replicas(), 0, "seed={seed} node={node}");
        }
        assert!(cluster.get_status().lost_timelines.contains(&TimelineId::DIRECTORY), "seed={seed}");

        nodes.iter().for_each(|&node| cluster.crash_node(node));
        for (&node, disk) in nodes.iter().zip(disks) {
            cluster.restore_disk(node, disk);
            cluster.start_node(node);
        }
        cluster.wait_until_healthy(60 * SECOND);
        cluster.check_vats(&vats);
    }
}

#[test]
fn known_issue_founders_that_all_lose_their_disks_and_keep_their_permits_found_an_empty_cluster() {
    let mut cluster = Cluster::start(3, 1);
    let nodes = cluster.get_running_nodes();
    let vat = cluster.create_vats(nodes[0], 1, None)[0];
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.permit_holders = nodes.clone();
    for &node in &nodes {
        cluster.erase_disk(node);
        cluster.start_node(node);
    }
    cluster.run_for(10 * SECOND);
    cluster.wait_until_healthy(10 * SECOND);
    assert_eq!(cluster.get_status().lost_timelines, []);
    // `create_vats` checks that the vat has no claim row.
    assert!(cluster.create_vats(nodes[0], 1, None).contains(&vat));
}
