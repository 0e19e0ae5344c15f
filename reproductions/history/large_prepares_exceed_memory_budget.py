#!/usr/bin/env python3
"""Large transactions of many nodes must not exceed the memory budget of the one node that leads the vats that they write.

Each of 12 nodes writes 20 MB to another vat of node 1, whose budget is 512 MiB. With --control they do so in turn.
"""
import asyncio
from pathlib import Path

from harness import IS_CONTROL, run_script, start_cluster

WRITER_IDS, MEMORY_LIMIT_MIB = range(4, 16), 512
SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Store extends Persistent {
  documents = new PersistentMap<number, string>();
  addDocuments() { for (let key = 0; key < 200; key++) this.documents.set(key, "d".repeat(100_000)); }
  async fillStore(store: Ref<Store>) { await store.addDocuments(); }
}
export default class Root extends Persistent {
  createAccount() { return create(Store, [], { newVat: true }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, WRITER_IDS[-1]) as cluster:
        cluster.kill_node(1)
        path = cluster.get_node_directory(1) / "node.toml"
        path.write_text(path.read_text().replace(str(1 << 30), str(MEMORY_LIMIT_MIB << 20)))
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(60)
        pairs = [(await cluster.create_account([node_id, 2, 3]), await cluster.create_account([1, 2, 3])) for node_id in WRITER_IDS]
        calls = [cluster.send_until_final(writer, "fillStore", store, node_id=2, total_timeout=120) for writer, store in pairs]
        replies = [await call for call in calls] if IS_CONTROL else await asyncio.gather(*calls)
        status = Path(f"/proc/{cluster.processes[1].pid}/status").read_text()
        peak_mib = int(status.partition("VmHWM:")[2].split()[0]) // 1024
        statuses = {reply.status for reply in replies}
        return peak_mib <= MEMORY_LIMIT_MIB and statuses == {200}, (
            f"expected commits and at most {MEMORY_LIMIT_MIB} MiB; got statuses={statuses} peak_mib={peak_mib} "
            f"max_latency={max(reply.latency for reply in replies):.1f}s")

run_script(check_product)
