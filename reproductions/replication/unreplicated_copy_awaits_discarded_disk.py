"""A cluster of two serves when both nodes have all of their data, after an unmounted volume and a moved directory.

Node 2 runs briefly on an empty directory. Both nodes stop, node 2 gets its volume back, and node 1's directory is moved.
--control does not move it. --chown runs `chown -R` on it instead.
"""
import os
import shutil
import subprocess
import sys
import time
from harness import IS_CONTROL, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(2)
    stores = [cluster.create_store() for _ in range(6)]
    for store in stores:
        cluster.fetch_result(store, "incrementCount")
    cluster.stop_node(2)
    original_directory = cluster.get_data_directory(2).rename(cluster.directory / "original")
    cluster.start_node(2)
    time.sleep(4)
    for node_id in (1, 2):
        cluster.stop_node(node_id)
    shutil.rmtree(cluster.get_data_directory(2))
    original_directory.rename(cluster.get_data_directory(2))
    if "--chown" in sys.argv:
        subprocess.run(["chown", "-R", str(os.getuid()), cluster.get_data_directory(1)], check=True)
    elif not IS_CONTROL:
        shutil.copytree(cluster.get_data_directory(1).rename(cluster.directory / "moved"), cluster.get_data_directory(1))
    for node_id in (1, 2):
        cluster.start_node(node_id)
    if not wait_until(cluster.is_healthy, 30, 1):
        for node_id in (1, 2):
            cluster.stop_node(node_id)
            cluster.start_node(node_id)
        wait_until(cluster.is_healthy, 20, 1)
    print(cluster.read_log(1)[-400:])
    counts = [cluster.send_until_final(store, "incrementCount", total_timeout=1, timeout=2)[1].get("result") for store in stores]
    return counts == [2] * len(stores), f"expected count=2 in each vat; got counts={counts} with {cluster.summarize_status()}"


run_script(check_promise)
