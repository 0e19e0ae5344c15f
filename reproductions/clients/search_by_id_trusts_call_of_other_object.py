"""`vatline record OBJECT --id ID` must not deny an acknowledged call because another object of the vat has used the id.

Node 3 misses the second call, and is then the only node that runs. --control gives the first call another id.
"""
import signal

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script, wait_until


def check_promise():
    with Cluster(ACCOUNT_SOURCE.replace(", { newVat: true }", "")) as cluster:
        def search_call(account, call_id):
            return cluster.run_command("record", account, "--id", call_id)

        first_account, second_account = (cluster.fetch_result(cluster.root, "openAccount") for _ in range(2))
        first_id, timeline = "order-0" if IS_CONTROL else "order-1", cluster.locate_object(cluster.root)["timeline"]
        cluster.fetch_result(first_account, "deposit", 1, id=first_id)
        cluster.fetch_result(first_account, "deposit", 1, id="later")
        wait_until(lambda: "later" in cluster.run_command("timeline", "turns", timeline, "--node", 3).stdout, 30, "node 3 had the first call")
        cluster.stop_node(3, signal.SIGTERM)
        cluster.fetch_result(second_account, "deposit", 1, id="order-1")
        for node_id in (1, 2):
            cluster.stop_node(node_id)
        cluster.start_node(3)
        cluster.run_command("node", "allow-salvage", "--config", cluster.get_node_directory(3))
        wait_until(lambda: first_id in search_call(first_account, first_id).stdout, 40, "node 3 served the first call")
        result = search_call(second_account, "order-1")
    return "may be incomplete" in result.stderr, (
        f"expected an incomplete search, got exit_status={result.returncode} stderr={' '.join(result.stderr.split())[:200]}")


run_script(check_promise)
