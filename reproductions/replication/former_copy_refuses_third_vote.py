"""A third voter without rows gets them from a surviving replica and votes, also if its disk was once moved to another volume.

Node 3 moves to a copy of its data directory. While it is down later, node 5 joins, a vat on nodes 1, 5 and 2 is moved from 2 to 3,
and node 2 loses its disk, which makes node 3 a voter. Node 5 then fails, and node 3 returns. --control omits the copy.
"""
import shutil
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(4, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    cluster.move_timeline(timeline, [1, 2, 4])
    cluster.stop_node(3)
    if not IS_CONTROL:
        data_directory = cluster.get_data_directory(3)
        shutil.copytree(data_directory.rename(cluster.directory / "old-volume"), data_directory)
    cluster.start_node(3)
    cluster.require_healthy()
    cluster.move_timeline(0, [1, 2, 4])
    time.sleep(3)

    cluster.stop_node(3)
    cluster.add_node(5)
    cluster.move_timeline(timeline, [1, 5, 2])
    cluster.start_command("timeline", "move", timeline, "--to", "1,5,3")
    time.sleep(3)
    cluster.kill_node(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_node(2)
    time.sleep(10)
    cluster.fetch_result(store, "incrementCount")
    cluster.kill_node(5)
    cluster.start_node(3)
    status, body = cluster.send_until_final(store, "incrementCount", total_timeout=30)
    return body.get("result") == 2, f"expected count=2 with nodes 1 and 3; got status={status} count={body.get('result')}, {cluster.summarize_status()}"


run_script(check_promise)
