"""A `timeline move` of release 0.2.0 that has returned must not undo a later move.

The node that receives the move is paused, so the command finishes through another. Then the vat is moved again, and the node resumes.
--control pauses no node.
"""
from request_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=7) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        timeline = cluster.locate_object(account)["timeline"]
        cluster.run_json("timeline", "move", 0, "--to", "1,2,3,4,5")
        cluster.move_object(account, [3, 4, 5])
        path = cluster.cluster_directory / "client.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), "seeds": [{"id": node_id, "address": ""} for node_id in (6, 7)]}))
        proxies = RequestProxies(cluster)
        proxies.min_request_bytes, proxies.run_fault = 60, None if IS_CONTROL else proxies.pause_node
        cluster.run_json("timeline", "move", timeline, "--to", "1,2,3", binary=os.environ["VATLINE_PREVIOUS_BINARY"])
        if proxies.run_fault:
            raise SetupError("no node was paused")
        cluster.run_json("timeline", "move", timeline, "--to", "3,4,5")
        if not IS_CONTROL:
            proxies.resume_node()
        time.sleep(8)
        replicas = sorted(cluster.locate_object(account)["replicas"])
    return replicas == [3, 4, 5], f"expected replicas=[3, 4, 5], got replicas={replicas}"


run_script(check_promise)
