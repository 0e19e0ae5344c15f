//! Nodes that run different deploys, and the upgrades that follow a deploy.

use std::time::Duration;

use vatline_model::{
    DeployNumber, ErrorCode,
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    cluster::{Processor, ProcessorCosts},
    get_deploy_request,
    workload::{Field, METHOD, Program, Step, decode_failure, encode_payload, get_target},
};

use crate::support::*;

/// As soon as one node has the new code, a client can call its methods on any other, and so can a message.
#[test]
fn new_method_works_on_a_node_that_the_deploy_has_not_reached() -> TestResult {
    let mut simulation = start_cluster()?;
    let new_method = Step::CallMethodOf(DeployNumber(2));
    let directory = simulation.clients.placement[0].clone();
    let leaders = [A, B, C].map(|timeline| (timeline, simulation.clients.get_leader_hint(timeline).unwrap()));
    let (stale_timeline, stale_node) = leaders.into_iter().min_by_key(|(_, node)| directory.contains(node)).unwrap();
    let (other_timeline, other_node) = leaders.into_iter().find(|(_, node)| *node != stale_node).unwrap();

    // The partition is too short for an election.
    simulation.cluster.isolate_node(stale_node);
    simulation.submit_admin(Route::Node(other_node), &get_deploy_request(1));
    simulation.run_for(Duration::from_millis(100))?;
    let get_deploy = |node| simulation.cluster.get_report(node).unwrap().directory.deploy;
    assert_eq!([get_deploy(other_node), get_deploy(stale_node)], [2, 1]);
    simulation.cluster.network.heal();

    let handler = simulation.generator.create_program(vec![append(stale_timeline, 1), new_method.clone()]);
    let send =
        Step::Send { sender: get_field(other_timeline, 0).object, destination: stale_timeline, delay_ms: 0, handler };
    let tasks = [
        simulation.submit_call(other_timeline, vec![send]).1,
        simulation.submit_call(stale_timeline, vec![new_method]).1,
    ];
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 2]);
    simulation.verify()
}

/// The query validates its reads before it reports the first failure, and the other upgrades end meanwhile.
#[test]
fn query_reports_a_failed_upgrade_while_its_other_upgrades_end() -> TestResult {
    let mut simulation = start_cluster()?;
    for _ in 0..50 {
        let upgrades = [
            vec![Step::Throw],
            vec![Step::ExceedBudget, Step::Throw],
            vec![read(B, 0), Step::Throw],
            vec![read(C, 0), Step::Throw],
        ];
        let upgrades = upgrades.map(|steps| simulation.generator.create_program(steps));
        let steps = vec![read(A, 0), read(B, 0), read(C, 0), Step::RequireUpgrades(upgrades.into())];
        let Simulation { generator, clients, cluster, .. } = &mut simulation;
        // Only a query that overlaps with writes needs a validation.
        for (index, timeline) in (0..30).zip([A, B, C].into_iter().cycle()) {
            let program = generator.create_program(vec![append(timeline, 0)]);
            clients.submit_call(cluster, cluster.time() + Duration::from_micros(100 * index), timeline, &program);
        }
        let (target, arguments) =
            (cluster.key.issue_token(get_target(A)), encode_payload(&generator.create_program(steps)));
        let body = RequestBody::Query { target, method: METHOD.into(), arguments, timeout_ms: 5000 };
        let query = clients.submit_request(cluster.time() + Duration::from_millis(1), Route::Leader(A), body);
        assert_eq!(wait_for_errors(&mut simulation, &[query])?, [Some(ErrorCode::ApplicationError)]);
    }
    // The client repeats a query without an answer, so only this count shows every one that hangs.
    simulation.run_for(TIMEOUT)?;
    assert_eq!(sum_reports(&simulation, None, |report| report.running_transaction_count), 0);
    simulation.verify()
}

