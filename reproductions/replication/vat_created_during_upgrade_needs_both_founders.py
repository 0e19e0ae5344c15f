"""O7, B1: a vat is available on any 2 of 3 nodes, even if it was created before node 3 had first run this release.

VATLINE_PREVIOUS_BINARY names release 0.2.0. With --control, node 3 runs this release once before the vat is created.
"""
import os
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, run_script

# Exceeds the count of the spare timelines that were founded with all three nodes.
STORE_COUNT = 40


def check_promise(cluster):
    current_binary, harness.BINARY = harness.BINARY, str(Path(os.environ["VATLINE_PREVIOUS_BINARY"]).resolve())
    cluster.create_cluster(3)
    for node_id in (1, 2, 3):
        cluster.stop_node(node_id)
    harness.BINARY = current_binary
    for node_id in (1, 2):
        cluster.start_node(node_id)
    if IS_CONTROL:
        cluster.start_node(3)
        cluster.require_healthy()
        time.sleep(3)
        cluster.stop_node(3)
    time.sleep(5)
    store = [cluster.create_store() for _ in range(STORE_COUNT)][-1]
    cluster.fetch_result(store, "incrementCount")
    replicas = cluster.locate_object(store)["replicas"]
    cluster.kill_node(1)
    cluster.start_node(3)
    status, _ = cluster.send_until_final(store, "incrementCount", total_timeout=25)
    return status == 200, f"expected status=200 with nodes 2 and 3; got status={status} for a vat that was founded with replicas={replicas}"


run_script(check_promise)
