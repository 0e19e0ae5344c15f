"""A deploy that has returned must not take effect again, on top of a later one.

The node that receives the deploy of rate=20 is paused, so the command finishes through another. Then rate=30 is deployed, and the
node resumes. --control pauses no node.
"""
from pausing_proxy import *

SOURCE = """import { Persistent } from "vatline";
export default class Royalties extends Persistent { getRate() { return RATE; } }"""
PAUSE_DELAYS_MS = [1, 2, 0.5, 3, 5, 1, 2, 8]


def check_promise():
    with Cluster(SOURCE.replace("RATE", "10")) as cluster:
        proxies = PausingProxies(cluster)
        for round_number, delay_ms in enumerate(PAUSE_DELAYS_MS, 1):
            # Only the bundle is this large.
            proxies.is_trigger = None if IS_CONTROL else lambda chunk_sizes: chunk_sizes[-1] > 500
            proxies.pause_delay = delay_ms / 1000
            for rate in (20, 30):
                cluster.deploy_source(SOURCE.replace("RATE", str(rate)))
            node_id = 1 if proxies.paused_node_id != 1 else 2
            rates = [cluster.fetch_result(cluster.root, "getRate", node_id=node_id)]
            if not IS_CONTROL:
                proxies.resume_node()
            time.sleep(3)
            rates.append(cluster.fetch_result(cluster.root, "getRate", node_id=node_id))
            version, expected_version = cluster.run_json("status")["deploy"], 1 + 2 * round_number
            is_correct = (rates, version) == ([30, 30], expected_version)
            if not is_correct:
                break
    return is_correct, (
        f"expected rates=[30, 30] and version={expected_version}, got rates={rates} and version={version} with delay_ms={delay_ms}")


run_script(check_promise)
