#!/usr/bin/env python3
"""Date.now() must be the time at which the execution that commits started, also after several conflicts.

Sales add backdated entries to a ledger. A slow report scans them up to Date.now(), so each of its executions conflicts in a new
range. Each execution logs its time, and no two may have the same. With --control its range is constant.
"""
import asyncio
import re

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
    for (let index = 0; index < 8000000; index++);
    console.log(`report_time=${Date.now()}`);
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        ledger = await cluster.fetch_result(cluster.root, "createLedger")
        report, sales = asyncio.create_task(cluster.send_call(cluster.root, "createReport", ledger, 10**15 if IS_CONTROL else None)), []
        while not report.done():
            sales.append(asyncio.create_task(cluster.send_call(ledger, "addEntry")))
            await asyncio.sleep(0.02)
        await asyncio.gather(*sales)
        _, logs, _ = await cluster.run_command("logs")
        times = re.findall(r"report_time=(\d+)", logs)
        assert len(times) >= (1 if IS_CONTROL else 3), f"the report did not conflict twice: times={times} reply={report.result()}"
        has_held = report.result().status == 200 and len(set(times)) == len(times)
        return has_held, f"expected a commit, and a new time in each execution; got {report.result()} times={times}"

run_script(check_product)
