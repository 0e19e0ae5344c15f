//! A query whose keys need room beside the large commits of its node.

use std::time::Duration;

use vatline_model::{
    MemoryBudget, Token, TransactionId,
    admin::{
        AdminRequest,
        directory::{DeployReply, DirectoryRequest},
    },
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    application::{build_application, create_script_engine},
    clients::{Route, TaskId},
    cluster::ClusterOptions,
};
use vatline_value::Value;

use crate::support::*;

const SOURCE: &str = "import { Persistent, PersistentMap, create, type Ref } from 'vatline';
    export default class Store extends Persistent {
      static queries = ['countKeys'];
      entries = new PersistentMap<string, string>();
      touchCount = 0;
      createStore() { return create(Store, [], { newVat: true }); }
      touch() { this.touchCount++; }
      async writeEntries(other: Ref<Store>) {
        await other.touch();
        for (let index = 0; index < 60; index++) this.entries.set(`${index}`, 'x'.repeat(100_000));
      }
      async countKeys() {
        const keys = Array.from({ length: 100 }, (_, index) => 'k'.repeat(3000) + index);
        return (await Promise.all(keys.map((key) => this.entries.has(key)))).filter(Boolean).length;
      }
    }";

fn submit_call(
    simulation: &mut Simulation,
    kind: CallKind,
    target: Token,
    method: &str,
    arguments: &[Value],
) -> TaskId {
    let (id, arguments) =
        (TransactionId::Keyed(format!("{:?}", simulation.time())), Value::encode_array(arguments).unwrap());
    let call = Call { kind, id, target, method: method.into(), arguments, acknowledged: Vec::new() };
    simulation.clients.submit_request(
        simulation.time(),
        Route::Leader(target.reference.timeline),
        RequestBody::Call(call),
    )
}

#[test]
fn query_that_times_out_while_it_waits_for_room_ends() -> TestResult {
    let mut options = ClusterOptions::new(3);
    options.settings.transaction.memory = MemoryBudget::new(64 << 20, || 0);
    let mut simulation = Simulation::with_engine(1, options, create_script_engine);
    let application = build_application(&[("app.ts", SOURCE)]).unwrap();
    let deploy = DirectoryRequest::Deploy { id: 0, previous: None, application, options: Default::default() };
    let DeployReply { root, .. } = simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(deploy))?;
    simulation.read_placement()?;
    let task = submit_call(&mut simulation, CallKind::CreateRoot, root, "", &[]);
    expect_commit(&mut simulation, task)?;
    let (mut local_stores, mut remote_stores, leader) =
        (Vec::new(), Vec::new(), simulation.clients.placement[root.reference.timeline.0 as usize][0]);
    while local_stores.is_empty() || remote_stores.is_empty() {
        let task = submit_call(&mut simulation, CallKind::Retained, root, "createStore", &[]);
        let ResponseBody::Committed { result, .. } = simulation.wait_for_task(task, TIMEOUT)? else {
            panic!("createStore failed")
        };
        let store = Value::decode(&result.unwrap()).unwrap().as_token().unwrap();
        simulation.read_placement()?;
        let is_local = simulation.clients.placement[store.reference.timeline.0 as usize][0] == leader;
        if is_local { &mut local_stores } else { &mut remote_stores }.push(store);
    }
    simulation.run_for(Duration::from_secs(2))?;

    // The commit of 6 MB leaves no room, and cannot end while its participant is paused.
    let participant = simulation.clients.placement[remote_stores[0].reference.timeline.0 as usize][0];
    let count_attempts =
        |simulation: &Simulation| simulation.cluster.get_report(leader).unwrap().transactions.attempts_total;
    let initial_count = count_attempts(&simulation);
    submit_call(&mut simulation, CallKind::Retained, root, "writeEntries", &[remote_stores[0].into()]);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_attempts(simulation) > initial_count)?);
    simulation.cluster.set_paused(participant, true);
    let (target, arguments) = (local_stores[0], Value::encode_array(&[]).unwrap());
    let query = RequestBody::Query { target, method: "countKeys".into(), arguments, timeout_ms: 50 };
    simulation.clients.submit_request(simulation.time(), Route::Node(leader), query);
    simulation.run_for(Duration::from_millis(20))?;
    let count_running =
        |simulation: &Simulation| simulation.cluster.get_report(leader).unwrap().transactions.running_transaction_count;
    assert_eq!(count_running(&simulation), 2);
    // No repeat of the query arrives.
    simulation.cluster.get_machine(leader).is_unreachable_by_clients = true;
    simulation.run_for(Duration::from_millis(100))?;
    simulation.cluster.set_paused(participant, false);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(count_running(&simulation), 0);
    Ok(())
}