/// The first round of upgrades fails, a write then makes it unnecessary, and the query starts another round.
#[test]
fn late_upgrade_of_a_failed_round_does_not_end_the_next_round() -> TestResult {
    let (mut simulation, mut result_count) = (start_cluster()?, 0);
    for index in 0..40 {
        // Each scan takes a round trip.
        let scan =
            |start| Step::Scan { timeline: C, start, end: start + 1, limit: 1, is_reverse: false, is_removing: false };
        let if_unequal = |timeline, steps| Step::IfUnequal {
            fields: [get_field(timeline, index), get_field(timeline, 100 + index)],
            steps,
        };
        let task = simulation.submit_call(A, vec![append(A, index), append(B, index)]).1;
        expect_commit(&mut simulation, task)?;
        let Simulation { generator, clients, cluster, .. } = &mut simulation;
        let [early_failure, late_failure, valid_upgrade, write] = [
            vec![Step::Throw],
            (0..12).map(scan).chain([Step::Throw]).collect(),
            (0..24).map(scan).chain([if_unequal(A, vec![append(A, 100 + index)])]).collect(),
            vec![append(B, 100 + index)],
        ]
        .map(|steps| Program { is_prefetching: false, ..generator.create_program(steps) });
        let query = generator.create_program(vec![
            read(A, 199),
            read(C, 199),
            if_unequal(B, vec![Step::RequireUpgrades(vec![early_failure, late_failure])]),
            if_unequal(A, vec![Step::RequireUpgrades(vec![valid_upgrade])]),
        ]);
        // Only a query that overlaps with writes needs a validation.
        for (write_index, timeline) in (0..60).zip([A, C].into_iter().cycle()) {
            let program = generator.create_program(vec![append(timeline, 199)]);
            clients.submit_call(cluster, cluster.time() + Duration::from_micros(100 * write_index), timeline, &program);
        }
        clients.submit_call(cluster, cluster.time() + Duration::from_micros(300) * index.into(), B, &write);
        let (target, arguments) = (cluster.key.issue_token(get_target(A)), encode_payload(&query));
        let body = RequestBody::Query { target, method: METHOD.into(), arguments, timeout_ms: 5000 };
        let task = clients.submit_request(cluster.time() + Duration::from_millis(1), Route::Leader(A), body);
        match simulation.wait_for_task(task, TIMEOUT)? {
            ResponseBody::QueryResult(_) => result_count += 1,
            ResponseBody::Aborted { failure, .. } => {
                assert_eq!(decode_failure(&failure).map(|reads| reads.len()), Some(0), "index={index}")
            }
            body => panic!("index={index}, body={body:?}"),
        }
        simulation.run_for(Duration::from_millis(200))?;
    }
    assert!(result_count > 0);
    assert_eq!(sum_reports(&simulation, None, |report| report.running_transaction_count), 0);
    Ok(())
}

/// Makes `object` outdated. Returns the step that requires its upgrade, which ends with `last_steps`.
fn create_outdated_object(
    simulation: &mut Simulation,
    object: Field,
    last_steps: Vec<Step>,
) -> Result<Step, Violation> {
    let fields = [1, 2].map(|index| Field { index, ..object });
    let task = simulation.submit_call(object.object.timeline, vec![Step::Append(fields[0])]).1;
    expect_commit(simulation, task)?;
    let steps = [vec![Step::Append(fields[1])], last_steps].concat();
    let upgrade = simulation.generator.create_program(vec![Step::IfUnequal { fields, steps }]);
    Ok(Step::IfUnequal { fields, steps: vec![Step::RequireUpgrades(vec![upgrade])] })
}

fn send_to_self(simulation: &mut Simulation, steps: Vec<Step>) -> Step {
    let handler = simulation.generator.create_program(steps);
    Step::Send { sender: get_field(A, 0).object, destination: A, delay_ms: 0, handler }
}

#[test]
fn call_runs_after_its_upgrade_and_gets_its_failure_in_each_lane() -> TestResult {
    let mut simulation = start_cluster()?;
    for (index, first_step) in [(1, read(C, 0)), (2, Step::ExceedBudget)] {
        let access = create_outdated_object(&mut simulation, get_field(B, index), vec![append(C, index)])?;
        let broken_access = create_outdated_object(&mut simulation, get_field(B, 10 + index), vec![Step::Throw])?;
        let tasks = [access, broken_access]
            .map(|access| simulation.submit_call(A, vec![first_step.clone(), append(A, index), access]).1);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None, Some(ErrorCode::ApplicationError)]);
        assert_eq!([get_length(&mut simulation, A, index)?, get_length(&mut simulation, C, index)?], [1, 1]);
    }
    Ok(())
}

