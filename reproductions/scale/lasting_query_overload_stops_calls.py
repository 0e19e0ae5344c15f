"""For 30 s, 6,000 queries a second read four hot objects, beside 60 calls a second that write them. 9 nodes share one core.

Callers repeat refused requests for up to 20 s. With --control there are 200 queries a second.
"""
import harness
from harness import IS_CONTROL, Cluster, run_script

MAX_COMMIT_GAP_SECONDS = 3


def check_product() -> tuple[bool, str]:
    harness.NODE_CORES = harness.CORES[0]
    shape = f"--seed 1302 --set rate=60 --set query_rate={200 if IS_CONTROL else 6000} --set retry_seconds=20"
    with Cluster(9) as cluster:
        report = cluster.start_benchmark("contention", *shape.split(), "--duration", 30, "--no-burst", "--threads", 2).wait_for_report(150)
    steady = report["steady"]
    return steady["max_commit_gap_seconds"] <= MAX_COMMIT_GAP_SECONDS and not report["violation_count"], (
        f"expected at most {MAX_COMMIT_GAP_SECONDS} s without a commit, got max_commit_gap_seconds={steady['max_commit_gap_seconds']:.3g} "
        f"p50_ms={steady['p50_ms']:.5g} p99_ms={steady['p99_ms']:.5g} violations={report['violations']}")


run_script(check_product)
