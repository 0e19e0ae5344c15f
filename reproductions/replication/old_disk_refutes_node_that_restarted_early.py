"""B1, G19: one node's old disk does not make a healthy node discard its replicas, even if that node restarted early.

Node 1 returns to its old disk, and restarts before its stale replicas are removed. --control leaves out that restart.
"""
import shutil
import time
from harness import IS_CONTROL, require_value, run_script, wait_until

# A node checks the membership of 8 replicas per tick, so more vats prolong the removal of its stale replicas.
STORE_COUNT = 150


def check_promise(cluster):
    def restart_node(node_id, action):
        cluster.require_healthy(90)
        cluster.fetch_result(store, "incrementCount")
        cluster.stop_node(node_id)
        data_directory, copy_directory = cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}"
        if action == "save":
            shutil.copytree(data_directory, copy_directory)
        else:
            shutil.rmtree(data_directory)
        if action == "restore":
            shutil.copytree(copy_directory, data_directory)
        cluster.start_node(node_id)
        if (node_id, action) == (1, "restore") and not IS_CONTROL:
            require_value(wait_until(lambda: cluster.send_request(1, "/health")[0] == 200, 20, 0.005), "node 1 has not started")
            time.sleep(0.1)
            cluster.kill_node(1)
            cluster.start_node(1)
        time.sleep(2)

    cluster.create_cluster(3)
    store = [cluster.create_store() for _ in range(STORE_COUNT)][0]
    steps = [(1, "save"), (2, "save"), (1, "empty"), (2, "empty"), (3, "empty"), (1, "restore"), (2, "restore")]
    for node_id, action in steps:
        restart_node(node_id, action)
    status, body = cluster.send_until_final(store, "getCount")
    return body.get("result") == len(steps), (
        f"expected count={len(steps)}; got status={status} count={body.get('result')} with all nodes up")


run_script(check_promise)