#[test]
fn upgrade_of_a_handler_can_send_to_the_full_channel_of_that_handler() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_outbox_messages = 2)?;
    let send = send_to_self(&mut simulation, vec![append(A, 3)]);
    let access = create_outdated_object(&mut simulation, get_field(A, 1), vec![send])?;
    let sends = (0..3).map(|_| send_to_self(&mut simulation, vec![access.clone(), append(A, 2)])).collect();
    let task = simulation.submit_call(A, sends).1;
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!([get_length(&mut simulation, A, 2)?, get_length(&mut simulation, A, 3)?], [3, 1]);
    Ok(())
}

#[test]
fn handler_waits_while_its_upgrade_needs_a_lost_timeline() -> TestResult {
    let mut simulation = start_cluster()?;
    let placement = simulation.clients.placement.clone();
    let [own_hosts, lost_hosts] = [A, C].map(|timeline| &placement[timeline.0 as usize]);
    assert!(own_hosts.iter().filter(|node| lost_hosts.contains(node)).count() < 2, "placement={placement:?}");
    let access = create_outdated_object(&mut simulation, get_field(A, 1), vec![append(C, 1)])?;
    lost_hosts.iter().filter(|node| !own_hosts.contains(node)).for_each(|&node| simulation.cluster.isolate_node(node));
    let send = send_to_self(&mut simulation, vec![access, append(A, 2)]);
    let task = simulation.submit_call(A, vec![send]).1;
    expect_commit(&mut simulation, task)?;
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!(get_length(&mut simulation, A, 2)?, 0);
    simulation.cluster.network.heal();
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!([get_length(&mut simulation, A, 2)?, get_length(&mut simulation, C, 1)?], [1, 1]);
    Ok(())
}

/// The roots have copies of the hot row, in which it is outdated. The upgrade is streamed too, so it refreshes no copy.
#[test]
fn streamed_calls_continue_after_the_upgrade_of_their_hot_object() -> TestResult {
    let mut simulation = start_cluster()?;
    let access = create_outdated_object(&mut simulation, get_field(A, 0), vec![append(A, 0), append(A, 1)])?;
    let mut execution_counts = Vec::new();
    for first_step in [read(A, 0), access] {
        let mut tasks = Vec::new();
        for (index, root) in (0..40).zip([B, C].into_iter().cycle()) {
            tasks.push(simulation.submit_call(root, vec![first_step.clone(), append(A, 0), append(root, index)]).1);
            simulation.run_for(Duration::from_micros(200))?;
        }
        tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
        execution_counts.push(sum_reports(&simulation, None, |report| report.executions_total));
    }
    assert_eq!([get_length(&mut simulation, A, 0)?, get_length(&mut simulation, A, 1)?], [81, 1]);
    assert!(execution_counts[1] < 10 * execution_counts[0], "execution_counts={execution_counts:?}");
    Ok(())
}

#[test]
fn call_and_handler_commit_if_only_their_discarded_execution_needs_a_lost_timeline() -> TestResult {
    let mut simulation = start_cluster()?;
    let placement = simulation.clients.placement.clone();
    let [own_hosts, lost_hosts] = [A, C].map(|timeline| &placement[timeline.0 as usize]);
    assert!(own_hosts.iter().filter(|node| lost_hosts.contains(node)).count() < 2, "placement={placement:?}");
    lost_hosts.iter().filter(|node| !own_hosts.contains(node)).for_each(|&node| simulation.cluster.isolate_node(node));
    simulation.run_for(TIMEOUT)?;
    for index in 1..=4 {
        let mut access = create_outdated_object(&mut simulation, get_field(A, index), Vec::new())?;
        let Step::IfUnequal { steps, .. } = &mut access else { unreachable!() };
        let Step::RequireUpgrades(upgrades) = steps[0].clone() else { unreachable!() };
        steps.splice(..0, [Step::ListUpgrade(upgrades[0].clone()), read(C, 0)]);
        let first_step = if index % 2 == 0 { Step::ExceedBudget } else { read(A, 0) };
        let mut steps = vec![first_step, access, append(A, 10 + index)];
        if index > 2 {
            steps = vec![send_to_self(&mut simulation, steps)];
        }
        let task = simulation.submit_call(A, steps).1;
        expect_commit(&mut simulation, task)?;
        simulation.run_for(TIMEOUT)?;
        assert_eq!(get_length(&mut simulation, A, 10 + index)?, 1, "index={index}");
    }
    Ok(())
}

