"""A move whose command has ended must not undo a later one.

The node that receives a move to 3 replicas is paused, and the waiting command is interrupted. Then the vat is moved to 5 replicas, and
the node resumes. --control resumes the node before the second move.
"""
from request_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=7) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        timeline = cluster.locate_object(account)["timeline"]
        path = cluster.cluster_directory / "client.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), "seeds": [{"id": node_id, "address": ""} for node_id in (6, 7)]}))
        proxies = RequestProxies(cluster)
        proxies.interrupt_command(100, "timeline", "move", timeline, "--to", "1,2,3")
        if IS_CONTROL:
            proxies.resume_node()
            time.sleep(3)
        cluster.run_json("timeline", "move", timeline, "--to", "1,2,3,4,5")
        if not IS_CONTROL:
            proxies.resume_node()
        time.sleep(6)
        replicas = sorted(cluster.locate_object(account)["replicas"])
    return replicas == [1, 2, 3, 4, 5], f"expected replicas=[1, 2, 3, 4, 5], got replicas={replicas}"


run_script(check_promise)
