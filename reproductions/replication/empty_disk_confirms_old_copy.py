"""An old copy of a disk does not serve rolled-back data after the only peer that has seen its later writes has lost its own disk.

Nodes 1 and 2 commit while node 3 is down. Node 1 then starts on an empty directory, and node 2 on a copy from before that commit.
--control starts node 2 on an empty directory too.
"""
import shutil
import time
from harness import IS_CONTROL, require_value, run_script


def check_promise(cluster):
    cluster.create_cluster(3, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    time.sleep(1)
    for node_id in (3, 2):
        cluster.stop_node(node_id)
    copy_directory = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
    cluster.start_node(2)
    require_value(cluster.fetch_result(store, "incrementCount") == 1, "the first increment did not return count=1")

    for node_id in (1, 2):
        cluster.kill_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
    if not IS_CONTROL:
        copy_directory.rename(cluster.get_data_directory(2))
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", request_id="last", total_timeout=20)
    require_value(all(cluster.processes[node_id].poll() is None for node_id in (1, 2, 3)), "a node has exited")
    return body.get("result") in (None, 2), f"expected count=2 or an outage; got status={status} count={body.get('result')}"


run_script(check_promise)
