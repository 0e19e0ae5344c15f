"""A disk can be replaced after a `chown -R` to the unchanged owner has run on another node's directory.

Node 3's disk fails, and node 2 restarts before node 3 has a new one. --control omits the chown.
"""
import os
import shutil
import subprocess
import time
from harness import IS_CONTROL, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(3)
    store = cluster.create_store()
    if not IS_CONTROL:
        subprocess.run(["chown", "-R", str(os.getuid()), cluster.get_data_directory(2)], check=True)
    time.sleep(5)
    cluster.require_healthy()
    cluster.kill_node(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.fetch_result(store, "incrementCount")
    cluster.stop_node(2)
    cluster.start_node(2)
    time.sleep(3)
    cluster.start_node(3)
    wait_until(cluster.is_healthy, 60)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=5)
    return body.get("result") == 2, f"expected count=2; got status={status} with {cluster.summarize_status()}"


run_script(check_promise)
