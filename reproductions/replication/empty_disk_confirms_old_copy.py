"""An old copy of a disk does not serve rolled-back data after the only peer that has seen its later writes has lost its own disk.

Nodes 1 and 2 commit while node 3 is down. Node 1 then starts on an empty directory, and node 2 on a copy from before that commit.
The status must report the outage, and the return of node 1's directory must end it.
--control starts node 2 on an empty directory too. --damaged starts node 1 without its log. --five-nodes keeps the directory available.
"""
import shutil
import sys
import time
from harness import IS_CONTROL, require_value, run_script


def check_promise(cluster):
    node_count = 5 if "--five-nodes" in sys.argv else 3
    cluster.create_cluster(node_count, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    if node_count == 5:
        cluster.move_timeline(timeline, [1, 2, 3])
    time.sleep(1)
    for node_id in range(node_count, 1, -1):
        cluster.stop_node(node_id)
    copy_directory = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
    cluster.start_node(2)
    require_value(cluster.fetch_result(store, "incrementCount") == 1, "the first increment did not return count=1")

    for node_id in (1, 2):
        cluster.kill_node(node_id)
    original_directory = cluster.get_data_directory(1).rename(cluster.directory / "original")
    if "--damaged" in sys.argv:
        shutil.copytree(original_directory, cluster.get_data_directory(1), ignore=shutil.ignore_patterns("log"))
    shutil.rmtree(cluster.get_data_directory(2))
    if not IS_CONTROL:
        copy_directory.rename(cluster.get_data_directory(2))
    for node_id in range(1, node_count + 1):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", request_id="last", total_timeout=20)
    require_value(all(process.poll() is None for process in cluster.processes.values()), "a node has exited")
    if status == 200:
        return False, f"expected an outage; got count={body['result']}"
    summary = require_value(cluster.summarize_status(), "the status command failed")
    if timeline not in summary["unavailable_timelines"]:
        return False, f"expected timeline={timeline} to be unavailable; got {summary}"

    cluster.stop_node(1)
    shutil.rmtree(cluster.get_data_directory(1))
    original_directory.rename(cluster.get_data_directory(1))
    cluster.start_node(1)
    status, body = cluster.send_until_final(store, "incrementCount", request_id="last", total_timeout=60)
    return body.get("result") == 2, f"expected count=2; got status={status} count={body.get('result')} after {summary}"


run_script(check_promise)
