#!/usr/bin/env python3
"""A timer that needs a lost timeline "stalls nothing" (docs/guarantees.md).

The directory has no majority, and six timers each create a vat. An unrelated object of their vat then sets a timer.
With --control the six create their objects in the existing vat.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  scheduleOpenings(count: number, newVat: boolean) { while (count-- > 0) send(getRef(this), { delayMs: 100 }).openAccount(newVat); }
  async openAccount(newVat: boolean) { await create(Account, [], newVat ? { newVat: true } : undefined); this.balance++; }
  getFiredNames()""")
OPENING_COUNT = 6


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        # Node 1 has never asked for a vat, so it has no spares.
        await cluster.move_object(cluster.root, [2, 1, 3])
        opener = await cluster.create_account([1, 2, 3])
        [bystander] = await cluster.fetch_result(cluster.root, "createAccountsNear", opener, 1)
        cluster.kill_nodes([3, 4, 5])
        await cluster.fetch_result(opener, "scheduleOpenings", OPENING_COUNT, not IS_CONTROL)
        await asyncio.sleep(3)
        start_time = monotonic()
        await cluster.fetch_result(bystander, "sendToSelf", "timer", 100, None)
        while not await cluster.fetch_result(bystander, "getFiredNames", endpoint="query") and monotonic() < start_time + 90:
            await asyncio.sleep(0.05)
        delay = monotonic() - start_time
        assert IS_CONTROL or await cluster.fetch_result(opener, "getBalance", endpoint="query") < OPENING_COUNT, "the node had enough spares"
        for node_id in (3, 4, 5):
            cluster.start_node(node_id)
        deadline = monotonic() + 40
        while (count := await cluster.fetch_result(opener, "getBalance", endpoint="query")) < OPENING_COUNT and monotonic() < deadline:
            await asyncio.sleep(0.2)
        return delay < 5 and count == OPENING_COUNT, (
            f"expected an unrelated timer of 100 ms within 5 s, and {OPENING_COUNT} openings after the outage; got delay={delay:.1f} s and count={count}")

run_script(check_product)
