//! Moves of replicas between the shards of their hosts.

use rand::{Rng, seq::IteratorRandom};

use crate::*;

/// Returns 3 hosts of `shard_count` shards, whose first shards have one timeline.
fn start_hosts(seed: u64, shard_count: u8) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, use_small_limits);
    for host in [NODE_1, NODE_2, NODE_3] {
        (1..shard_count).for_each(|shard_index| cluster.add_node(host.with_shard(shard_index)));
    }
    cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
    cluster.wait_for_commits(ms(1_000));
    (cluster.step_probability, cluster.confirmation_probability) = (0.2, 0.1);
    cluster
}

#[test]
fn loss_of_a_host_that_has_two_voters_leaves_a_majority() {
    for host in [NODE_1, NODE_2] {
        let mut cluster = start_hosts(1, 2);
        let target = [NODE_1, NODE_2, NODE_3].map(|node| node.with_shard((node == host).into()));
        cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &target);
        cluster.run_until(ms(3_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).voters.len() == 4);
        [0, 1].into_iter().for_each(|shard_index| cluster.kill_node(host.with_shard(shard_index)));
        cluster.run_for(ms(1_000));
        cluster.wait_for_commits(ms(3_000));
        cluster.wait_for_confirmation(cluster.find_leader(TIMELINE).unwrap(), TIMELINE, ms(1_000));
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

#[test]
fn moves_between_shards_survive_random_faults() {
    for seed in 0..25 {
        let mut cluster = start_hosts(seed, 3);
        cluster.message_fault_probability = 0.02;
        for generation in 1..40 {
            let replica_count = if cluster.rng.random_ratio(1, 5) { 1 } else { 3 };
            let target = [NODE_1, NODE_2, NODE_3].map(|host| host.with_shard(cluster.rng.random_range(0..3)));
            if let Some(leader) = cluster.find_leader(TIMELINE) {
                cluster.get_replicator(leader).reconfigure(TIMELINE, generation, &target[..replica_count]);
            }
            let duration = ms(cluster.rng.random_range(1..300));
            cluster.run_for(duration);
            let node = *cluster.machines.keys().choose(&mut cluster.rng).unwrap();
            cluster.kill_node(node);
            cluster.start_node(node);
        }
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}
