#!/usr/bin/env python3
"""A call that scans maps up to Date.now() must commit while calls add entries under Date.now() (G9: no starvation).

Sales add entries to 6 ledgers in other vats. A report scans the last 20 entries before Date.now() in each.
--control passes the end of the range as an argument.
"""
import asyncio
import random
import time

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Ledger extends Persistent {
  entries = new PersistentMap<string, number>();
  addEntry(id: number) { this.entries.set(`${Date.now()}/${id}`, 1); }
  async recordSale(ledger: Ref<Ledger>, id: number) { await ledger.addEntry(id); }
  async countEntries(endMs: number) { return (await this.entries.scan({ end: `${endMs}`, reverse: true, limit: 20 })).length; }
}
export default class Root extends Persistent {
  async createLedger() { return await create(Ledger, [], { newVat: true }); }
  async createReport(ledgers: Ref<Ledger>[], endMs: number | null) {
    const counts = await Promise.all(ledgers.map((ledger) => ledger.countEntries(endMs ?? Date.now())));
    for (let index = 0; index < 2000000; index++);
    return counts;
  }
}
"""


async def check_product():
    random.seed(1)
    async with start_cluster(SOURCE, 5) as cluster:
        ledgers, is_running = [await cluster.fetch_result(cluster.root, "createLedger") for _ in range(6)], True

        async def record_sales(seller_id):
            while is_running:
                seller, ledger = random.sample(ledgers, 2)
                await cluster.fetch_result(seller, "recordSale", ledger, seller_id)
                await asyncio.sleep(random.uniform(0, 0.04))
        writers = asyncio.gather(*map(record_sales, range(48)))
        await asyncio.sleep(1)
        replies = [await cluster.send_call(cluster.root, "createReport", ledgers, int(time.time() * 1000) if IS_CONTROL else None, timeout=5)
                   for _ in range(3)]
        is_running = False
        await writers
        summary = [f"{reply.code or reply.status} after {reply.latency:.2f}s" for reply in replies]
        return all(reply.status == 200 for reply in replies), f"expected 3 commits within timeout=5 s; got {summary}"

run_script(check_product)
