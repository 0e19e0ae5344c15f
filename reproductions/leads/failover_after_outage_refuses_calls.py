"""H13, H16: a request waits through a failover, and gets `timeline_unavailable` only after 1.5 s without a leader.

Node 4 refuses a query while a vat has no majority. The vat recovers, and its leader is then killed. An election can precede the
call's first search, so there are up to ATTEMPT_COUNT attempts. With --control, node 4 sends a query after the recovery.
"""
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script, wait_until

ATTEMPT_COUNT = 6


def check_promise():
    with Cluster(4) as cluster:
        cluster.deploy_source(ACCOUNT_SOURCE)
        account = cluster.fetch_result(cluster.root, "openAccount")
        for attempt in range(ATTEMPT_COUNT):
            cluster.move_object(account, [1, 2, 3])
            cluster.fetch_result(account, "addAmount", 1, node_id=4)
            for node_id in (1, 2):
                cluster.kill_node(node_id)
            wait_until(lambda: cluster.call_method(account, "getBalance", endpoint="query", timeout=0, attempt_timeout=10, node_id=4).code
                       == "timeline_unavailable", "node 4 refuses a query")
            for node_id in (1, 2):
                cluster.start_node(node_id)
            time.sleep(3)
            cluster.wait_until_healthy()
            cluster.fetch_result(account, "getBalance", endpoint="query", node_id=4 if IS_CONTROL else 3)
            leader_id = cluster.locate_object(account)["leader"]
            cluster.processes[leader_id].kill()
            start_time = time.monotonic()
            reply = cluster.call_method(account, "addAmount", 1, timeout=0, attempt_timeout=10, node_id=4)
            latency = time.monotonic() - start_time
            summary = f"expected a commit with 2 of 3 replicas up, got status={reply.status} after {latency:.3f} s in attempt={attempt}: {reply}"
            if reply.code == "timeline_unavailable" and latency < 1.5:
                return False, summary
            cluster.processes[leader_id].wait()
            cluster.start_node(leader_id)
            cluster.wait_until_healthy()
        return True, summary


run_script(check_promise)
