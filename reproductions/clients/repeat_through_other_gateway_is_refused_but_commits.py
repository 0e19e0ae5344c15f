"""H2: a keyed call that timed out through one gateway must not be refused by another while it may commit.

--control repeats the call through the same gateway.
"""
import signal

from harness import ACCOUNT_SOURCE, IS_CONTROL, NO_RESPONSE, Cluster, SetupError, run_script


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        for node_id in (5, 4):
            cluster.fetch_result(account, "deposit", 0, node_id=node_id)
        for node_id in (2, 3):
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
        payload = {"ref": account, "method": "deposit", "args": [100], "id": "order-1", "timeout_ms": 6000}
        first_status, _ = cluster.post_request("call", payload, 4)
        repeat_status, body = cluster.post_request("call", payload, 4 if IS_CONTROL else 5)
        for node_id in (2, 3):
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        balance = cluster.fetch_result(account, "getBalance", endpoint="query")
        if first_status != 504 or balance != 100 or repeat_status == NO_RESPONSE:
            raise SetupError(f"expected a timeout and a later commit: first_status={first_status} repeat_status={repeat_status} balance={balance}")
        return repeat_status == 504, (
            f"expected status=504 for the repeat, got status={repeat_status} code={body['error']['code']}, and later balance={balance}")


run_script(check_promise)
