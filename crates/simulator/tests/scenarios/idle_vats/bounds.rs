//! The number of active replicas stays bounded when many vats have work at once.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use vatline_model::{MemoryBudget, client::ResponseBody};
use vatline_simulator::workload::{Observation, decode_payload};

use super::*;

const VAT_COUNT: usize = 120;
const MAX_ACTIVE_COUNT: usize = 16;
const MINUTE: Duration = Duration::from_secs(60);

/// Returns a cluster with `vat_count` idle vats, each with a replica on every node.
fn start_cluster_with_vats(
    mut options: ClusterOptions,
    vat_count: usize,
) -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let config = &mut options.settings.replication;
    (config.min_active_replica_count, config.max_active_replica_count) = (2, MAX_ACTIVE_COUNT);
    config.max_campaign_count = vat_count / 4;
    let (mut simulation, vats) = create_vats(options, vat_count)?;
    wait_until_bounded(&mut simulation, MINUTE)?;
    Ok((simulation, vats))
}

fn create_vats(options: ClusterOptions, vat_count: usize) -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let replica_count = Some(options.node_count as u8);
    let (mut simulation, mut vats) = (Simulation::new(1, options), Vec::new());
    simulation.deploy(3)?;
    while vats.len() < vat_count {
        let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count }; 20]);
        let ResponseBody::Committed { result: Some(result), .. } = simulation.wait_for_task(task, TIMEOUT)? else {
            panic!("the creation has failed at vat_count={}", vats.len())
        };
        for observation in decode_payload::<Vec<Observation>>(&result).into_iter().flatten() {
            if let Observation::VatCreated(vat) = observation {
                vats.push(vat);
            }
        }
    }
    simulation.read_placement()?;
    simulation.generator.add_timelines(vats.iter().copied());
    Ok((simulation, vats))
}

/// Returns the highest count of any running node.
fn count_active_replicas(simulation: &Simulation) -> usize {
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    reports.map(|report| report.replication.replica_count - report.replication.idle_replica_count).max().unwrap()
        as usize
}

/// Checks `condition` every 100 ms. Returns the highest number of active replicas until it holds.
#[track_caller]
fn measure_peak_until(
    simulation: &mut Simulation,
    timeout: Duration,
    condition: impl Fn(&Simulation) -> bool,
) -> Result<usize, Violation> {
    let (deadline, mut peak_count) = (simulation.time() + timeout, 0);
    while !condition(simulation) {
        let active_count = count_active_replicas(simulation);
        assert!(simulation.time() < deadline, "timeout={timeout:?} has passed with active_count={active_count}");
        peak_count = peak_count.max(active_count);
        simulation.run_for(SECOND / 10)?;
    }
    Ok(peak_count)
}

#[track_caller]
fn wait_until_bounded(simulation: &mut Simulation, timeout: Duration) -> TestResult {
    measure_peak_until(simulation, timeout, |simulation| count_active_replicas(simulation) <= MAX_ACTIVE_COUNT)
        .map(drop)
}

/// Returns the highest number of active replicas until `count` handlers have run.
#[track_caller]
fn wait_for_deliveries(simulation: &mut Simulation, count: usize) -> Result<usize, Violation> {
    measure_peak_until(simulation, 2 * MINUTE, |simulation| {
        sum_reports(simulation, None, |report| report.messages_delivered_total) >= count as u64
    })
}

/// Has each of `vats` send one message, to `destination` or else to itself, whose handler also runs `steps`.
fn send_from_each(
    simulation: &mut Simulation,
    vats: &[TimelineId],
    destination: Option<TimelineId>,
    delay: Duration,
    steps: &[Step],
) -> TestResult {
    let submit_send = |&vat: &TimelineId| {
        let (destination, delay_ms) = (destination.unwrap_or(vat), delay.as_millis() as u64);
        let handler = simulation.generator.create_program([&[append(destination, 1)], steps].concat());
        if matches!(steps, [Step::Throw]) {
            simulation.generator.throwing_handlers.push(handler.id);
        }
        let send = Step::Send { sender: get_field(vat, 0).object, destination, delay_ms, handler };
        simulation.submit_call(vat, vec![send]).1
    };
    let tasks = Vec::from_iter(vats.iter().map(submit_send));
    tasks.into_iter().try_for_each(|task| expect_commit(simulation, task))
}

