"""A burst of cheap calls on 1,000 vats overloads three nodes on two cores. 32 vats with 3% of their rate must keep committing.

With --control the rate does not rise.
"""
import harness
from harness import IS_CONTROL, Cluster, run_script

RATE = 8000
BURST_RATE = RATE if IS_CONTROL else 200_000


def check_product():
    harness.NODE_CORES = ",".join(harness.CORES[:2])
    with Cluster(3) as cluster:
        report = cluster.start_benchmark("calls", "--rate", RATE, "--burst-rate", BURST_RATE, "--duration", 9).wait_for_report(75)
    busy_percent, quiet_percent = (
        100 * report["commit_counts"][kind] / report["latency_ms"][kind]["count"] for kind in ("call", "quiet_timeline"))
    # Below 10%, a quiet vat would ask for more than half of an equal share during the burst.
    assert IS_CONTROL or 10 < busy_percent < 90, f"busy_percent={busy_percent:.0f} is no suitable overload"
    return quiet_percent >= 99, f"expected 99% of the quiet vats' calls to commit, got quiet_percent={quiet_percent:.0f} beside busy_percent={busy_percent:.0f}"


run_script(check_product)
