"""A move that has returned must not take effect again, and undo a later one.

The node that receives a move to 3 replicas is paused, so the command finishes through another. Then the vat is moved to 5 replicas,
and the node resumes. --control pauses no node.
"""
from pausing_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=7) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        timeline = cluster.locate_object(account)["timeline"]
        path = cluster.cluster_directory / "client.json"
        config = json.loads(path.read_text())
        seeds = [{"id": node_id, "address": ""} for node_id in (6, 7)]
        cluster.run_json("timeline", "move", 0, "--to", "7,6,5,4,3")
        path.write_text(json.dumps({**config, "seeds": seeds}))
        proxies = PausingProxies(cluster)
        for delay_ms in [0.2, 0.4, 0.1, 0.6, 0.3, 1] * 3:
            # The TLS handshake, the hello and the proof of the key take 600 bytes.
            proxies.is_trigger = None if IS_CONTROL else lambda chunk_sizes: sum(chunk_sizes) > 650
            proxies.pause_delay = delay_ms / 1000
            cluster.run_json("timeline", "move", timeline, "--to", "1,2,3")
            proxies.is_trigger = None
            cluster.run_json("timeline", "move", timeline, "--to", "1,2,3,4,5")
            if proxies.paused_node_id:
                proxies.resume_node()
            time.sleep(4)
            replicas = sorted(cluster.locate_object(account)["replicas"])
            if replicas != [1, 2, 3, 4, 5]:
                break
    return replicas == [1, 2, 3, 4, 5], f"expected replicas=[1, 2, 3, 4, 5], got replicas={replicas}"


run_script(check_promise)