/// Also returns the usage of all nodes, whose limit is 1 << 40.
fn create_options_with_budget(node_count: u32) -> (ClusterOptions, Arc<AtomicUsize>) {
    let (mut options, used_bytes) = (ClusterOptions::new(node_count), Arc::new(AtomicUsize::new(0)));
    let reader = used_bytes.clone();
    let memory = MemoryBudget::new(1 << 40, move || reader.load(Ordering::Relaxed));
    (options.settings.transaction.memory, options.settings.replication.memory) = (memory.clone(), memory);
    (options, used_bytes)
}

/// Takes the majority of `C` alone, in a cluster of 5 nodes.
fn lose_vat(simulation: &mut Simulation) -> TestResult {
    for (vat, nodes) in [(TimelineId::DIRECTORY, [1, 2, 3]), (C, [3, 4, 5])] {
        simulation.move_timeline(vat, &nodes.map(NodeId))?;
    }
    [4, 5].into_iter().for_each(|node| simulation.cluster.crash_node(NodeId(node), Crash::Process));
    simulation.run_for(3 * SECOND)
}

#[test]
fn timers_that_are_due_together_activate_few_vats_at_a_time() -> TestResult {
    for is_node_down in [false, true] {
        let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(3), VAT_COUNT)?;
        send_from_each(&mut simulation, &vats, None, 20 * SECOND, &[])?;
        wait_until_bounded(&mut simulation, TIMEOUT)?;
        if is_node_down {
            simulation.cluster.crash_node(NODES[2], Crash::Process);
        }
        let peak_count = wait_for_deliveries(&mut simulation, VAT_COUNT)?;
        assert!(peak_count <= 3 * MAX_ACTIVE_COUNT, "peak_count={peak_count}");
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn timer_fires_while_calls_keep_more_than_the_maximum_of_replicas_active() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(3), VAT_COUNT)?;
    send_from_each(&mut simulation, &vats[..40], None, 10 * SECOND, &[])?;
    for _ in 0..40 {
        vats[40..].iter().for_each(|&vat| _ = simulation.submit_call(vat, vec![append(vat, 0)]));
        simulation.run_for(SECOND)?;
    }
    assert_eq!(sum_reports(&simulation, None, |report| report.messages_delivered_total), 40);
    simulation.verify()
}

#[test]
fn vats_with_due_timers_become_idle_while_the_memory_is_exhausted() -> TestResult {
    let (options, used_bytes) = create_options_with_budget(3);
    let (mut simulation, vats) = start_cluster_with_vats(options, VAT_COUNT)?;
    send_from_each(&mut simulation, &vats, None, 2 * SECOND, &[])?;
    used_bytes.store(1 << 40, Ordering::Relaxed);
    assert!(count_active_replicas(&simulation) >= VAT_COUNT);
    wait_until_bounded(&mut simulation, TIMEOUT)?;
    used_bytes.store(0, Ordering::Relaxed);
    wait_for_deliveries(&mut simulation, VAT_COUNT)?;
    simulation.verify()
}

#[test]
fn senders_to_a_lost_vat_become_idle_and_deliver_after_its_return() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(5), VAT_COUNT)?;
    lose_vat(&mut simulation)?;
    send_from_each(&mut simulation, &vats, Some(C), Duration::ZERO, &[])?;
    wait_until_bounded(&mut simulation, TIMEOUT)?;
    let end_time = simulation.time() + MINUTE;
    let peak_count = measure_peak_until(&mut simulation, 2 * MINUTE, |simulation| simulation.time() >= end_time)?;
    assert!(peak_count <= 3 * MAX_ACTIVE_COUNT, "peak_count={peak_count}");
    // The retry times are stored.
    restart_all_nodes(&mut simulation);
    simulation.run_for(TIMEOUT)?;
    simulation.cluster.start_node(NodeId(4));
    wait_for_deliveries(&mut simulation, VAT_COUNT)?;
    assert_eq!(get_length(&mut simulation, C, 1)? as usize, VAT_COUNT);
    simulation.verify()
}

#[test]
fn vats_whose_timers_need_a_lost_vat_become_idle_between_their_retries() -> TestResult {
    const TIMER_COUNT: usize = 3000;
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(5), TIMER_COUNT)?;
    lose_vat(&mut simulation)?;
    for page in vats.chunks(200) {
        send_from_each(&mut simulation, page, None, SECOND, &[read(C, 1)])?;
    }
    measure_peak_until(&mut simulation, MINUTE, |simulation| count_active_replicas(simulation) < TIMER_COUNT / 2)?;
    simulation.cluster.start_node(NodeId(4));
    wait_for_deliveries(&mut simulation, TIMER_COUNT).map(drop)
}

