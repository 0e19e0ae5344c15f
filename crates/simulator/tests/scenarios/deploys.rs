//! Nodes that run different deploys.

use std::time::Duration;

use vatline_model::DeployNumber;
use vatline_simulator::{clients::Route, get_deploy_request, workload::Step};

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
