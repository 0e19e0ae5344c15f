"""A vat recovers from the loss of its leader while the third node, whose disk has proved old, receives its snapshot.

Node 3 starts on an old copy of its data directory, and node 1 fails during the transfer. With --control, the directory is empty.
"""
import shutil
import time
from harness import IS_CONTROL, require_value, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(3, '[replication]\nsnapshot_bytes_per_second = 300000\n[storage]\ncheckpoint_interval = "1s"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    cluster.move_timeline(timeline, [1, 2, 3])
    data_directory, copy_directory = cluster.get_data_directory(3), cluster.directory / "copy"
    cluster.stop_node(3)
    shutil.copytree(data_directory, copy_directory)
    cluster.start_node(3)
    cluster.require_healthy()
    for first_key in range(0, 400, 100):
        cluster.fetch_result(store, "fillEntries", first_key, 100, 10_000)
    time.sleep(3)
    cluster.kill_node(3)
    shutil.rmtree(data_directory)
    if not IS_CONTROL:
        shutil.copytree(copy_directory, data_directory)
    cluster.start_node(3)
    require_value(wait_until(lambda: (cluster.get_status() or {}).get("under_replicated_timelines") == [timeline], 20),
                  "the other timelines were not repaired first")
    cluster.kill_node(1)
    status, _ = cluster.send_until_final(store, "incrementCount", total_timeout=50)
    return status == 200, f"expected status=200 with nodes 2 and 3; got status={status}, {cluster.summarize_status()}"


run_script(check_promise)
