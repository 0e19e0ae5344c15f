"""A peer refutes an old copy of a disk, however often the copy has started meanwhile.

Node 3 commits with only node 4, which joined after node 3's data directory was copied. The copy starts 70 times while node 4 is down.
Node 4 then runs for a moment. --control starts the copy 5 times.
"""
import shutil
import signal
import time
from harness import IS_CONTROL, require_value, run_script, wait_until


def run_node_briefly(cluster, node_id):
    cluster.start_node(node_id)
    require_value(wait_until(lambda: cluster.send_request(node_id, "/metrics")[0] == 200, 20, 0.02), f"node_id={node_id} does not start")
    time.sleep(0.25)
    cluster.kill_node(node_id)


def check_promise(cluster):
    cluster.create_cluster(3, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    cluster.stop_node(3)
    data_directory = cluster.get_data_directory(3)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")
    cluster.add_node(4)
    cluster.move_timeline(timeline, [1, 4, 3])
    time.sleep(1)
    for node_id in (1, 2):
        cluster.kill_node(node_id)
    cluster.start_node(3)
    assert cluster.fetch_result(store, "incrementCount", node_id=4) == 1
    time.sleep(1)

    for node_id in (3, 4):
        cluster.kill_node(node_id)
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    for _ in range(5 if IS_CONTROL else 70):
        run_node_briefly(cluster, 3)
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    time.sleep(2)
    # Node 4 waits for the paused node, so it meets the copy without campaigning.
    cluster.processes[2].send_signal(signal.SIGSTOP)
    run_node_briefly(cluster, 4)
    cluster.processes[2].send_signal(signal.SIGCONT)
    status, body = cluster.send_until_final(store, "incrementCount", request_id="last", total_timeout=10)
    if status != 200:
        cluster.start_node(4)
        status, body = cluster.send_until_final(store, "incrementCount", request_id="last", total_timeout=40)
    return body.get("result") == 2, f"expected count=2; got status={status} count={body.get('result')}"


run_script(check_promise)