#[test]
fn vats_whose_messages_need_a_lost_vat_become_idle_between_their_retries() -> TestResult {
    const MESSAGE_COUNT: usize = 3000;
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(5), MESSAGE_COUNT)?;
    lose_vat(&mut simulation)?;
    for page in vats.chunks(200) {
        let create_send = |&destination: &TimelineId| {
            let handler = simulation.generator.create_program(vec![append(destination, 1), read(C, 1)]);
            Step::Send { sender: get_field(vats[0], 0).object, destination, delay_ms: 0, handler }
        };
        let steps = page.iter().map(create_send).collect();
        let (_, task) = simulation.submit_call(vats[0], steps);
        expect_commit(&mut simulation, task)?;
    }
    simulation.run_for(2 * TIMEOUT)?;
    let end_time = simulation.time() + TIMEOUT;
    let peak_count = measure_peak_until(&mut simulation, MINUTE, |simulation| simulation.time() >= end_time)?;
    assert!(peak_count < MESSAGE_COUNT / 2, "peak_count={peak_count}");
    simulation.cluster.start_node(NodeId(4));
    wait_for_deliveries(&mut simulation, MESSAGE_COUNT).map(drop)
}

#[test]
fn vats_with_dead_letters_stay_active_only_below_half_of_the_maximum() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(3), VAT_COUNT)?;
    simulation.run_for(MINUTE)?;
    for (page, expected_counts) in [(&vats[..3], 4..=6), (&vats[3..], 1..=MAX_ACTIVE_COUNT / 2)] {
        send_from_each(&mut simulation, page, None, Duration::ZERO, &[Step::Throw])?;
        simulation.run_for(MINUTE)?;
        let active_count = count_active_replicas(&simulation);
        assert!(expected_counts.contains(&active_count), "active_count={active_count}");
    }
    simulation.verify()
}

#[test]
fn vats_become_idle_although_their_preferred_leader_cannot_reach_a_voter() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(3), 1200)?;
    simulation.cluster.network.block_link(NODES[0], NODES[2]);
    simulation.cluster.network.block_link(NODES[2], NODES[0]);
    simulation.run_for(3 * SECOND)?;
    vats.iter().for_each(|&vat| _ = simulation.submit_call(vat, vec![append(vat, 0)]));
    simulation.run_for(SECOND)?;
    assert!(count_active_replicas(&simulation) > 1000);
    measure_peak_until(&mut simulation, MINUTE, |simulation| count_active_replicas(simulation) <= 2 * MAX_ACTIVE_COUNT)
        .map(drop)
}

#[test]
fn unused_vats_become_idle_early_shortly_before_the_memory_is_exhausted() -> TestResult {
    let mut options = ClusterOptions::new(3);
    options.settings.replication.memory = MemoryBudget::new(1 << 40, || (1 << 40) / 10 * 6);
    let (mut simulation, vats) = start_cluster_with_vats(options, VAT_COUNT)?;
    simulation.run_for(MINUTE)?;
    vats[..4].iter().for_each(|&vat| _ = simulation.submit_call(vat, vec![append(vat, 0)]));
    simulation.run_for(SECOND)?;
    assert!(count_active_replicas(&simulation) > 4);
    measure_peak_until(&mut simulation, 4 * SECOND, |simulation| count_active_replicas(simulation) <= 2).map(drop)
}

#[test]
fn vats_whose_handlers_lack_memory_become_idle() -> TestResult {
    let (options, used_bytes) = create_options_with_budget(3);
    let (mut simulation, vats) = start_cluster_with_vats(options, VAT_COUNT)?;
    vats.iter().for_each(|&vat| _ = simulation.submit_call(vat, vec![append(vat, 0)]));
    simulation.run_for(SECOND)?;
    for &vat in &vats {
        let (sender, handler) = (get_field(vat, 0).object, simulation.generator.create_program(vec![append(vat, 1)]));
        simulation.submit_call(vat, vec![Step::Send { sender, destination: vat, delay_ms: 0, handler }]);
    }
    // A message is shipped only after the commit of its call.
    let count_messages = |simulation: &Simulation| {
        sum_reports(simulation, None, |report| report.undelivered_message_count + report.messages_delivered_total)
    };
    assert!(simulation.run_until(SECOND, |simulation| count_messages(simulation) >= VAT_COUNT as u64)?);
    used_bytes.store(1 << 40, Ordering::Relaxed);
    simulation.run_for(SECOND / 2)?;
    let queued_count = sum_reports(&simulation, None, |report| report.running_transaction_count);
    assert!(queued_count as usize > 2 * MAX_ACTIVE_COUNT, "queued_count={queued_count}");
    wait_until_bounded(&mut simulation, TIMEOUT)?;
    used_bytes.store(0, Ordering::Relaxed);
    wait_for_deliveries(&mut simulation, VAT_COUNT)?;
    simulation.verify()
}

