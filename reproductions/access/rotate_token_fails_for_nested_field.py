"""The holder of a token stores a value with 99 levels, which must not block `rotate token`. --control stores 98 levels."""
from harness import IS_CONTROL, Cluster, run_check


def check_promise():
    with Cluster(1) as cluster:
        account, note = cluster.fetch_result(cluster.root, "openAccount"), 1
        for _ in range(98 if IS_CONTROL else 99):
            note = [note]
        cluster.fetch_result(account, "setNote", note)
        process = cluster.run_command("rotate", "token", account)
        reply = cluster.send_call(account, "getBalance")
        return reply.status == 403, f"expected 403 after the rotation, got status={reply.status} after {process.stderr.strip()!r}"


run_check(check_promise)
