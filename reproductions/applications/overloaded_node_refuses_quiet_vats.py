"""A vat below its share of a node is not refused because of others (docs/overload.md).

1,000 vats overload three nodes on one core for 3 s. 32 others each get 3% of the rate of one of those. With --control there is no burst.
"""
import os

from harness import IS_CONTROL, Cluster, run_script


def check_promise():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])
    with Cluster(3) as cluster:
        os.sched_setaffinity(0, cores)
        report = cluster.require_command("bench", "calls", "--rate", 1000, "--burst-rate", 1000 if IS_CONTROL else 120_000, "--duration", 9, "--threads", 3)
        call_count, commit_count = report["latency_ms"]["quiet_timeline"]["count"], report["commit_counts"]["quiet_timeline"]
        return commit_count >= 0.95 * call_count, f"expected 95% of call_count={call_count} of quiet vats to commit, got commit_count={commit_count}"


run_script(check_promise)
