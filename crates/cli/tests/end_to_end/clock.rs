//! A leader whose wall clock is wrong by two days.

use std::{fs, time::SystemTime};

use serde_json::json;

use crate::{
    harness::{TestCluster, reserve_ports, wait_until},
    preload::compile_library,
};

const DAY_SECONDS: i64 = 86_400;
/// Adds the seconds in the file `clock-offset` of the working directory, which is the node's, to the wall clock.
const CLOCK_LIBRARY: &str = r#"
    #include <stdio.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        long status = syscall(SYS_clock_gettime, clock, time), offset;
        FILE *file = clock == CLOCK_REALTIME ? fopen("clock-offset", "r") : NULL;
        if (file && fscanf(file, "%ld", &offset) == 1) time->tv_sec += offset;
        if (file) fclose(file);
        return status;
    }"#;
const APPLICATION: &str = "import { Persistent, getRef, send } from 'vatline';
    export default class Root extends Persistent {
      static queries = ['listFired'];
      firedDelays: number[] = [];
      schedule(delayMs: number) { send(getRef(this), { delayMs }).fire(delayMs); return Date.now(); }
      fire(delayMs: number) { this.firedDelays.push(delayMs); }
      listFired() { return this.firedDelays; }
    }";

#[test]
fn wrong_clock_neither_fires_a_timer_nor_expires_a_result() {
    let cluster = TestCluster::new();
    let get_path = |name| cluster.temporary_directory.path().join(name);
    fs::write(get_path("app.ts"), APPLICATION).unwrap();
    let mut start = cluster.build_command(&["cluster", "start", "--base-port", &reserve_ports(6).to_string()]);
    assert!(start.env("LD_PRELOAD", compile_library(&cluster, CLOCK_LIBRARY)).output().unwrap().status.success());
    cluster.run(&["deploy", get_path("app.ts").to_str().unwrap()]);

    let mut short_timer_count = 0;
    for offset_seconds in [-2 * DAY_SECONDS, 2 * DAY_SECONDS] {
        let (leader, id) = (cluster.find_leader("root"), format!("offset{offset_seconds}"));
        let schedule_long_timer =
            || cluster.run_json(&["call", "root", "schedule", &(DAY_SECONDS * 1000).to_string(), "--id", &id]);
        let mut first_answer = None;
        for offset_seconds in [offset_seconds, 0] {
            fs::write(cluster.path.join(format!("nodes/{leader}/clock-offset")), offset_seconds.to_string()).unwrap();
            let answer = first_answer.get_or_insert_with(schedule_long_timer).clone();
            let error_ms =
                answer["result"].as_f64().unwrap() - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as f64;
            assert!(error_ms.abs() < 3_600_000.0, "Date.now() has error_ms={error_ms}");

            // A long timer that is wrongly due would fire before this one.
            cluster.run(&["call", "root", "schedule", "300"]);
            short_timer_count += 1;
            let list_fired = || cluster.run_json(&["query", "root", "listFired"])["result"].take();
            wait_until(|| list_fired().as_array().unwrap().len() >= short_timer_count);
            assert_eq!(list_fired(), json!(vec![300; short_timer_count]));
            assert_eq!(schedule_long_timer(), answer);
            wait_until(|| cluster.read_node_log(leader).contains("wall clock"));
        }
    }
}
