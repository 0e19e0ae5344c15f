"""A follower with a valid cursor continues while a node without a witness or a followed replica is down.

The disks of nodes 1 to 3 are replaced in turn, so the cursor's last turn is gone. Node 5 then fails. --control leaves it running.
"""
import shutil
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script, wait_until
from rollback_hidden_by_absent_node import read_deposits


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE, node_count=5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        request = {"timelines": [cluster.locate_object(account)["timeline"]]}
        wait_until(lambda: sorted(cluster.post_request("record", request)[1]["cursor"]["witnesses"]) == ["1", "2", "3"], 60, "the move had ended")
        _, cursor, _ = read_deposits(cluster, account, 1, 5, request)
        # A new replica would receive the turns that follow the last checkpoint.
        time.sleep(30)
        for node_id in (1, 2, 3):
            cluster.stop_node(node_id)
            shutil.rmtree(cluster.get_node_directory(node_id) / "data")
            cluster.start_node(node_id)
            time.sleep(3)
            cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.stop_node(5)
        cluster.fetch_result(account, "deposit", 2)
        status, body = cluster.post_request("record", {**request, "cursor": cursor, "wait_ms": 55000})
        return len(body.get("turns", [])) == 1, f"expected 1 turn, got status={status} error={body.get('error')}"


run_script(check_promise)
