//! Nodes that run different deploys, and the upgrades that follow a deploy.

use std::time::Duration;

use vatline_model::{
    DeployNumber, ErrorCode,
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    clients::Route,
    get_deploy_request,
    workload::{METHOD, Program, Step, decode_failure, encode_payload, get_target},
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
