"""In a cluster of two, an empty disk does not confirm an old copy on a machine without the log's witness.

--control keeps the other node's disk.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(2)
    stores = [cluster.create_store() for _ in range(4)]
    store = next(store for store in stores if cluster.locate_object(store)["leader"] == 1)
    cluster.stop_node(1)
    copy_directory = shutil.copytree(cluster.get_node_directory(1), cluster.directory / "copy")
    cluster.start_node(1)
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
    return status not in (200, 409), f"expected an outage; got status={status} count={body.get('result')}"


run_script(check_promise)