#[test]
fn timers_fire_on_time_while_many_vats_have_a_stalled_message() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(5), 3000)?;
    lose_vat(&mut simulation)?;
    for page in vats.chunks(200) {
        send_from_each(&mut simulation, page, None, Duration::ZERO, &[read(C, 1)])?;
    }
    // The vats are active at the first due time, and wait for their retry at the second.
    for (page, (delay, expected_count)) in vats.rchunks(10).zip([(SECOND, 10), (50 * SECOND, 20)]) {
        send_from_each(&mut simulation, page, None, delay, &[])?;
        simulation.run_for(delay + SECOND)?;
        assert_eq!(sum_reports(&simulation, None, |report| report.messages_delivered_total), expected_count);
    }
    Ok(())
}

#[test]
fn timers_of_other_vats_delay_no_retry_below_the_maximum() -> TestResult {
    const TIMER_COUNT: usize = 6000;
    let (mut simulation, vats) = create_vats(ClusterOptions::new(5), TIMER_COUNT)?;
    lose_vat(&mut simulation)?;
    for page in vats.chunks(200) {
        send_from_each(&mut simulation, page, None, SECOND, &[read(C, 1)])?;
    }
    simulation.run_for(3 * SECOND)?;
    simulation.cluster.start_node(NodeId(4));
    simulation.run_for(4 * SECOND)?;
    assert_eq!(sum_reports(&simulation, None, |report| report.messages_delivered_total), TIMER_COUNT as u64);
    Ok(())
}

#[test]
fn repairs_and_retries_of_all_hosts_stay_near_the_maximum_after_a_return() -> TestResult {
    const MAX_COUNT: usize = 512;
    let mut options = ClusterOptions::new(5);
    let config = &mut options.settings.replication;
    (config.min_active_replica_count, config.max_active_replica_count, config.max_campaign_count) = (2, MAX_COUNT, 64);
    let (mut simulation, vats) = create_vats(options, 3000)?;
    // A restarted node wakes the timelines that were active at its crash, which are neither repairs nor retries.
    measure_peak_until(&mut simulation, 2 * MINUTE, |simulation| count_active_replicas(simulation) <= MAX_COUNT / 8)?;
    lose_vat(&mut simulation)?;
    for page in vats.chunks(50) {
        send_from_each(&mut simulation, page, Some(C), Duration::ZERO, &[])?;
    }
    simulation.run_for(MINUTE)?;
    [4, 5].into_iter().for_each(|node| simulation.cluster.start_node(NodeId(node)));
    let peak_count = wait_for_deliveries(&mut simulation, vats.len())?;
    // Each of the 5 hosts adds two reserves of 16, and one step of 64 activations that its peers have not seen yet.
    assert!(peak_count <= MAX_COUNT + 5 * (2 * 16 + 64), "peak_count={peak_count}");
    Ok(())
}

#[test]
fn undelivered_messages_of_idle_vats_are_counted() -> TestResult {
    let (mut simulation, vats) = start_cluster_with_vats(ClusterOptions::new(5), VAT_COUNT)?;
    let count_messages =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.undelivered_message_count);
    lose_vat(&mut simulation)?;
    send_from_each(&mut simulation, &vats, Some(C), Duration::ZERO, &[])?;
    wait_until_bounded(&mut simulation, TIMEOUT)?;
    assert_eq!(count_messages(&simulation), VAT_COUNT as u64);
    simulation.cluster.start_node(NodeId(4));
    wait_for_deliveries(&mut simulation, VAT_COUNT)?;
    simulation.run_for(SECOND)?;
    assert_eq!(count_messages(&simulation), 0);
    Ok(())
}
