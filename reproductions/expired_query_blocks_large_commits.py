#!/usr/bin/env python3
"""While a call writes 16 MB, queries that look up 100 long keys time out on the same node. Afterwards the cluster is idle.

A further call of 16 MB must then commit. In the control the queries look up short keys.
"""
import asyncio
import collections

from harness import IS_CONTROL, Cluster, run_script

SOURCE = """
import { Persistent, PersistentMap, create } from "vatline";
export class Store extends Persistent {
  entries = new PersistentMap<string, string>();
  writeEntries(count: number, text: string) { for (let index = 0; index < count; index++) this.entries.set(`entry-${index}`, text.repeat(100_000)); }
  async countKeys(count: number, keyLength: number) {
    const prefix = "k".repeat(keyLength);
    return (await Promise.all(Array.from({ length: count }, (_, index) => this.entries.has(prefix + index)))).filter(Boolean).length;
  }
}
export default class Root extends Persistent {
  createStore() { return create(Store, [], { newVat: true }); }
}
"""
MEMORY_MIB, ENTRY_COUNT, KEY_COUNT, KEY_LENGTH = 256, 160, 100, 10 if IS_CONTROL else 3000


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    for node_id in (1, 2, 3):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    written_store, read_store = [await cluster.fetch_result(cluster.root, "createStore") for _ in range(2)]
    for store in (written_store, read_store):
        await cluster.move_object(store, [1, 2, 3])
    query_replies = []

    async def send_queries():
        while True:
            query_replies.append(await cluster.send_call(read_store, "countKeys", KEY_COUNT, KEY_LENGTH, endpoint="query", timeout=0.05, node_id=1))
            await asyncio.sleep(0.01)
    query_task = asyncio.create_task(send_queries())
    for text in "abc":
        print("write beside queries:", await cluster.send_until_final(written_store, "writeEntries", ENTRY_COUNT, text, total_timeout=5))
    query_task.cancel()
    print("queries:", dict(collections.Counter(reply.code or "result" for reply in query_replies)))
    await asyncio.sleep(12)
    metrics = await cluster.get_metrics(1)
    running_count, used_mib = metrics["vatline_transactions_running_transaction_count"], int(metrics["vatline_server_memory_used_bytes"]) >> 20
    reply = await cluster.send_until_final(written_store, "writeEntries", ENTRY_COUNT, "d", total_timeout=15)
    return reply.status == 200 and not running_count, f"expected a commit on an idle node; got {reply} with running_transaction_count={running_count:.0f} and used_mib={used_mib}"


run_script(check_product)
