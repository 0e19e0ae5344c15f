"""An old copy of a replica does not vote while a voter that joined later, and can refute it, is down.

A vat grows to five replicas while node 3 is down. Nodes 3, 4 and 5 then commit without nodes 1 and 2. Those return, with node 3 on an old copy,
while nodes 4 and 5 are down. --control restarts node 3 on its current data.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(3, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    cluster.stop_node(3)
    data_directory = cluster.get_data_directory(3)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")
    for node_id in (4, 5):
        cluster.add_node(node_id)
    cluster.move_timeline(cluster.locate_object(store)["timeline"], [1, 2, 3, 4, 5])
    time.sleep(3)
    for node_id in (1, 2):
        cluster.kill_node(node_id)
    cluster.start_node(3)
    assert cluster.fetch_result(store, "incrementCount") == 1

    for node_id in (3, 4, 5):
        cluster.kill_node(node_id)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=20)
    return body.get("result") in (None, 2), f"expected count=2 or an outage; got status={status} count={body.get('result')}"


run_script(check_promise)
