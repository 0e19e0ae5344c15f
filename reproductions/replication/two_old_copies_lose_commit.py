"""Two old copies from one stop do not serve rolled-back data beside a third node that has been down since.

With --control, only node 2 returns to its copy.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(3)
    store = cluster.create_store()
    time.sleep(1)
    for node_id in (3, 2, 1):
        cluster.stop_node(node_id)
    copy_directories = {node_id: shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
                        for node_id in ([2] if IS_CONTROL else [1, 2])}
    for node_id in (1, 2):
        cluster.start_node(node_id)
    cluster.fetch_result(store, "incrementCount", total_timeout=60)

    for node_id in (1, 2):
        cluster.kill_node(node_id)
    for node_id, copy_directory in copy_directories.items():
        shutil.rmtree(cluster.get_data_directory(node_id))
        copy_directory.rename(cluster.get_data_directory(node_id))
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=60)
    return body.get("result") in (None, 2), f"expected count=2 or an outage; got status={status} count={body.get('result')}"


run_script(check_promise)
