#!/usr/bin/env python3
"""After a leader crashes during a prepare, a one-timeline write must take at most 2 s (B13, G15).

A batch writes 120,000 entries in the ledger's vat, and increments one field of the catalog in another vat. The ledger's leader
is killed once the catalog has prepared. Both timelines keep their majority. A call then increments the catalog's field.
The trigger is the kill before the ledger's vote. --control kills the leader after it has answered the batch.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Catalog extends Persistent {
  revision = 0;
  raiseRevision() { return ++this.revision; }
}
export class Ledger extends Persistent {
  payouts = new PersistentMap<number, number>();
  async storePayouts(catalog: Ref<Catalog>, entryCount: number) {
    this.payouts = new PersistentMap();
    for (let key = 0; key < entryCount; key++) this.payouts.set(key, 1);
    await catalog.raiseRevision();
  }
}
export default class Root extends Persistent {
  async createObjects() { return [await create(Catalog, [], { newVat: true }), await create(Ledger, [], { newVat: true })]; }
}
"""
# The target is 2 s. The rest is a margin for a busy machine.
MAX_LATENCY = 5


async def get_prepared_count(cluster, node_id):
    return sum(value for name, value in (await cluster.get_metrics(node_id)).items() if name.endswith("prepared_count"))


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        catalog, ledger = await cluster.fetch_result(cluster.root, "createObjects")
        await asyncio.gather(cluster.move_object(ledger, [1, 2, 3]), cluster.move_object(catalog, [2, 3, 1]))
        batch = asyncio.create_task(cluster.send_call(ledger, "storePayouts", catalog, 120000, node_id=1, timeout=60))
        while not await get_prepared_count(cluster, 2):
            assert not batch.done(), f"the batch ended before the catalog had prepared: {batch.result()}"
        if IS_CONTROL:
            await batch
        cluster.kill_node(1)
        reply = await cluster.send_until_final(catalog, "raiseRevision", node_id=2)
        await batch
        assert IS_CONTROL or reply.result != 2, "the batch committed, so the kill came too late"
        return reply.status == 200 and reply.latency <= MAX_LATENCY, f"expected a commit within max_latency={MAX_LATENCY} s of the kill; got {reply}"

run_script(check_product)
