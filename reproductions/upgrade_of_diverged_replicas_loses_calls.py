"""An `accept-rollback` of release 0.4.0 leaves node 4 with other histories than nodes 1 and 2. The upgrade then loses calls
that 0.4.0 has acknowledged after the rollback.

Node 4 stops after the command, so 0.4.0 overwrites none of those calls. --control leaves it stopped after the upgrade.
--no-upgrade starts all nodes with 0.4.0 again, which shows that release's own loss.
"""
import argparse
import asyncio
import collections
import signal

from diverged_cluster import COPIED_IDS, fork_histories, send_to_all
from harness import BINARY, IS_CONTROL, run_script

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--no-upgrade", action="store_true")
parser.add_argument("--signal", choices=["SIGKILL", "SIGTERM"], default="SIGTERM", help="stops the nodes of 0.4.0")
parser.add_argument("--vats", type=int, default=700)
options = parser.parse_args()


async def check_product():
    cluster, boxes = await fork_histories(options.vats)
    acknowledged_totals = await send_to_all(cluster, boxes, "addAmount", 100, total_timeout=5, timeout=5)
    cluster.stop_nodes(signal_number=signal.Signals[options.signal])
    print("acknowledged totals:", collections.Counter(acknowledged_totals))
    assert 101 in acknowledged_totals, "no vat has continued from the copies"

    cluster.binary = cluster.binary if options.no_upgrade else BINARY
    for node_id in COPIED_IDS if IS_CONTROL else cluster.node_ids:
        cluster.start_node(node_id)
    lost_counts, failed_counts = [], []
    for is_finalized in [False] if IS_CONTROL or options.no_upgrade else [False, True]:
        if is_finalized:
            await cluster.run_command("upgrade", "finalize")
        await asyncio.sleep(5)
        totals = await send_to_all(cluster, boxes, "getTotal", endpoint="query", total_timeout=10, timeout=10)
        pairs = collections.Counter(pair for pair in zip(acknowledged_totals, totals) if pair[0] is not None)
        lost_counts.append(sum(count for (expected, total), count in pairs.items() if total not in (expected, None)))
        failed_counts.append(sum(count for (_, total), count in pairs.items() if total is None))
        status = await cluster.get_status()
        print(f"is_finalized={is_finalized} pairs={dict(pairs)} diverged_counts={[len(node.get('diverged_timelines', [])) for node in status['nodes']]}")
    return not any(lost_counts + failed_counts), (f"expected every call that was acknowledged after the rollback; got lost_counts={lost_counts} and "
                                                  f"failed_counts={failed_counts} of {sum(pairs.values())}")


run_script(check_product)
