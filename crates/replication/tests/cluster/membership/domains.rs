//! Moves between hosts in three failure domains. Nodes 1, 4 and 7 share one, and so on.

use rand::{Rng, seq::SliceRandom};
use vatline_replication::Membership;

use crate::{harness::Disk, *};

const NODE_COUNT: u32 = 9;
/// Each is the nodes before and after a move.
const MOVES: [(&[u32], &[u32]); 7] = [
    (&[1, 2, 3], &[4, 2, 3]),
    (&[1, 2, 3], &[1, 5, 3]),
    (&[1, 2, 3], &[4, 5, 6]),
    (&[1, 2, 3], &[1, 2, 3, 4, 5]),
    (&[1, 2, 3], &[4, 5, 6, 7, 9]),
    (&[1, 2, 3, 4, 5], &[7, 5, 3]),
    (&[1, 2, 3, 4, 5], &[1, 2, 3, 6, 8]),
];

fn get_domain(node: NodeId) -> u32 {
    node.0 % 3
}

fn list_nodes() -> impl Iterator<Item = NodeId> {
    (1..=NODE_COUNT).map(NodeId)
}

/// Does what the directory does after each start.
fn configure_nodes(cluster: &mut Cluster) {
    for node in Vec::from_iter(list_nodes().filter(|&node| cluster.is_running(node))) {
        let replicator = cluster.get_replicator(node);
        replicator.set_failure_domains(list_nodes().map(|host| (host, get_domain(host).to_string())));
    }
}

fn start_in_domains(seed: u64, ids: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(seed, NODE_COUNT, use_small_limits);
    configure_nodes(&mut cluster);
    cluster.create_timelines(1, &get_nodes(ids));
    cluster.wait_for_commits(ms(1_000));
    (cluster.step_probability, cluster.confirmation_probability) = (0.1, 0.05);
    cluster
}

fn get_latest_membership(cluster: &Cluster) -> Membership {
    let statuses = cluster.replicators().filter_map(|(_, replicator)| replicator.get_replica_status(TIMELINE));
    statuses.map(|status| status.membership).max_by_key(|membership| membership.version).unwrap().clone()
}

fn is_moved(membership: &Membership) -> bool {
    membership.generation == 1 && membership.is_at_target()
}

/// Starts a move, and runs until it has committed `version` or has ended.
fn move_until_version(cluster: &mut Cluster, ids: &[u32], version: u32) -> Membership {
    let leader = cluster.find_leader(TIMELINE).unwrap();
    cluster.get_replicator(leader).reconfigure(TIMELINE, 1, &get_nodes(ids));
    cluster.run_until(ms(10_000), |cluster| {
        let membership = get_latest_membership(cluster);
        membership.version >= version || is_moved(&membership)
    });
    get_latest_membership(cluster)
}

#[test]
fn timeline_survives_the_loss_of_any_domain_after_every_step_of_a_move() {
    for ((source, target), domain) in MOVES.into_iter().flat_map(|nodes| (0..3).map(move |domain| (nodes, domain))) {
        for version in 1.. {
            let mut cluster = start_in_domains(1, source);
            let membership = move_until_version(&mut cluster, target, version);
            println!("source={source:?} domain={domain} {membership:?}");
            list_nodes().filter(|&node| get_domain(node) == domain).for_each(|node| cluster.kill_node(node));
            cluster.run_for(ms(1_000));
            cluster.wait_for_commits(ms(3_000));
            cluster.heal_faults();
            configure_nodes(&mut cluster);
            cluster.verify_replicas();
            assert!(is_moved(&get_latest_membership(&cluster)));
            if is_moved(&membership) {
                break;
            }
        }
    }
}