#[test]
fn upgrade_that_needs_a_lost_timeline_aborts_only_a_call_that_still_requires_it() -> TestResult {
    let mut simulation = start_cluster()?;
    let placement = simulation.clients.placement.clone();
    let [own_hosts, lost_hosts] = [A, C].map(|timeline| &placement[timeline.0 as usize]);
    lost_hosts.iter().filter(|node| !own_hosts.contains(node)).for_each(|&node| simulation.cluster.isolate_node(node));
    simulation.run_for(TIMEOUT)?;
    let fallback_access = create_outdated_object(&mut simulation, get_field(A, 1), vec![read(C, 0)])?;
    let Step::IfUnequal { steps: fallback_steps, .. } = &fallback_access else { unreachable!() };
    let Step::RequireUpgrades(fallback_upgrades) = &fallback_steps[0] else { unreachable!() };
    for index in 2..=4 {
        // Only an execution that finds this object outdated reaches the fallback.
        let mut access = create_outdated_object(&mut simulation, get_field(A, index), vec![read(B, 0)])?;
        let Step::IfUnequal { steps, .. } = &mut access else { unreachable!() };
        let Step::RequireUpgrades(upgrades) = &mut steps[0] else { unreachable!() };
        upgrades.extend(fallback_upgrades.clone());
        // The need for the lost timeline makes the call continue on a snapshot, where a failure is final.
        let listings = Vec::from_iter(upgrades.iter().cloned().map(Step::ListUpgrade));
        steps.splice(..0, listings.into_iter().chain([read(C, 0)]));
        let task = simulation.submit_call(A, vec![access, append(A, 10)]).1;
        expect_commit(&mut simulation, task)?;
    }
    let task = simulation.submit_call(A, vec![fallback_access, append(A, 10)]).1;
    assert_eq!(wait_for_errors(&mut simulation, &[task])?, [Some(ErrorCode::TimelineUnavailable)]);
    Ok(())
}

/// Submits `steps` from alternating roots, 200 microseconds apart. Returns the executions that their commits have taken.
fn count_executions(simulation: &mut Simulation, steps: &[Step], call_count: u8) -> Result<u64, Violation> {
    let previous_count = sum_reports(simulation, None, |report| report.executions_total);
    let mut tasks = Vec::new();
    for (index, root) in (0..call_count).zip([B, C].into_iter().cycle()) {
        tasks.push(simulation.submit_call(root, [&[append(root, index)], steps].concat()).1);
        simulation.run_for(Duration::from_micros(200))?;
    }
    tasks.into_iter().try_for_each(|task| expect_commit(simulation, task))?;
    Ok(sum_reports(simulation, None, |report| report.executions_total) - previous_count)
}

#[test]
fn hot_row_that_selects_another_outdated_object_for_each_call_keeps_its_stream() -> TestResult {
    const CALL_COUNT: u8 = 60;
    let mut simulation = start_cluster()?;
    let select = |alternatives| [Step::Select { source: get_field(A, 0), alternatives }];
    let current_count = count_executions(&mut simulation, &select(vec![read(A, 1)]), CALL_COUNT)?;
    let accesses = (1..=CALL_COUNT)
        .map(|index| create_outdated_object(&mut simulation, get_field(A, index), vec![append(A, 100 + index)]));
    let steps = select(accesses.collect::<Result<_, _>>()?);
    let outdated_count = count_executions(&mut simulation, &steps, CALL_COUNT)?;
    for index in 1..=CALL_COUNT {
        assert_eq!(get_length(&mut simulation, A, 100 + index)?, 1, "index={index}");
    }
    assert!(outdated_count < 4 * current_count, "outdated_count={outdated_count}, current_count={current_count}");
    Ok(())
}

