#!/usr/bin/env python3
"""A handler with a legal number of scans and one conflict blocks the protocol thread of each leader in turn, without end.

It finds the latest sale of each of 14,000 rights, and reads a field that another client changes 20 times a second.
Vats that it does not use are called meanwhile. --control changes another field. --scan-count=N sets the number of scans.
"""
import asyncio
import collections
import sys
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, send, type Ref } from "vatline";

export class Ledger extends Persistent {
  sales = new PersistentMap<string, number>();
  rate = 0;
  visitCount = 0;
  report: number | null = null;

  async createReport(rightCount: number) {
    const scans = Array.from({ length: rightCount }, (_, id) => this.sales.scan({ start: `${id}/`, end: `${id}0`, reverse: true, limit: 1 }));
    this.report = (await Promise.all(scans)).flat().length * this.rate;
  }
  getReport() { return this.report; }
  raiseRate() { this.rate++; }
  addVisit() { this.visitCount++; }
}

export default class Root extends Persistent {
  createLedger() { return create(Ledger, [], { newVat: true }); }
  requestReport(ledger: Ref<Ledger>, rightCount: number) { send(ledger).createReport(rightCount); }
}
"""
SCAN_COUNT = next((int(argument.partition("=")[2]) for argument in sys.argv if argument.startswith("--scan-count=")), 14_000)
DURATION, MAX_LATENCY = 40, 1.0


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        ledger, *other_ledgers = [await cluster.fetch_result(cluster.root, "createLedger") for _ in range(4)]
        for other, node_ids in zip(other_ledgers, [[1, 2, 3], [2, 3, 1], [3, 1, 2]]):
            await cluster.move_object(other, node_ids)
        replies, is_running = [], True

        async def call_repeatedly(target, method, results):
            while is_running:
                results.append(await cluster.send_call(target, method))
                await asyncio.sleep(0.05)
        callers = asyncio.gather(call_repeatedly(ledger, "addVisit" if IS_CONTROL else "raiseRate", []),
                                 *(call_repeatedly(other, "addVisit", replies) for other in other_ledgers))
        await cluster.fetch_result(cluster.root, "requestReport", ledger, SCAN_COUNT)
        start_time, report = monotonic(), None
        while report is None and monotonic() < start_time + DURATION:
            await asyncio.sleep(0.2)
            report = (await cluster.send_call(ledger, "getReport", endpoint="query", timeout=3)).result
        elapsed, is_running = monotonic() - start_time, False
        await callers
        logs = [line for node_id in cluster.node_ids for line in (cluster.get_node_directory(node_id) / "node.log").read_text().splitlines()]
        print("\n".join([line[:220] for line in logs if "step" in line][-4:]))
    statuses, max_latency = collections.Counter(reply.status for reply in replies), max(reply.latency for reply in replies)
    return report is not None and set(statuses) == {200} and max_latency < MAX_LATENCY, (
        f"expected the report, and commits of the other vats within {MAX_LATENCY} s; "
        f"got has_report={report is not None} after {elapsed:.1f} s, statuses={dict(statuses)} max_latency={max_latency:.2f} s")

run_script(check_product)
