"""In a cluster of two, an empty disk does not confirm an old copy that was taken before the upgrade from 0.2.0.

--control keeps the other node's disk.
"""
import os
import shutil
import time
import harness
from harness import BINARY, IS_CONTROL, run_script


def check_promise(cluster):
    harness.BINARY = os.environ["VATLINE_PREVIOUS_BINARY"]
    cluster.create_cluster(2)
    stores = [cluster.create_store() for _ in range(4)]
    store = next(store for store in stores if cluster.locate_object(store)["leader"] == 1)
    cluster.fetch_result(store, "incrementCount")
    time.sleep(1)
    for node_id in (1, 2):
        cluster.stop_node(node_id)
    copy_directory = shutil.copytree(cluster.get_node_directory(1), cluster.directory / "copy")
    harness.BINARY = BINARY
    for node_id in (1, 2):
        cluster.start_node(node_id)
    cluster.fetch_result(store, "incrementCount")
    time.sleep(3)
    for node_id in (1, 2):
        cluster.stop_node(node_id)
    shutil.rmtree(cluster.get_node_directory(1))
    copy_directory.rename(cluster.get_node_directory(1))
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(2))
    for node_id in (1, 2):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", node_id=1)
    return status != 200 or body["result"] == 3, f"expected an outage or count=3; got status={status} body={body}"


run_script(check_promise)