/// Only the sequencer's execution finds the object outdated, as it does for the calls that are on their way at a deploy.
#[test]
fn call_joins_its_stream_again_after_the_upgrade_of_an_object_in_its_root() -> TestResult {
    const CALL_COUNT: u8 = 20;
    let mut simulation = start_cluster()?;
    let mut calls = Vec::new();
    for index in 100..100 + CALL_COUNT {
        let access = create_outdated_object(&mut simulation, get_field(B, index), Vec::new())?;
        let Step::IfUnequal { fields, .. } = access else { unreachable!() };
        let mut alternatives = vec![read(A, 1); 100];
        alternatives[62..].fill(access);
        let select = Step::Select { source: get_field(A, 0), alternatives };
        calls.push(vec![Step::Read(fields[0]), Step::Read(fields[1]), select]);
    }
    count_executions(&mut simulation, &[append(A, 0)], 60)?;
    let count_members = |simulation: &Simulation| sum_reports(simulation, None, |report| report.linked_members_total);
    let previous_count = count_members(&simulation);
    let tasks = Vec::from_iter(calls.into_iter().map(|steps| simulation.submit_call(B, steps).1));
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    assert_eq!(count_members(&simulation) - previous_count, u64::from(CALL_COUNT));
    Ok(())
}

#[test]
fn started_calls_are_not_refused_for_the_queue_of_their_slow_upgrades() -> TestResult {
    let mut simulation = start_cluster()?;
    let mut access = create_outdated_object(&mut simulation, get_field(A, 1), Vec::new())?;
    let Step::IfUnequal { steps, .. } = &mut access else { unreachable!() };
    let Step::RequireUpgrades(upgrades) = &mut steps[0] else { unreachable!() };
    // Each scan takes a round trip.
    let scan =
        |start| Step::Scan { timeline: C, start, end: start + 1, limit: 1, is_reverse: false, is_removing: false };
    let slow_steps = Vec::from_iter([Step::ExceedBudget].into_iter().chain((0..100).map(scan)));
    let create_upgrade =
        |_| Program { is_prefetching: false, ..simulation.generator.create_program(slow_steps.clone()) };
    upgrades.splice(..0, (0..63).map(create_upgrade));
    let tasks = [(); 4].map(|()| simulation.submit_call(A, vec![access.clone()]).1);
    tasks.into_iter().try_for_each(|task| expect_commit_within(&mut simulation, task, 6 * TIMEOUT))?;
    assert_eq!(sum_reports(&simulation, None, |report| report.overloaded_total), 0);
    Ok(())
}

/// Commits a streamed call that requires 100 upgrades in the vat of its sequencer, whose batches may have `max_member_count` each.
fn verify_batches_of_upgrades(
    mut simulation: Simulation,
    execution_time: Duration,
    max_member_count: u64,
) -> TestResult {
    const OBJECT_COUNT: u8 = 100;
    let mut upgrades = Vec::new();
    for index in 1..=OBJECT_COUNT {
        let access = create_outdated_object(&mut simulation, get_field(A, index), vec![append(A, 100 + index)])?;
        let Step::IfUnequal { steps, .. } = access else { unreachable!() };
        let Step::RequireUpgrades(programs) = &steps[0] else { unreachable!() };
        upgrades.extend(programs.clone());
    }
    let fields = [1, 2].map(|index| Field { index, ..get_field(A, OBJECT_COUNT) });
    let access = Step::IfUnequal { fields, steps: vec![Step::RequireUpgrades(upgrades)] };
    count_executions(&mut simulation, &[append(A, 0)], 60)?;
    let mut processor = Processor::new(1, simulation.time());
    processor.costs = ProcessorCosts { execution_time, ..ProcessorCosts::for_large_machine(1) };
    let sequencer = simulation.clients.get_leader_hint(A).unwrap();
    simulation.cluster.get_machine(sequencer).processor = Some(processor);

    let count_members = |simulation: &Simulation| sum_reports(simulation, None, |report| report.batch_members_total);
    let count_batches = |simulation: &Simulation| sum_reports(simulation, None, |report| report.batches_total);
    let (previous_member_count, previous_batch_count) = (count_members(&simulation), count_batches(&simulation));
    // The branches of the first call keep its batch pending, and only pending batches are counted.
    let tasks = [append(B, 0), access].map(|step| simulation.submit_call(B, vec![append(A, 0), step]).1);
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    let member_count = count_members(&simulation) - previous_member_count;
    let batch_count = count_batches(&simulation) - previous_batch_count;
    assert!(
        (3..=batch_count * max_member_count).contains(&member_count),
        "member_count={member_count}, batch_count={batch_count}"
    );
    for index in 1..=OBJECT_COUNT {
        assert_eq!(get_length(&mut simulation, A, 100 + index)?, 1, "index={index}");
    }
    Ok(())
}

