"""The console must count a committed dead letter, or mark its count as partial.

The letter's vat loses its majority. --control stops no node.
"""
import urllib.request

from harness import *

SOURCE = """import { Persistent, getRef, send } from "vatline";
export default class Shop extends Persistent {
  order() { send(getRef(this)).payRoyalty(); }
  payRoyalty() { throw new Error("the payee is blocked"); }
}"""


def fetch_letter_count(cluster):
    credential = (cluster.cluster_directory / "operator.credential").read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.get_http_port(1)}/console/api/overview",
                                     headers={"Authorization": f"Bearer {credential}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return json.load(response)["dead_letters"]


def check_promise():
    with Cluster(SOURCE, node_count=5) as cluster:
        cluster.move_object(cluster.root, [5, 4, 3])
        cluster.fetch_result(cluster.root, "order")
        wait_until(lambda: fetch_letter_count(cluster) == {"count": 1, "is_partial": False}, 30, "the dead letter was counted")
        for node_id in [] if IS_CONTROL else [4, 5]:
            cluster.stop_node(node_id)
        time.sleep(5)
        letter_count = fetch_letter_count(cluster)
    return letter_count["count"] == 1 or letter_count["is_partial"], f"expected count=1 or is_partial=True, got {letter_count}"


run_script(check_promise)
