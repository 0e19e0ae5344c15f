"""Two nodes with current data serve, although one's directory was once moved and the third node's disk is replaced twice.

Node 1's directory is moved, and catches up. While it is later down, node 3 runs on an empty directory, and stops.
Node 2 then restarts, and node 3 starts on another empty directory. --control does not move node 1's directory.
With --original, node 3 returns on its original directory, as after a volume was not mounted. --no-restart keeps node 2 running.
"""
import shutil
import sys
import time
from harness import IS_CONTROL, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(3)
    stores = [cluster.create_store() for _ in range(6)]
    cluster.require_healthy()
    cluster.stop_node(1)
    if not IS_CONTROL:
        shutil.copytree(cluster.get_data_directory(1).rename(cluster.directory / "moved"), cluster.get_data_directory(1))
    cluster.start_node(1)
    cluster.require_healthy()
    for store in stores:
        cluster.fetch_result(store, "incrementCount")
    time.sleep(10)

    cluster.stop_node(1)
    cluster.stop_node(3)
    original_directory = cluster.get_data_directory(3).rename(cluster.directory / "original")
    cluster.start_node(3)
    time.sleep(3)
    cluster.kill_node(3)
    cluster.start_node(1)
    for store in stores:
        cluster.fetch_result(store, "incrementCount")
    time.sleep(3)
    if "--no-restart" not in sys.argv:
        cluster.stop_node(2)
        cluster.start_node(2)
    time.sleep(10)
    print(f"nodes 1 and 2 run: {cluster.summarize_status()}")

    shutil.rmtree(cluster.get_data_directory(3))
    if "--original" in sys.argv:
        original_directory.rename(cluster.get_data_directory(3))
    cluster.start_node(3)
    wait_until(cluster.is_healthy, 60)
    counts = [cluster.send_until_final(store, "incrementCount", total_timeout=2)[1].get("result") for store in stores]
    return counts == [3] * len(stores), f"expected count=3 in each vat; got counts={counts} with {cluster.summarize_status()}"


run_script(check_promise)
