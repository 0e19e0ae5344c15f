#!/usr/bin/env python3
"""Date.now() must be the time at which the execution that commits started, also after several conflicts.

Sales add backdated entries to a ledger. A slow report scans them up to Date.now(), so each of its executions conflicts in a new
range. The time that it returns may precede its answer by only one execution. With --control its range is constant.
"""
import asyncio
import time

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Ledger extends Persistent {
  entries = new PersistentMap<number, number>();
  addEntry() { this.entries.set(Date.now() - 50, 1); }
  async countEntries(end: number) { return (await this.entries.scan({ end, reverse: true, limit: 20 })).length; }
}
export default class Root extends Persistent {
  async createLedger() { return await create(Ledger, [], { newVat: true }); }
  async createReport(ledger: Ref<Ledger>, end: number | null) {
    await ledger.countEntries(end ?? Date.now());
    for (let index = 0; index < 50000000; index++);
    return Date.now();
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        ledger = await cluster.fetch_result(cluster.root, "createLedger")
        duration = min([(await cluster.send_call(cluster.root, "createReport", ledger, None)).latency for _ in range(3)])
        report, sales = asyncio.create_task(cluster.send_call(cluster.root, "createReport", ledger, 10**15 if IS_CONTROL else None)), []
        while not report.done():
            sales.append(asyncio.create_task(cluster.send_call(ledger, "addEntry")))
            await asyncio.sleep(0.02)
        answer_time, reply = time.time(), report.result()
        await asyncio.gather(*sales)
        if reply.status != 200:
            return False, f"expected a commit; got {reply}"
        assert IS_CONTROL or reply.latency > 2.5 * duration, f"the report did not conflict twice: duration={duration:.2f} s reply={reply}"
        age = answer_time - reply.body["result"] / 1000
        # The third execution starts in the second half of the latency, and the second in the first, whatever `duration` is.
        max_age = min(1.5 * duration, float("inf") if IS_CONTROL else reply.latency / 2)
        return age < max_age, f"expected the age of one execution, below max_age={max_age:.2f} s; got age={age:.2f} s"


run_script(check_product)
