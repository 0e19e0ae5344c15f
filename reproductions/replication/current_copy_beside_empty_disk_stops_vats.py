"""A disk can be replaced after a `chown -R` has run on the directory of another, stopped node. --control omits the chown."""
import os
import shutil
import subprocess
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(3)
    store = cluster.create_store()
    cluster.kill_node(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.fetch_result(store, "incrementCount")
    cluster.stop_node(2)
    if not IS_CONTROL:
        subprocess.run(["chown", "-R", str(os.getuid()), cluster.get_data_directory(2)], check=True)
    cluster.start_node(2)
    cluster.start_node(3)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=30)
    return body.get("result") == 2, f"expected count=2; got status={status} body={body}"


run_script(check_promise)
