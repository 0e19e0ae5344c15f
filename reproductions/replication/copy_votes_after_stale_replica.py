"""An old copy of a disk checks a candidate's voters, also if it got its replica from a stale one whose voters it has all met.

Node 3 becomes a voter while it is down. Nodes 6 and 7 join while node 2 is down too, and later commit with only node 3.
Node 3 then returns on an old copy, gets a snapshot from node 2, and is asked for its vote by node 1. --control restarts it on its current data.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(5, '[placement]\nrepair_delay = "1h"\n[storage]\ncheckpoint_interval = "1s"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    # The copy then has no other replica that must catch up.
    for moved_timeline in range(cluster.get_status()["timeline_count"]):
        cluster.move_timeline(moved_timeline, [1, 2, 4])
    time.sleep(3)
    cluster.stop_node(3)
    data_directory = cluster.get_data_directory(3)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")

    cluster.move_timeline(timeline, [1, 2, 5])
    cluster.start_command("timeline", "move", timeline, "--to", "1,2,3")
    time.sleep(3)
    cluster.kill_node(5)
    shutil.rmtree(cluster.get_data_directory(5))
    cluster.start_node(5)
    time.sleep(10)
    cluster.move_timeline(timeline, [1, 2, 3, 4, 5])
    for node_id in (6, 7):
        cluster.add_node(node_id)
    time.sleep(3)
    cluster.kill_node(2)
    cluster.move_timeline(timeline, [1, 2, 3, 6, 7])
    time.sleep(2)
    for node_id in (1, 4, 5):
        cluster.kill_node(node_id)
    cluster.start_node(3)
    assert cluster.fetch_result(store, "incrementCount", node_id=6) == 1

    for node_id in (3, 6, 7):
        cluster.kill_node(node_id)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    for node_id in (1, 3, 4, 5):
        cluster.start_node(node_id)
    time.sleep(3)
    cluster.start_node(2)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=15, request_id="last")
    if status != 200:
        for node_id in (6, 7):
            cluster.start_node(node_id)
        status, body = cluster.send_until_final(store, "incrementCount", total_timeout=40, request_id="last")
    return body.get("result") == 2, f"expected count=2; got status={status} count={body.get('result')}"


run_script(check_promise)
