//! The expiry of stored results.

use std::time::Duration;

use vatline_model::{
    ENCODED_UNDEFINED, SessionId, TransactionId,
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::ClusterOptions,
    workload::{METHOD, Program, encode_payload, get_target},
};

use crate::support::*;

#[test]
fn results_expire_while_another_timeline_of_the_node_has_many_recent_ones() -> TestResult {
    let mut options = ClusterOptions::new(1);
    options.settings.transaction.result_retention = Duration::from_secs(60);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(4)?;
    let programs: Vec<_> = (0..20).map(|_| simulation.submit_call(B, vec![read(B, 0)]).0).collect();
    let count_results = |simulation: &mut Simulation| {
        let has_result = |program: &&_| {
            let task = simulation.clients.submit_repeat(simulation.time(), **program);
            let response = simulation.wait_for_task(task, Duration::from_secs(5)).unwrap();
            matches!(response, ResponseBody::Committed { result: Some(_), .. })
        };
        programs.iter().filter(has_result).count()
    };
    simulation.run_for(Duration::from_secs(50))?;
    assert!(count_results(&mut simulation) > 0);
    for _ in 0..300 {
        (0..50).for_each(|_| _ = simulation.submit_call(A, vec![read(A, 0)]));
        simulation.run_for(Duration::from_millis(20))?;
    }
    simulation.run_for(Duration::from_secs(30))?;
    assert_eq!(count_results(&mut simulation), 0);
    Ok(())
}

#[test]
fn a_repeat_gets_undefined_only_from_a_call_that_returned_it() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(3));
    simulation.deploy(4)?;
    let target = simulation.cluster.key.issue_token(get_target(A));
    let programs = [true, false, false].map(|is_result_omitted| {
        encode_payload(&Program { is_result_omitted, ..simulation.generator.create_program(vec![read(A, 0)]) })
    });
    let mut send_call = |number: u64, acknowledged: Vec<u64>| {
        let (id, arguments) =
            (TransactionId::Numbered { session: SessionId([77; 16]), number }, programs[number as usize].clone());
        let call = Call { kind: CallKind::Acknowledging, id, target, method: METHOD.into(), arguments, acknowledged };
        let task = simulation.clients.submit_request(simulation.time(), Route::Leader(A), RequestBody::Call(call));
        match simulation.wait_for_task(task, TIMEOUT).unwrap() {
            ResponseBody::Committed { result, .. } => result,
            response => panic!("number={number} got response={response:?}"),
        }
    };
    assert_eq!(send_call(0, vec![]).unwrap(), ENCODED_UNDEFINED);
    assert_ne!(send_call(1, vec![]).unwrap(), ENCODED_UNDEFINED);
    send_call(2, vec![1]);
    assert_eq!(send_call(0, vec![]).unwrap(), ENCODED_UNDEFINED, "its owner has not acknowledged it");
    assert_eq!(send_call(1, vec![]), None);
    Ok(())
}
