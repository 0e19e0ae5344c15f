"""A node must answer `/v1/call` within its memory budget, also if the result is a legal array of 4,000,000 small numbers.

The call is then repeated by its id on 4 connections, unless --single is given. --control uses `/v1/query`.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

SOURCE = """import { Persistent } from "vatline";
export default class Track extends Persistent {
  renderSamples() { return new Array(4_000_000).fill(1); }
}"""
BUDGET_MIB = 512


class SmallCluster(Cluster):
    def configure_node(self, node_id):
        path = self.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {BUDGET_MIB << 20}\n{path.read_text()}")


def check_promise():
    with SmallCluster(SOURCE) as cluster:
        # The gateway does not execute the call.
        gateway_id = cluster.locate_object(cluster.root)["leader"] % 3 + 1
        options = {"endpoint": "query"} if IS_CONTROL else {"id": "render-1"}

        def count_samples(_=None):
            return len(cluster.fetch_result(cluster.root, "renderSamples", node_id=gateway_id, **options))

        count_samples()
        if "--single" not in sys.argv:
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(count_samples, range(4)))
        peak_mib = int(Path(f"/proc/{cluster.processes[gateway_id].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        return peak_mib <= BUDGET_MIB, f"expected a peak resident size within budget_mib={BUDGET_MIB}, got peak_mib={peak_mib}"


run_script(check_promise)