#[test]
fn third_voter_comes_from_the_missing_domain() {
    let mut cluster = start_in_domains(1, &[1, 2, 3]);
    // Node 4 is then a learner, and the first candidate.
    cluster.get_machine(NodeId(4)).is_checkpoint_stalled = true;
    move_until_version(&mut cluster, &[4, 2, 3], 2);
    cluster.kill_node(NODE_2);
    cluster.get_machine(NODE_2).disk = Disk::new(2);
    cluster.start_node(NODE_2);
    configure_nodes(&mut cluster);
    cluster.run_until(ms(10_000), |cluster| {
        let membership = get_latest_membership(cluster);
        assert!(!membership.is_majority(|member| get_domain(member.id.node) == 1), "{membership:?}");
        membership.find_member(NODE_2).is_some_and(|member| member.id.serial > 0 && member.is_voter)
    });
    cluster.get_machine(NodeId(4)).is_checkpoint_stalled = false;
    cluster.verify_replicas();
}

fn draw_target(cluster: &mut Cluster) -> Vec<NodeId> {
    let mut nodes: Vec<_> = list_nodes().collect();
    let replica_count = [3, 3, 5][cluster.rng.random_range(0..3)];
    loop {
        nodes.shuffle(&mut cluster.rng);
        let target = &nodes[..replica_count];
        if (0..3).all(|domain| 2 * target.iter().filter(|&&node| get_domain(node) == domain).count() < replica_count) {
            return target.to_vec();
        }
    }
}

/// Most faults and most changes of the target hit a joint configuration. Returns the number of those.
fn interrupt_joint_configurations(seed: u64) -> usize {
    let (mut cluster, mut joint_count) = (start_in_domains(seed, &[1, 2, 3]), 0);
    cluster.message_fault_probability = [0.0, 0.02][seed as usize % 2];
    let disk_loss_generation = cluster.rng.random_range(1..40);
    for generation in 1..30 {
        let target = draw_target(&mut cluster);
        if let Some(leader) = cluster.find_leader(TIMELINE) {
            cluster.get_replicator(leader).reconfigure(TIMELINE, generation, &target);
        }
        let (start_version, deadline) = (get_latest_membership(&cluster).version, cluster.now + ms(1_500));
        cluster.run_until(ms(1_500), |cluster| {
            let membership = get_latest_membership(cluster);
            cluster.now == deadline || (membership.version > start_version && membership.has_joint_roles())
        });
        let membership = get_latest_membership(&cluster);
        joint_count += usize::from(membership.has_joint_roles());
        let node = membership.members[cluster.rng.random_range(0..membership.members.len())].id.node;
        match cluster.rng.random_range(0..4) {
            _ if generation == disk_loss_generation => {
                cluster.crash_node(node);
                cluster.get_machine(node).disk = Disk::new(seed);
            }
            0 => continue,
            1 => cluster.crash_node(node),
            2 => list_nodes()
                .filter(|&other| get_domain(other) == get_domain(node))
                .for_each(|other| cluster.cut_node(other)),
            _ => {
                // Splits the members at random, so that two disjoint majorities would both commit.
                let side: Vec<_> = list_nodes().filter(|_| cluster.rng.random()).collect();
                for other in list_nodes().filter(|other| !side.contains(other)) {
                    cluster.cut_links.extend(side.iter().flat_map(|&node| [(node, other), (other, node)]));
                }
            }
        }
        let duration = ms(cluster.rng.random_range(1..2_500));
        cluster.run_for(duration);
        let message_fault_probability = cluster.message_fault_probability;
        cluster.heal_faults();
        cluster.message_fault_probability = message_fault_probability;
        configure_nodes(&mut cluster);
    }
    cluster.heal_faults();
    cluster.run_for(ms(9_000));
    cluster.verify_replicas();
    joint_count
}

#[test]
fn joint_configurations_survive_random_faults_and_redirections() {
    let seed_count = std::env::var("VATLINE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let run_seed = |seed| {
        std::panic::catch_unwind(|| interrupt_joint_configurations(seed)).unwrap_or_else(|_| panic!("seed={seed}"))
    };
    assert!((0..seed_count).map(run_seed).sum::<usize>() > 10 * seed_count as usize);
}
