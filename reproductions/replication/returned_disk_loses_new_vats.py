"""Vats that are created while a copy waits for a missing disk survive the documented return of that disk.

In a cluster of five, node 1 starts on an empty directory and node 2 on an old copy that only node 1's disk can refute.
--control starts node 2 on an empty directory too, and returns its directory as well.
"""
import shutil
import time
from harness import IS_CONTROL, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(5)
    store = cluster.create_store()
    cluster.move_timeline(cluster.locate_object(store)["timeline"], [1, 2, 3])
    cluster.move_timeline(cluster.locate_object(cluster.root)["timeline"], [3, 4, 5])
    time.sleep(1)
    for node_id in (5, 4, 3, 2):
        cluster.stop_node(node_id)
    copy_directory = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
    cluster.start_node(2)
    cluster.fetch_result(store, "incrementCount")
    for node_id in (1, 2):
        cluster.kill_node(node_id)
        cluster.get_data_directory(node_id).rename(cluster.directory / f"original{node_id}")
    if not IS_CONTROL:
        copy_directory.rename(cluster.get_data_directory(2))
    for node_id in range(1, 6):
        cluster.start_node(node_id)
    time.sleep(15)
    print(cluster.summarize_status())
    stores = [cluster.create_store() for _ in range(60)]
    for new_store in stores:
        cluster.fetch_result(new_store, "incrementCount")
    print("on nodes 1 and 2:", [location["timeline"] for location in map(cluster.locate_object, stores) if {1, 2} <= set(location["replicas"])])
    returned_ids = (1, 2) if IS_CONTROL else (1,)
    for node_id in returned_ids:
        cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        (cluster.directory / f"original{node_id}").rename(cluster.get_data_directory(node_id))
    for node_id in returned_ids:
        cluster.start_node(node_id)
    wait_until(cluster.is_healthy, 60)
    failure_count = sum(cluster.send_until_final(token, "incrementCount", total_timeout=1, timeout=1)[1].get("result") != 2 for token in [store, *stores])
    return failure_count == 0, f"expected every vat to serve; got failure_count={failure_count} with {cluster.summarize_status()}"


run_script(check_promise)
