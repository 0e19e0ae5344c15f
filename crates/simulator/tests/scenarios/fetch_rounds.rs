//! The fetches and executions that calls on other nodes' objects take. These run TypeScript.

use std::time::Duration;

use vatline_bench::schedule::{ANSWER_TIMEOUT, Request, ScheduleRunner, ScheduledRequest};
use vatline_model::{ErrorCode, Token};
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions};
use vatline_value::Value;

const TRIP_TIME: Duration = Duration::from_millis(2);
const SOURCE: &str = r#"
import { Counter, Persistent, PersistentMap, create, tryCall, type Ref } from "vatline";

export class Payee extends Persistent {
  static queries = ["countLines"];
  ledger = new PersistentMap<number, number>();
  callCount = 0;
  balance = new Counter(0, { min: 0 });
  add(amount: number) { this.balance.add(amount); }
  setLine(id: number) { this.ledger.set(id, id); }
  deleteLine(id: number) { this.ledger.delete(id); }
  async failAfterLine(id: number) { this.ledger.set(id, id); await this.ledger.has(id); throw new Error("undone"); }
  countLines() { return this.ledger.getSize(); }
  takeNumber() { return ++this.callCount; }

  async setLines(payees: Ref<Payee>[], start: number, end: number) {
    for (const payee of payees) for (let id = start; id < end; id++) await payee.setLine(id);
  }
  async changeAndCount(payee: Ref<Payee>, end: number) {
    const counts = [];
    for (let id = 0; id < end; id++) {
      await payee.setLine(id);
      await tryCall(payee).failAfterLine(end + id);
      await payee.deleteLine(id + 1);
      counts.push(await payee.countLines());
    }
    return counts;
  }
  async charge(payee: Ref<Payee>) { await payee.add(-1); this.balance.add(1); }
  takeNumberFrom(payee: Ref<Payee>) { return payee.takeNumber(); }
}

export default class Root extends Persistent {
  createPayee() { return create(Payee, [], { newVat: true }); }
}
"#;

/// Returns a payee, and the payees that other nodes lead.
fn create_payees(count: u32) -> (ApplicationCluster, Token, Vec<Token>) {
    let mut runner = ApplicationCluster::new(
        1,
        ClusterOptions {
            network_latency: TRIP_TIME,
            max_sync_time: Duration::from_micros(8),
            max_loop_time: Duration::from_micros(20),
            ..ClusterOptions::new(4)
        },
    );
    let root = runner.deploy_sources(&[("main.ts", SOURCE)]).unwrap();
    let payees = runner.run_requests((0..count).map(|_| Request::call(root, "createPayee", [])).collect()).unwrap();
    let mut payees = Vec::from_iter(payees.iter().map(|payee| payee.as_token().unwrap()));
    runner.run_requests(payees.iter().map(|&payee| Request::call(payee, "takeNumber", [])).collect()).unwrap();
    let caller = payees[0];
    payees.retain(|payee| runner.get_leader(payee.reference.timeline) != runner.get_leader(caller.reference.timeline));
    (runner, caller, payees)
}

/// Returns the result, the number of trips that fit in the latency, and the inline executions.
fn measure_request(runner: &mut ApplicationCluster, request: Request) -> (Value, f64, u64) {
    let initial_count = runner.count_traffic().unwrap().execution_count;
    let scheduled = ScheduledRequest { send_time: Duration::ZERO, retry_timeout: ANSWER_TIMEOUT, request };
    let reply = runner.run_schedule(&mut [scheduled].into_iter()).unwrap().remove(0);
    let execution_count = runner.count_traffic().unwrap().execution_count - initial_count;
    (reply.result.unwrap(), reply.time.div_duration_f64(TRIP_TIME), execution_count)
}

fn count_lines(runner: &mut ApplicationCluster, payee: Token) -> u64 {
    measure_request(runner, Request::query(payee, "countLines", [])).0.as_u64().unwrap()
}

#[test]
fn one_entry_in_each_of_many_maps_takes_few_rounds() {
    let (mut runner, caller, payees) = create_payees(40);
    for (start, end) in [(0_u32, 1_u32), (0, 2)] {
        let request = Request::call(caller, "setLines", [payees.clone().into(), start.into(), end.into()]);
        let (_, trip_count, execution_count) = measure_request(&mut runner, request);
        assert!(trip_count < 40.0 && execution_count <= 4, "trip_count={trip_count} execution_count={execution_count}");
        assert!(payees.iter().all(|&payee| count_lines(&mut runner, payee) == u64::from(end)));
    }
}

#[test]
fn thousands_of_new_and_of_existing_entries_take_few_rounds() {
    let (mut runner, caller, payees) = create_payees(8);
    for (start, end) in [(0_u32, 5000_u32), (2500, 7500)] {
        let request = Request::call(caller, "setLines", [vec![payees[0]].into(), start.into(), end.into()]);
        let (_, trip_count, _) = measure_request(&mut runner, request);
        assert!(trip_count < 500.0, "trip_count={trip_count}");
        assert_eq!(count_lines(&mut runner, payees[0]), u64::from(end));
    }
}

#[test]
fn size_is_exact_between_writes_of_existing_entries() {
    let (mut runner, caller, payees) = create_payees(8);
    measure_request(&mut runner, Request::call(caller, "setLines", [vec![payees[0]].into(), 0.into(), 20.into()]));
    let (counts, ..) =
        measure_request(&mut runner, Request::call(caller, "changeAndCount", [payees[0].into(), 30.into()]));
    let counts = Vec::from_iter(counts.as_array().unwrap().iter().map(|count| count.as_u64().unwrap()));
    assert_eq!(counts, Vec::from_iter((0..30).map(|id| 19.max(id + 1))));
}

#[test]
fn method_that_needs_a_number_of_its_argument_learns_to_execute_once() {
    let (mut runner, caller, payees) = create_payees(8);
    let mut execution_counts = Vec::new();
    for expected in 2..22 {
        let request = Request::call(caller, "takeNumberFrom", [payees[0].into()]);
        let (number, _, execution_count) = measure_request(&mut runner, request);
        assert_eq!(number.as_u64(), Some(expected));
        execution_counts.push(execution_count);
        runner.run_for(Duration::from_secs(1));
    }
    assert!(execution_counts[0] == 2 && execution_counts[10..] == [1; 10], "execution_counts={execution_counts:?}");
}

#[test]
fn call_on_a_guess_that_lacks_funds_fails_one_round_trip_later_than_it_would_commit() {
    let (mut runner, caller, payees) = create_payees(8);
    runner.cluster.network.has_jitter = false;
    measure_request(&mut runner, Request::call(payees[0], "add", [100.into()]));
    // The first calls give the caller's node a row with funds to guess.
    let payers = [payees[0], payees[0], payees[0], payees[0], payees[1]];
    let mut requests = (1..).zip(payers).map(|(index, payer)| ScheduledRequest {
        send_time: Duration::from_secs(index),
        retry_timeout: ANSWER_TIMEOUT,
        request: Request::call(caller, "charge", [payer.into()]),
    });
    let replies = runner.run_schedule(&mut requests).unwrap();
    assert_eq!(replies[4].result.as_ref().unwrap_err().code, ErrorCode::CounterOutOfBounds);
    let added_trip_count = (replies[4].time - replies[3].time - Duration::from_secs(1)).div_duration_f64(TRIP_TIME);
    assert_eq!(added_trip_count.round(), 2.0, "added_trip_count={added_trip_count}");
}
