//! The limits of a scan count only the entries that it returns.

use std::time::Duration;

use vatline_bench::schedule::{ANSWER_TIMEOUT, Request, ScheduleRunner, ScheduledRequest};
use vatline_model::Token;
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions};
use vatline_value::Value;

const SOURCE: &str = r#"
import { Persistent, PersistentMap } from "vatline";

export default class Store extends Persistent {
  static queries = ["countEntries"];
  entries = new PersistentMap<number, string>();
  setEntries(start: number, count: number, length: number) {
    for (let key = start; key < start + count; key++) this.entries.set(key, "x".repeat(length));
  }
  async takeEntries(count: number, reverse: boolean) {
    const keys = [];
    while (keys.length < count) {
      const [[key]] = await this.entries.scan({ limit: 1, reverse });
      this.entries.delete(key);
      keys.push(key);
    }
    return keys;
  }
  async scanConcurrently(count: number) {
    const scanAll = (length: number) => Array.from({ length }, (_, index) => this.entries.scan({ start: index % 2, limit: 1 }));
    await Promise.all(scanAll(2));
    return (await Promise.all([this.entries.has(-1), ...scanAll(count)])).length - 1;
  }
  async countEntries() {
    let count = 0;
    for (let page; (page = await this.entries.scan({ start: count, limit: 2 })).length > 0; ) count += page.length;
    return count;
  }
}
"#;

fn set_entries(store: Token, start: u32, count: u32, length: u32) -> Request {
    Request::call(store, "setEntries", [start.into(), count.into(), length.into()])
}

fn create_store(entry_count: u32, length: u32) -> (ApplicationCluster, Token) {
    let mut runner = ApplicationCluster::new(1, ClusterOptions::new(3));
    let store = runner.deploy_sources(&[("main.ts", SOURCE)]).unwrap();
    runner.run_requests((0..entry_count).map(|key| set_entries(store, key, 1, length)).collect()).unwrap();
    (runner, store)
}

fn check_taken_keys(entry_count: u32, length: u32, taken_count: u32, is_reverse: bool) {
    let (mut runner, store) = create_store(entry_count, length);
    let request = Request::call(store, "takeEntries", [taken_count.into(), is_reverse.into()]);
    let expected: Vec<_> =
        (0..taken_count).map(|index| if is_reverse { entry_count - 1 - index } else { index }).collect();
    assert_eq!(runner.run_requests(vec![request]).unwrap(), [Value::from(expected)]);
}

#[test]
fn call_takes_more_than_a_page_of_large_entries_one_at_a_time() {
    for is_reverse in [false, true] {
        check_taken_keys(18, 1_500_000, 16, is_reverse);
    }
}

#[test]
fn repeated_scans_are_not_charged_again_for_the_entries_that_their_call_has_deleted() {
    check_taken_keys(1200, 1, 1100, false);
}

#[test]
fn query_pages_through_large_entries_while_others_change() {
    let (mut runner, store) = create_store(40, 1_000_000);
    runner.run_requests(vec![set_entries(store, 40, 30, 0)]).unwrap();
    runner.run_for(Duration::from_secs(10));
    let writes = (1..100).map(|length| set_entries(store, 40, 30, length));
    let requests = [Request::query(store, "countEntries", [])].into_iter().chain(writes);
    let mut schedule = (0..).zip(requests).map(|(index, request)| ScheduledRequest {
        send_time: Duration::from_micros(100) * index,
        retry_timeout: ANSWER_TIMEOUT,
        request,
    });
    assert_eq!(runner.run_schedule(&mut schedule).unwrap()[0].result, Ok(70.into()));
}

#[test]
fn scans_that_are_queued_behind_a_fetch_are_charged_once() {
    let (mut runner, store) = create_store(2, 1);
    let request = Request::call(store, "scanConcurrently", [10_000.into()]);
    assert_eq!(runner.run_requests(vec![request]).unwrap(), [Value::from(10_000)]);
}
