"""`/v1/record` must return an acknowledged turn or 503, if only a stale replica and a node with an empty disk answer.

With --control, the node with the empty disk stays down.
"""
import shutil
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, SetupError, run_script


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [3, 4, 5])
        timelines = [cluster.locate_object(account)["timeline"]]
        time.sleep(1)
        cursor = cluster.post_request("record", {"timelines": timelines, "skip_to_end": True}, node_id=1)[1]["cursor"]
        cluster.stop_node(5)
        cluster.fetch_result(account, "deposit", 1, node_id=1)
        for node_id in (3, 4):
            cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_node_directory(4) / "data")
        for node_id in (5,) if IS_CONTROL else (4, 5):
            cluster.start_node(node_id)
        time.sleep(8)
        status, body = cluster.post_request("record", {"timelines": timelines, "cursor": cursor, "wait_ms": 8000}, node_id=1)
        if status not in (200, 503):
            raise SetupError(f"/v1/record failed: status={status} body={body}")
        turn_count = len(body.get("turns", []))
        return status == 503 or turn_count > 0, f"expected the deposit's turn or status=503, got status={status} turn_count={turn_count}"


run_script(check_promise)
