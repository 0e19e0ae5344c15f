"""Reading the record must not end nodes, whatever arguments a caller has sent.

One HTTP call has an object with the key RESERVED_KEY as its argument. It aborts with `invalid_argument`. A follower then reads
the record, and again after a restart of the nodes. --control uses an ordinary key.
"""
from harness import *

RESERVED_KEY = "$serde_json::private::RawValue"


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        def read_record():
            status, _ = cluster.post_request("record", {"wait_ms": 3000}, timeout=30)
            cluster.run_command("record", account)
            time.sleep(1)
            return status, [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]

        account = cluster.fetch_result(cluster.root, "openAccount")
        argument = {"$object": [["note" if IS_CONTROL else RESERVED_KEY, "1"]]}
        status, body = cluster.post_request("call", {"ref": account, "method": "deposit", "args": [argument]})
        if status != 409:
            raise SetupError(f"expected an aborted call, got status={status} body={body}")
        time.sleep(2)
        status, exited_ids = read_record()
        for node_id in exited_ids:
            cluster.start_node(node_id)
        cluster.wait_until_healthy()
        second_status, second_exited_ids = read_record()
    return (status, second_status, exited_ids, second_exited_ids) == (200, 200, [], []), (
        f"expected status=200 and no exit, got status={status} exited_ids={exited_ids}, "
        f"and after their restart status={second_status} exited_ids={second_exited_ids}")


run_script(check_promise)
