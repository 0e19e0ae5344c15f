//! Seeded schedules of all faults. `SEEDS=100..200` selects other seeds than the default.

use rand::{Rng, seq::SliceRandom};

use crate::{conflicts::list_diverged_replicas, harness::Disk, *};

const NODE_COUNT: u32 = 6;
const TIMELINE_COUNT: u32 = 4;

fn draw_nodes(cluster: &mut Cluster) -> Vec<NodeId> {
    let mut nodes: Vec<_> = (1..=NODE_COUNT).map(NodeId).collect();
    nodes.shuffle(&mut cluster.rng);
    nodes.truncate([3, 3, 5][cluster.rng.random_range(0..3)]);
    nodes
}

fn inject_fault(cluster: &mut Cluster, generation: u64) {
    let [node, other] = [(); 2].map(|()| NodeId(cluster.rng.random_range(1..=NODE_COUNT)));
    let timeline = TimelineId(cluster.rng.random_range(0..TIMELINE_COUNT));
    let leader = cluster.find_leader(timeline);
    match (cluster.rng.random_range(0..14), leader) {
        (0, _) => cluster.crash_node(node),
        (1, _) => cluster.kill_node(leader.unwrap_or(node)),
        (2, _) => cluster.cut_node(node),
        (3, _) => drop(cluster.cut_links.insert((node, other))),
        (4, _) => cluster.get_machine(node).is_paused = true,
        (5, _) => cluster.get_machine(node).is_disk_stalled = true,
        (6, _) => cluster.message_fault_probability = 0.1,
        (7 | 8, Some(leader)) => {
            let nodes = draw_nodes(cluster);
            cluster.get_replicator(leader).reconfigure(timeline, generation, &nodes);
        }
        (9, Some(leader)) => drop(cluster.get_replicator(leader).transfer_leadership(timeline, node)),
        (10, _) if !cluster.is_running(node) => cluster.start_node(node),
        _ => cluster.heal_faults(),
    }
}

fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, NODE_COUNT, |config| {
        use_small_limits(config);
        config.catch_up_bytes = [0, 20_000, 1 << 20][seed as usize % 3];
        if seed % 80 >= 40 {
            (config.fragment_bytes, config.max_replayed_write_count) = (100, 5);
        }
    });
    (cluster.step_probability, cluster.confirmation_probability) = (0.02, 0.02);
    cluster.is_attaching = true;
    for _ in 0..TIMELINE_COUNT {
        let nodes = draw_nodes(&mut cluster);
        cluster.create_timelines(1, &nodes);
    }
    cluster
}

/// Returns the number of bytes that were sent, as a fingerprint of the run.
fn run_seed(seed: u64) -> u64 {
    let mut cluster = create_cluster(seed);
    run_faults(&mut cluster, seed);
    cluster.sent_bytes
}

fn run_faults(cluster: &mut Cluster, seed: u64) {
    // One disk is lost per run, because every timeline must be repaired before it can lose another.
    let (copy_step, disk_loss_step) = (cluster.rng.random_range(0..60), cluster.rng.random_range(0..60));
    let (node, mut old_disk) = (NodeId(cluster.rng.random_range(1..=NODE_COUNT)), None);
    for step in 0..40 {
        if step == copy_step {
            old_disk = Some(cluster.get_machine(node).disk.duplicate());
        }
        if step == disk_loss_step {
            cluster.crash_node(node);
            cluster.get_machine(node).is_disk_copied = old_disk.is_some();
            cluster.get_machine(node).disk = old_disk.take().unwrap_or_else(|| Disk::new(seed));
        }
        inject_fault(cluster, step + 1);
        let duration = ms(1 << cluster.rng.random_range(1..12));
        cluster.run_for(duration);
    }
    cluster.heal_faults();
    // The latest duplicates arrive.
    cluster.run_for(ms(9_000));
    cluster.verify_replicas();
    let mut others = cluster.replicators().filter(|(other, _)| *other != node || copy_step > disk_loss_step);
    assert!(others.all(|(_, replicator)| replicator.get_report().old_disk_detections_total == 0));
}

/// Does what the directory does after a move. The nodes that knew of a reinstated replica's removal can have forgotten it.
fn remove_moved_replicas(cluster: &mut Cluster) {
    let statuses = cluster.replicators().flat_map(|(_, replicator)| replicator.replicas());
    let settled = statuses.filter(|status| status.is_leader && status.is_settled);
    for (timeline, membership) in Vec::from_iter(settled.map(|status| (status.timeline, status.membership.clone()))) {
        for node in (1..=NODE_COUNT).map(NodeId).filter(|node| !membership.target.contains(node)) {
            cluster.get_replicator(node).remove_replica(timeline, membership.generation, &membership.target);
        }
    }
}

/// Any number of nodes start on current copies, so an accepted rollback must lose nothing.
fn run_faults_with_acceptances(cluster: &mut Cluster) {
    cluster.wait_for_commits(ms(5_000));
    for step in 0..40 {
        let node = NodeId(cluster.rng.random_range(1..=NODE_COUNT));
        if cluster.rng.random_bool(0.2) {
            cluster.crash_node(node);
            cluster.get_machine(node).is_disk_copied = true;
        }
        inject_fault(cluster, step + 1);
        let duration = ms(1 << cluster.rng.random_range(1..12));
        cluster.run_for(duration);
        if step % 20 == 19 {
            cluster.heal_faults();
            cluster.run_for(ms(9_000));
            let plan = cluster.plan_rollback();
            assert_eq!((plan.leaderless_timelines.len(), plan.incomplete_timelines.len()), (0, 0));
            cluster.send_acceptance(&plan.acceptance, &plan.acceptance.nodes);
            cluster.wait_for_commits(ms(20_000));
            remove_moved_replicas(cluster);
            cluster.verify_replicas();
        }
    }
}

#[test]
fn replicas_converge_after_random_faults() {
    check_seeds(|seed| _ = run_seed(seed));
}

#[test]
fn no_replica_diverges_after_random_faults_and_acceptances() {
    check_seeds(|seed| {
        let mut cluster = create_cluster(seed);
        if seed % 2 == 0 {
            run_faults(&mut cluster, seed)
        } else {
            run_faults_with_acceptances(&mut cluster)
        }
        assert_eq!(list_diverged_replicas(&cluster), []);
    });
}

#[test]
fn acceptance_of_current_copies_loses_nothing_after_random_faults() {
    check_seeds(|seed| run_faults_with_acceptances(&mut create_cluster(seed)));
}

pub fn check_seeds(run_seed: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..80".into());
    let (start, end) = seeds.split_once("..").expect("SEEDS has the form START..END");
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed_seeds: Vec<_> = seeds.filter(|&seed| std::panic::catch_unwind(|| run_seed(seed)).is_err()).collect();
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}

#[test]
fn one_seed_gives_one_run() {
    assert_eq!(run_seed(7), run_seed(7));
}
