"""A loop around `includes` that takes half of the CPU limit on 0.2.0 (VATLINE_PREVIOUS_BINARY) must not exceed the limit.
--control runs it on that release again."""
import os
import time

from harness import BINARY, IS_CONTROL, Cluster, run_check

SOURCE = """import { Persistent } from "vatline";
export default class Root extends Persistent {
  countMatches(searchCount: number) {
    const ids = Array.from({ length: 20_000 }, (_, index) => index);
    let count = 0;
    for (let index = 0; index < searchCount; index++) if (ids.includes(19_999)) count++;
    return count;
  }
}"""


def measure_seconds(cluster, search_count):
    start_time = time.monotonic()
    cluster.fetch_result(cluster.root, "countMatches", search_count)
    return time.monotonic() - start_time


def check_promise():
    release = os.environ["VATLINE_PREVIOUS_BINARY"]
    with Cluster(1, binary=release, source=SOURCE) as cluster:
        search_count = int(1.5 * 2000 / min(measure_seconds(cluster, 2000) for _ in range(10)))
    with Cluster(1, binary=release if IS_CONTROL else BINARY, source=SOURCE) as cluster:
        reply = cluster.send_call(cluster.root, "countMatches", search_count, timeout_ms=60000)
        return reply.status == 200, f"expected 200 for search_count={search_count}, got {reply}"


run_check(check_promise)
