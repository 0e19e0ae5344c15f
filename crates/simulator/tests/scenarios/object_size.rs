//! The size limit of an object holds on every commit path. These run TypeScript, whose engine enforces the limit.

use std::time::Duration;

use vatline_bench::schedule::{ANSWER_TIMEOUT, Request, ScheduleRunner, ScheduledRequest};
use vatline_model::ErrorCode;
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions};

const MAX_OBJECT_BYTES: u32 = 8 << 20;
const SOURCE: &str = r#"
import { Persistent, create, type Ref } from "vatline";

export class Notes extends Persistent {
  [name: `note${number}`]: string;
  count = 0;
  setNote(index: number, length: number) { this[`note${index}`] = "x".repeat(length); }
  increment() { this.count += 1; }
  async addNote(notes: Ref<Notes>, index: number, length: number, counters: Ref<Notes>[]) {
    await notes.setNote(index, length);
    for (const counter of counters) await counter.increment();
  }
}

export default class Root extends Persistent {
  createNotes() { return create(Notes, [], { newVat: true }); }
}
"#;

/// Adds notes of `length` from object 0 to object 1, and increments the objects at `counter_indexes`. Each has its own leader.
fn check_limit(length: u32, interval: Duration, counter_indexes: &[usize]) {
    let mut runner = ApplicationCluster::new(1, ClusterOptions::new(6));
    let root = runner.deploy_sources(&[("main.ts", SOURCE)]).unwrap();
    let objects = runner.run_requests((0..12).map(|_| Request::call(root, "createNotes", [])).collect()).unwrap();
    let mut objects: Vec<_> = objects.iter().map(|object| object.as_token().unwrap()).collect();
    runner.run_requests(objects.iter().map(|&object| Request::call(object, "increment", [])).collect()).unwrap();
    objects.sort_by_key(|object| runner.get_leader(object.reference.timeline));
    objects.dedup_by_key(|object| runner.get_leader(object.reference.timeline));
    let add_note = |index: u32, length: u32| {
        let counters: Vec<_> = counter_indexes.iter().map(|&index| objects[index]).collect();
        Request::call(objects[0], "addNote", [objects[1].into(), index.into(), length.into(), counters.into()])
    };
    // These give the caller's node a small row to guess.
    runner.run_requests((0..3).map(|_| add_note(0, 0)).collect()).unwrap();

    let max_count = MAX_OBJECT_BYTES / length;
    let mut requests = (1..=max_count + 3).map(|index| ScheduledRequest {
        send_time: interval * index,
        retry_timeout: ANSWER_TIMEOUT,
        request: add_note(index, length),
    });
    let replies = runner.run_schedule(&mut requests).unwrap();
    let errors: Vec<_> = replies.iter().filter_map(|reply| Some(reply.result.as_ref().err()?.code)).collect();
    assert_eq!(errors, [ErrorCode::LimitExceeded; 3]);
}

#[test]
fn calls_on_guessed_rows_stop_at_the_limit() {
    check_limit(15_950, Duration::from_millis(30), &[]);
}

#[test]
fn concurrent_calls_that_write_different_fields_stop_at_the_limit() {
    check_limit(3_000_000, Duration::ZERO, &[]);
}

#[test]
fn streamed_calls_stop_at_the_limit_in_the_sequencer_and_in_a_branch() {
    for counter_index in [1, 2] {
        check_limit(15_950, Duration::from_millis(2), &[counter_index]);
    }
}
