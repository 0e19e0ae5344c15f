"""An old copy of a disk does not vote in place of its original while a voter that can refute it is down.

Node 3 becomes the third voter of a vat while it is down, and later commits with only node 5, which joined after the last checkpoint of node 1.
Node 3 then returns on an old copy, together with node 1. --control restarts it on its current data.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(4, '[placement]\nrepair_delay = "1h"\n[storage]\ncheckpoint_interval = "1h"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    for moved_timeline in (0, timeline):
        cluster.move_timeline(moved_timeline, [1, 2, 4])
    time.sleep(3)
    cluster.stop_node(3)
    data_directory = cluster.get_data_directory(3)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")

    cluster.add_node(5)
    cluster.move_timeline(timeline, [1, 5, 2])
    cluster.start_command("timeline", "move", timeline, "--to", "1,5,3")
    time.sleep(3)
    cluster.kill_node(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_node(2)
    time.sleep(10)
    for node_id in (1, 2, 4):
        cluster.kill_node(node_id)
    cluster.start_node(3)
    assert cluster.fetch_result(store, "incrementCount") == 1

    for node_id in (3, 5):
        cluster.kill_node(node_id)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    for node_id in (1, 2, 3, 4):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=20)
    return body.get("result") in (None, 2), f"expected count=2 or an outage; got status={status} count={body.get('result')}"


run_script(check_promise)
