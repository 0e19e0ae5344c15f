"""The memory of other work must not decide whether a handler with many lookups commits or becomes a dead letter.

The budget is 256 MiB. The handler runs on an idle node, and again while unfinished HTTP uploads hold memory. --control omits the uploads.
"""
import socket
import time

from harness import IS_CONTROL, Cluster, run_script, wait_until

ENTRY_COUNT, UPLOAD_COUNT, UPLOAD_BYTES = 110_000, 70, 250_000
SOURCE = """import { Persistent, PersistentMap, getRef, send } from "vatline";
export default class Shop extends Persistent {
  orders = new PersistentMap<number, string>();
  reportCount = 0;
  addOrders(start: number) { for (let key = start; key < start + 5000; key++) this.orders.set(key, "x".repeat(100)); }
  startReport(count: number) { send(getRef(this)).buildReport(count); }
  async buildReport(count: number) {
    for (let start = 0; start < count; start += 1000) {
      await Promise.all(Array.from({ length: 1000 }, (_, offset) => this.orders.get(start + offset)));
    }
    Array.from({ length: 56 }, () => new Uint8Array(1 << 20));
    this.reportCount++;
  }
  getReportCount() { return this.reportCount; }
}"""


class SmallCluster(Cluster):
    def configure_node(self, node_id):
        path = self.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {256 << 20}\n{path.read_text()}")


def start_upload(cluster):
    upload = socket.create_connection(("127.0.0.1", cluster.get_http_port(1)))
    upload.sendall(f"POST /v1/call HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {UPLOAD_BYTES + 1}\r\n\r\n".encode() + b" " * UPLOAD_BYTES)
    return upload


def list_outcomes(cluster):
    report_count = cluster.post_request("query", {"ref": cluster.root, "method": "getReportCount"})[1].get("result", 0)
    return ["committed"] * report_count + [letter["failure"]["code"] for letter in cluster.run_json("dead-letters", "list")]


def check_promise():
    with SmallCluster(SOURCE, node_count=1) as cluster:
        for start in range(0, ENTRY_COUNT, 5000):
            cluster.fetch_result(cluster.root, "addOrders", start)
        time.sleep(15)  # Checkpoints end.
        for index, upload_count in enumerate([0, 0 if IS_CONTROL else UPLOAD_COUNT]):
            uploads = [start_upload(cluster) for _ in range(upload_count)]
            cluster.fetch_result(cluster.root, "startReport", ENTRY_COUNT)
            time.sleep(8)
            for upload in uploads:
                upload.close()
            wait_until(lambda: len(list_outcomes(cluster)) > index, 60, "the end of the handler")
        outcomes = list_outcomes(cluster)
    return outcomes[0] == outcomes[1], f"expected two equal outcomes, got {outcomes}"


run_script(check_promise)
