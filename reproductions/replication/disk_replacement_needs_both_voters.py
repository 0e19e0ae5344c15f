"""O9, O12: a drain replaces a dead node, even if that node was one of a vat's two voters during the replacement of a disk.

Node 3 returns with an empty disk, and node 1 fails during the snapshot transfer. With --control, the transfer ends first.
"""
import shutil
import signal
import time
from harness import IS_CONTROL, require_value, run_script, wait_until

BATCH_COUNT, BATCH_ENTRY_COUNT, ENTRY_BYTES = 60, 200, 10_000


def check_promise(cluster):
    cluster.create_cluster(5)
    store = cluster.create_store()
    cluster.move_timeline(cluster.locate_object(store)["timeline"], [1, 2, 3])
    for batch in range(BATCH_COUNT):
        cluster.fetch_result(store, "fillEntries", batch * BATCH_ENTRY_COUNT, BATCH_ENTRY_COUNT, ENTRY_BYTES)
    cluster.kill_node(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_node(3)
    require_value(wait_until(lambda: cluster.send_request(3, "/ready")[0] == 200, 20, 0.005), "node 3 is not ready")
    time.sleep(0.15)
    if IS_CONTROL:
        time.sleep(3)
        cluster.require_healthy(90)
    cluster.processes[3].send_signal(signal.SIGSTOP)
    cluster.fetch_result(store, "incrementCount", node_id=2)
    print("location:", cluster.locate_object(store))
    cluster.kill_node(1)
    cluster.processes[3].send_signal(signal.SIGCONT)
    exit_code, _, errors = cluster.try_command("node", "drain", 1, timeout=60)
    print("drain:", errors[-400:])
    status, _ = cluster.send_until_final(store, "incrementCount", total_timeout=10)
    return status == 200, f"expected status=200 after the drain of node 1; got status={status}, drain_exit_code={exit_code} (None: running after 60 s)"


run_script(check_promise)
