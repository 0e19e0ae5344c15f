"""A handler that looks up many map entries must commit or leave a dead letter, so that the next message arrives.

The node is otherwise idle, with a budget of 256 MiB. --control looks up a third as many.
"""
import time

from harness import IS_CONTROL, Cluster, run_script

ENTRY_COUNT, TIMEOUT = 180_000, 60
SOURCE = """import { Persistent, PersistentMap, getRef, send } from "vatline";
export default class Shop extends Persistent {
  orders = new PersistentMap<number, string>();
  isNotified = false;
  addOrders(start: number) { for (let key = start; key < start + 5000; key++) this.orders.set(key, "x".repeat(100)); }
  startReport(count: number) { send(getRef(this)).buildReport(count); send(getRef(this)).notifyOwner(); }
  async buildReport(count: number) {
    for (let start = 0; start < count; start += 1000) {
      await Promise.all(Array.from({ length: 1000 }, (_, offset) => this.orders.get(start + offset)));
    }
  }
  notifyOwner() { this.isNotified = true; }
  getStatus() { return this.isNotified; }
}"""


class SmallCluster(Cluster):
    def configure_node(self, node_id):
        path = self.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {256 << 20}\n{path.read_text()}")


def check_promise():
    with SmallCluster(SOURCE, node_count=1) as cluster:
        for start in range(0, ENTRY_COUNT, 5000):
            cluster.fetch_result(cluster.root, "addOrders", start)
        cluster.fetch_result(cluster.root, "startReport", ENTRY_COUNT // 3 if IS_CONTROL else ENTRY_COUNT)
        deadline, is_notified = time.monotonic() + TIMEOUT, False
        while not is_notified and time.monotonic() < deadline:
            time.sleep(0.3)
            is_notified = cluster.post_request("query", {"ref": cluster.root, "method": "getStatus"})[1].get("result")
        errors = [letter["failure"]["message"] for letter in cluster.run_json("dead-letters", "list")]
    return is_notified, f"expected the second message within {TIMEOUT} s, got is_notified={is_notified} dead_letters={errors}"


run_script(check_promise)
