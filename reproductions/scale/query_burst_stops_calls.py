"""For 3 s, 6,000 queries a second read four hot objects, beside 60 calls a second that write them. 9 nodes share one core.

Callers repeat refused requests for up to 60 s. With --control there are 200 queries a second.
"""
import harness
from harness import IS_CONTROL, Cluster, run_script

# The burst, and the 2 s in which its backlog must end.
MAX_P50_MS = 5000


def check_product() -> tuple[bool, str]:
    harness.NODE_CORES = harness.CORES[0]
    shape = f"--seed 1302 --set rate=60 --set query_rate={200 if IS_CONTROL else 6000} --set retry_seconds=60"
    with Cluster(9) as cluster:
        report = cluster.start_benchmark("contention", *shape.split(), "--duration", 3, "--no-burst", "--threads", 2).wait_for_report(150)
    steady = report["steady"]
    return steady["p50_ms"] <= MAX_P50_MS and not report["violation_count"], (
        f"expected a median of at most {MAX_P50_MS} ms for the calls, got p50_ms={steady['p50_ms']:.5g} "
        f"query_p99_ms={steady['query_p99_ms']:.5g} violations={report['violations']}")


run_script(check_product)
