"""B1: an acknowledged commit survives the rollback of one replica's whole last log write, while a second replica is only down.

--control leaves the log unchanged.
"""
import shutil
import signal
import time
from harness import IS_CONTROL, require_value, run_script

BLOCK_BYTES = 4096


def check_promise(cluster, is_witness_lost=False):
    cluster.create_cluster(3, '[storage]\ncheckpoint_interval = "1h"')
    store = cluster.create_store()
    cluster.move_timeline(cluster.locate_object(store)["timeline"], [1, 2, 3])
    cluster.stop_node(3)
    time.sleep(4)
    require_value(cluster.locate_object(store)["leader"] == 1, "node 1 does not lead")
    cluster.fetch_result(store, "incrementCount", node_id=1, request_id="first")
    cluster.processes[2].send_signal(signal.SIGSTOP)
    cluster.kill_node(1)
    cluster.kill_node(2)

    segments = [path for path in sorted((cluster.get_data_directory(2) / "active" / "log").glob("*.log"))
                if len(path.read_bytes().rstrip(b"\0")) > BLOCK_BYTES]
    content = segments[-1].read_bytes().rstrip(b"\0")
    offset = content.find(b"incrementCount", (len(content) - 1) // BLOCK_BYTES * BLOCK_BYTES)
    require_value(offset >= 0, "the commit is not in the last log write of node 2")
    if not IS_CONTROL:
        with open(segments[-1], "r+b") as file:
            # The frame is one block, after its parity.
            file.seek((offset // BLOCK_BYTES - 1) * BLOCK_BYTES)
            file.write(bytes(2 * BLOCK_BYTES))
    if is_witness_lost:
        shutil.rmtree(cluster.get_node_directory(2) / "log-witness", ignore_errors=True)

    cluster.start_node(2)
    cluster.start_node(3)
    _, early_body = cluster.send_until_final(store, "getCount", total_timeout=8)
    cluster.start_node(1)
    time.sleep(3)
    _, body = cluster.send_until_final(store, "getCount")
    _, outcome = cluster.send_request(3, "/v1/outcome", {"ref": store, "id": "first", "timeout_ms": 3000})
    return early_body.get("result", 1) == 1 and body.get("result") == 1, (
        f"expected count=1, or a refusal until node 1 returns; got count={early_body.get('result')} before and "
        f"count={body.get('result')} outcome={outcome.get('outcome')} after its return")


if __name__ == "__main__":
    run_script(check_promise)
