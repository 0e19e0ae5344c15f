"""A turn of release 0.2.0 must not read as `set` to 0 for a field that has kept its map. Needs VATLINE_PREVIOUS_BINARY.

A map loses its last entry, and a later call assigns it to its own field. --control keeps the entry.
"""
import os

from harness import BINARY, IS_CONTROL, Cluster, run_script

SOURCE = """import { Persistent, PersistentMap } from "vatline";
export default class Shop extends Persistent {
  orders = new PersistentMap<string, number>();
  async addOrder() { await this.orders.set("first", 1); }
  async deleteOrder() { await this.orders.delete("first"); }
  closePeriod(isReset: boolean) { this.orders = isReset ? new PersistentMap<string, number>() : this.orders; }
}"""


def check_promise():
    with Cluster(SOURCE, node_count=1, binary=os.environ["VATLINE_PREVIOUS_BINARY"]) as cluster:
        for method in ["addOrder"] if IS_CONTROL else ["addOrder", "deleteOrder"]:
            cluster.fetch_result(cluster.root, method)
        cluster.fetch_result(cluster.root, "closePeriod", False, id="close")
        cluster.stop_node(1)
        cluster.binary = BINARY
        cluster.start_node(1)
        cluster.wait_until_healthy()
        changes = cluster.run_json("record", "root", "--id", "close")[0]["changes"]
    return not changes, f"expected no change, got changes={changes}"


run_script(check_promise)