#[test]
fn upgrades_of_a_streamed_call_stay_within_the_length_of_a_batch() -> TestResult {
    let simulation = start_cluster_with(|settings| settings.transaction.max_batch_length = 8)?;
    verify_batches_of_upgrades(simulation, Duration::ZERO, 8)
}

#[test]
fn upgrades_of_a_streamed_call_stay_within_the_time_of_a_batch() -> TestResult {
    verify_batches_of_upgrades(start_cluster()?, Duration::from_millis(1), 6)
}

/// The sequencer reaches the object, whose upgrade throws, for every second call.
#[test]
fn calls_whose_upgrade_fails_abort_within_their_stream() -> TestResult {
    const CALL_COUNT: u8 = 40;
    let mut simulation = start_cluster()?;
    let access = create_outdated_object(&mut simulation, get_field(A, 1), vec![Step::Throw])?;
    count_executions(&mut simulation, &[append(A, 0)], 60)?;
    let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
    let previous_count = count_attempts(&simulation);
    let mut tasks = Vec::new();
    for (index, step) in (0..CALL_COUNT).zip([access, read(A, 2)].into_iter().cycle()) {
        tasks.push(simulation.submit_call(B, vec![append(B, index), append(A, 0), step]).1);
        simulation.run_for(Duration::from_micros(200))?;
    }
    let expected_errors = [Some(ErrorCode::ApplicationError), None].repeat(usize::from(CALL_COUNT / 2));
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, expected_errors);
    assert_eq!(count_attempts(&simulation) - previous_count, u64::from(CALL_COUNT));
    assert_eq!(get_length(&mut simulation, A, 0)?, u32::from(60 + CALL_COUNT / 2));
    Ok(())
}

/// A prediction makes such a search if its copy of the hot row is stale, as after a deploy, and points to items that are taken.
#[test]
fn call_whose_prediction_searches_the_vat_of_its_sequencer_stays_in_its_stream() {
    let mut simulation = start_cluster().unwrap();
    count_executions(&mut simulation, &[append(A, 0)], 60).unwrap();
    // Without prefetches, each read takes a round trip.
    let reads = (1..30).map(|index| read(A, index));
    let steps = Vec::from_iter([append(A, 0)].into_iter().chain(reads).chain([append(B, 100)]));
    let Simulation { generator, clients, cluster, .. } = &mut simulation;
    let program = Program { is_prefetching: false, ..generator.create_program(steps) };
    let task = clients.submit_call(cluster, cluster.time(), B, &program);
    expect_commit(&mut simulation, task).unwrap();
    assert_eq!([get_length(&mut simulation, A, 0).unwrap(), get_length(&mut simulation, B, 100).unwrap()], [61, 1]);
    let background_count = sum_reports(&simulation, None, |report| report.background_executions_total);
    assert_eq!(background_count, 0, "the call has left its stream");
}

/// The calls arrive within 12 ms. An upgrade within the hot object's vat runs in the stream.
#[test]
fn known_issue_hot_row_is_slow_if_the_upgrade_of_each_selected_object_uses_another_vat() -> TestResult {
    const CALL_COUNT: u8 = 60;
    let measure_duration = |upgrade_vat| -> Result<Duration, Violation> {
        let mut simulation = start_cluster()?;
        let select = |alternatives| [Step::Select { source: get_field(A, 0), alternatives }];
        count_executions(&mut simulation, &select(vec![read(A, 1)]), CALL_COUNT)?;
        let accesses = (1..=CALL_COUNT).map(|index| {
            create_outdated_object(&mut simulation, get_field(A, index), vec![append(upgrade_vat, 100 + index)])
        });
        let steps = select(accesses.collect::<Result<_, _>>()?);
        let start = simulation.time();
        count_executions(&mut simulation, &steps, CALL_COUNT)?;
        Ok(simulation.time() - start)
    };
    let durations = [measure_duration(A)?, measure_duration(C)?];
    assert!(durations[1] > 5 * durations[0], "durations={durations:?} are close, so this is no known issue");
    Ok(())
}
