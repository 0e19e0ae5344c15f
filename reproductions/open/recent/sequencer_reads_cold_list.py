#!/usr/bin/env python3
"""One call of a hot object follows a linked list of 300 uncached objects in its vat. Each read of the disk takes 5 ms. No node fails.

Only that call may wait for the disk, and no node may be suspected. In the control the list has 5 objects.
"""
import asyncio
import os
import signal
import sys
from pathlib import Path

import harness
from harness import IS_CONTROL, Cluster, run_script

sys.path.insert(0, str(Path(harness.__file__).parent / "open/stress"))
from stress_support import build_slow_disk

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Page extends Persistent {
  content: string;
  constructor(public next: Ref<Page> | null, byteCount: number) { super(); this.content = "x".repeat(byteCount); }
  getNext() { return this.next; }
}
export class Event extends Persistent {
  head: Ref<Page> | null = null;
  serial = 0;
  async addPages(count: number, byteCount: number) { for (let index = 0; index < count; index++) this.head = await create(Page, [this.head, byteCount]); }
  async sellTicket(countsPages: boolean) {
    const serial = ++this.serial;
    let pageCount = 0;
    for (let page = countsPages ? this.head : null; page; page = await page.getNext()) pageCount++;
    return [serial, pageCount];
  }
}
export class Buyer extends Persistent {
  ticket: number[] = [];
  async buyTicket(event: Ref<Event>, countsPages: boolean) { return this.ticket = await event.sellTicket(countsPages); }
}
export default class Root extends Persistent {
  createEvent() { return create(Event, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}
"""
MEMORY_MIB, PAGE_COUNT, PAGE_BYTES, READ_DELAY = 256, 5 if IS_CONTROL else 300, 20_000, float(os.environ.get("READ_DELAY", 0.005))


async def check_product():
    environment, set_delays = build_slow_disk()
    cluster = Cluster(node_environments=dict.fromkeys((1, 2, 3), environment))
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    for node_id in (1, 2, 3):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"shard_count = 1\nmemory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(20)]
    await cluster.move_object(event, [1, 2, 3])
    await cluster.move_object(buyers[0], [2, 3, 1])
    for _ in range(PAGE_COUNT // 5):
        await cluster.fetch_result(event, "addPages", 5, PAGE_BYTES)
    # Later writes cause checkpoints, and the restart empties the caches.
    other_event = await cluster.fetch_result(cluster.root, "createEvent")
    for _ in range(30):
        await cluster.fetch_result(other_event, "addPages", 5, 200_000)
    await cluster.upgrade_binary(signal.SIGTERM)
    await cluster.move_object(event, [1, 2, 3])
    await cluster.move_object(buyers[0], [2, 3, 1])
    is_running, latencies = True, []

    async def run_client(buyer):
        while is_running:
            latencies.append((await cluster.send_until_final(buyer, "buyTicket", event, False, total_timeout=20)).latency)

    async def count_suspicions():
        return sum([int((await cluster.get_metrics(node_id)).get("vatline_replication_suspicions_total", 0)) for node_id in cluster.node_ids])
    clients = asyncio.gather(*map(run_client, buyers[1:]))
    await asyncio.sleep(2)
    set_delays(0, READ_DELAY)
    await asyncio.sleep(1)

    async def count_blocking_reads():
        return int((await cluster.get_metrics(1))["vatline_replication_blocking_reads_total"])
    previous_count, previous_read_count = await count_suspicions(), await count_blocking_reads()
    latencies.clear()
    print(await cluster.send_until_final(buyers[0], "buyTicket", event, True, total_timeout=30))
    await asyncio.sleep(1)
    is_running = False
    await clients
    suspicion_count, read_count = await count_suspicions() - previous_count, await count_blocking_reads() - previous_read_count
    return read_count < 10, (f"expected under 10 reads that block the protocol thread; got {read_count}, suspicion_count={suspicion_count}, "
                             f"and a latency of other calls of up to {max(latencies):.1f} s")


run_script(check_product)
