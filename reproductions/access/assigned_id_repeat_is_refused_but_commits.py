"""A call without an id gets 504. Its repeat through the same node, with the assigned id, must not be refused while the call
can commit. With --control, the caller chooses the id."""
import signal

from harness import IS_CONTROL, Cluster, require_setup, run_check, wait_until


def check_promise():
    with Cluster(5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [3, 4, 5])
        cluster.fetch_result(account, "deposit", 0)
        for node_id in (4, 5):
            cluster.signal_node(node_id, signal.SIGSTOP)
        first = cluster.send_call(account, "deposit", 1, id="order" if IS_CONTROL else None, timeout_ms=200)
        require_setup(first.status == 504, f"first {first}")
        cluster.signal_node(3, signal.SIGSTOP)
        wait_until(lambda: cluster.send_call(account, "getBalance", endpoint="query").status == 503, 30, "a refusal")
        repeat = cluster.send_call(account, "deposit", 1, id=first.body["id"], timeout_ms=3000)
        for node_id in (3, 4, 5):
            cluster.signal_node(node_id, signal.SIGCONT)
        balance = cluster.fetch_result(account, "getBalance")
        require_setup(balance == 1, "the first copy did not commit")
        return repeat.status == 504, f"expected 504 for the repeat of a call that committed, got {repeat}"


run_check(check_promise)
