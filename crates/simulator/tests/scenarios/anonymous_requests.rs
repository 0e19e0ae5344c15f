//! Requests without a valid token.

use std::time::Duration;

use vatline_model::{
    ErrorCode, NodeId, SessionId, TimelineId, Token, TransactionId,
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{Simulation, clients::Route, workload::get_target};

use crate::{idle_vats::start_idle_cluster, support::*};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn list_idle_counts(simulation: &Simulation) -> [(u64, u64); 3] {
    NODES.map(|node| {
        let report = simulation.cluster.get_report(node).unwrap().replication;
        (report.idle_replica_count, report.deactivations_total)
    })
}

#[test]
fn no_request_without_a_valid_token_activates_a_vat() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let expected = list_idle_counts(&simulation);
    for (node, timeline) in NODES.into_iter().flat_map(|node| [1, 2, 3].map(|vat| (node, TimelineId(vat)))) {
        let mut send_request = |body| {
            let time = simulation.time();
            let task = simulation.clients.submit_request(time, Route::Node(node), body);
            simulation.wait_for_task(task, TIMEOUT)
        };
        for numbers in [vec![], vec![1]] {
            let answer = send_request(RequestBody::Acknowledge { timeline, session: SessionId([9; 16]), numbers })?;
            assert_eq!(answer, ResponseBody::Done);
        }
        let target = Token { reference: get_target(timeline), mac: [0; 16] };
        let answer = send_request(RequestBody::Outcome { target, id: TransactionId::Keyed("key".into()) })?;
        assert!(matches!(answer, ResponseBody::Refused(failure) if failure.code == ErrorCode::InvalidReference));
    }
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(list_idle_counts(&simulation), expected);
    let (_, task) = submit_transfer(&mut simulation);
    expect_commit(&mut simulation, task)
}
