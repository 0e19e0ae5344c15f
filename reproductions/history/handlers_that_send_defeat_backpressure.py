#!/usr/bin/env python3
"""Calls that send faster than a vat's handlers run are refused, so that their messages wait about 1 s (docs/overload.md).

Each order's handler sends two further messages to its own vat. With --control the call sends all three itself.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, getRef, send } from "vatline";

export default class Shop extends Persistent {
  pendingCount = 0;
  sendSteps(count: number, successorCount: number) {
    this.pendingCount += count;
    for (let index = 0; index < count; index++) send(getRef(this)).runStep(successorCount);
  }
  runStep(successorCount: number) {
    for (let index = 0; index < 40_000; index++);
    this.pendingCount--;
    this.sendSteps(successorCount, 0);
  }
  getPendingCount() { return this.pendingCount; }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        deadline = monotonic() + 24

        async def send_orders():
            while monotonic() < deadline:
                await cluster.send_call(cluster.root, "sendSteps", *((3, 0) if IS_CONTROL else (1, 2)))
                await asyncio.sleep(0.02)
        senders, samples = asyncio.gather(*(send_orders() for _ in range(48))), []
        while not senders.done():
            await asyncio.sleep(2)
            samples.append(await cluster.fetch_result(cluster.root, "getPendingCount", endpoint="query"))
        while (count := await cluster.fetch_result(cluster.root, "getPendingCount", endpoint="query")) and monotonic() < deadline + 15:
            await asyncio.sleep(0.2)
        assert max(samples) > 100, f"the handlers kept up: samples={samples}"
        return count == 0, f"expected no backlog 15 s after the load; got pending_count={count} after {monotonic() - deadline:.0f} s, samples={samples}"

run_script(check_product)
