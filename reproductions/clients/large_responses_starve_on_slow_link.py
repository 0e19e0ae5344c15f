"""Concurrent queries with large results must make progress on a link of 5 Mbit/s. Needs root.

30 results of 3 MB exceed `max_client_buffer_bytes`, here the 64 MiB that a budget of 512 MiB allows. --control sends 10 queries.
"""
import subprocess

from harness import IS_CONTROL, Cluster, enter_network_namespace, run_script

SOURCE = """import { Persistent } from "vatline";
export default class Library extends Persistent {
  getDocument() { return "x".repeat(3_000_000); }
}"""
PROGRAM = """const client = new vatline.Client(config, { timeoutMs: 30_000 });
const library = client.query(client.getRef(process.argv[2]));
const queries = Array.from({ length: Number(process.argv[3]) }, () => library.getDocument());
console.log(await Promise.any(queries).then(() => "answer", ({ errors }) => errors[0].code));
process.exit();"""


def check_promise():
    with Cluster(SOURCE, node_count=1, configuration=f"[network]\nmax_client_buffer_bytes = {64 << 20}") as cluster:
        for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root tbf rate 5mbit burst 64kb latency 30ms"):
            subprocess.run(command.split(), check=True)
        result = cluster.run_javascript(PROGRAM, cluster.root, 10 if IS_CONTROL else 30).strip()
    return result == "answer", f"expected at least one answer within 30 s, got result={result}"


enter_network_namespace()
run_script(check_promise)
