"""O7: a vat is available on any two of its three nodes, also if one of them was moved to another volume before the vat existed.

Node 3 moves to a copy of its data directory, which all peers accept. While it is down later, node 4 replaces node 2 and a vat is
created. Node 4 then fails for good, and node 3 returns. --control omits the copy.
"""
import shutil
import time
from harness import IS_CONTROL, require_value, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(3, '[placement]\nrepair_delay = "1h"')
    cluster.stop_node(3)
    if not IS_CONTROL:
        data_directory = cluster.get_data_directory(3)
        shutil.copytree(data_directory.rename(cluster.directory / "old-volume"), data_directory)
    cluster.start_node(3)
    cluster.require_healthy()
    time.sleep(3)

    cluster.stop_node(3)
    cluster.add_node(4)
    cluster.start_command("node", "drain", 2)
    require_value(wait_until(lambda: cluster.get_node_state(2) != "active", 20), "the drain has not begun")
    time.sleep(3)
    store = cluster.create_store()
    cluster.fetch_result(store, "incrementCount")
    require_value(sorted(cluster.locate_object(store)["replicas"]) == [1, 3, 4], "the vat has other replicas")
    cluster.kill_node(4)
    cluster.start_node(3)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=30)
    return body.get("result") == 2, f"expected count=2 with nodes 1 and 3; got status={status} count={body.get('result')}, {cluster.summarize_status()}"


run_script(check_promise)
