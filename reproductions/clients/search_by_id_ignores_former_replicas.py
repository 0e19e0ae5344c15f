"""`vatline record --id` must not deny an acknowledged call whose turn is only on nodes that are down.

The vat moves from nodes 4, 5 and 6 to the others, and its former nodes stop. --control leaves node 6 running.
"""
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=6, configuration='[storage]\ncheckpoint_interval = "1s"') as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [4, 5, 6])
        cluster.fetch_result(account, "deposit", 1, id="order-1")
        for _ in range(5):
            time.sleep(1)
            cluster.fetch_result(account, "deposit", 1)
        cluster.move_object(account, [1, 2, 3])
        for node_id in (4, 5) if IS_CONTROL else (4, 5, 6):
            cluster.stop_node(node_id)
        result = cluster.run_command("record", account, "--id", "order-1")
    return "order-1" in result.stdout or "may be incomplete" in result.stderr, (
        f"expected the call or an incomplete search, got exit_status={result.returncode} stderr={' '.join(result.stderr.split())[:200]}")


run_script(check_promise)
