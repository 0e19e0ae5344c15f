"""An outcome request must get `committed` or `aborted` (docs/guarantees.md, promise 4).

A call commits while node 3 is down. The other two nodes are then killed, and node 3 starts. With --control they keep running.
"""
import time

from harness import IS_CONTROL, NO_RESPONSE, Cluster, run_script


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source("export default class Root extends Persistent { count = 0; addSale() { this.count++; } }")
        cluster.kill_node(3)
        request = {"ref": cluster.root["$ref"], "id": cluster.call_method(cluster.root, "addSale").body["id"], "timeout_ms": 10_000}
        for node_id in [] if IS_CONTROL else [1, 2]:
            cluster.kill_node(node_id)
        cluster.start_node(3)
        deadline = time.monotonic() + 60
        while (reply := cluster.post_request("outcome", request, 3)).status == NO_RESPONSE:
            assert time.monotonic() < deadline, "node 3 does not answer"
            time.sleep(0.2)
        return reply.body.get("outcome") == "committed", f"expected outcome=committed, got body={reply.body}"


run_script(check_promise)
