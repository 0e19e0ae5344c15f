//! The count of dead letters.

use vatline_model::admin::{
    AdminRequest,
    transaction::{DeadLetterCount, TransactionRequest},
};
use vatline_simulator::{clients::Route, workload::Step};

use crate::{streams::*, support::*};

#[test]
fn node_counts_dead_letters_only_if_a_majority_confirms_its_leadership() -> TestResult {
    let mut simulation = start_cluster()?;
    let handler = simulation.generator.create_program(vec![Step::Throw]);
    simulation.generator.throwing_handlers.push(handler.id);
    simulation
        .submit_call(A, vec![Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler }]);
    simulation.run_for(1000 * MILLISECOND)?;
    let (leader, request) =
        (simulation.find_leader(B)?, AdminRequest::Transaction(TransactionRequest::CountDeadLetters));
    assert_eq!(simulation.request_admin::<DeadLetterCount>(Route::Node(leader), &request)?.count, 1);
    simulation.cluster.isolate_node(leader);
    assert_eq!(simulation.request_admin::<DeadLetterCount>(Route::Node(leader), &request)?.count, 0);
    simulation.cluster.heal_node(leader);
    simulation.verify()
}
