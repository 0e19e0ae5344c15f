#!/usr/bin/env python3
"""Without the directory's majority, calls and queries in existing vats work (docs/cluster-management.md).

Once a second, a call that needs over 5 ms of CPU time tries to create a vat. Another vat of the node gets queries of the same length.
With --control the calls create their objects in the existing vat.
"""
import asyncio
import collections

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  computeReport() { for (let index = 0; index < 2_000_000; index++); }
  async openAccount(newVat: boolean) { this.computeReport(); await create(Account, [], { newVat }); }
  getFiredNames()""")


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        # Node 1 has never asked for a vat, so it has no spares.
        await cluster.move_object(cluster.root, [2, 1, 3])
        bystander, *openers = [await cluster.create_account([1, 2, 3]) for _ in range(6)]
        cluster.kill_nodes([3, 4, 5])
        await asyncio.sleep(2)
        openings, reports = [], []
        for index in range(20):
            openings.append(asyncio.create_task(cluster.send_call(openers[index % len(openers)], "openAccount", not IS_CONTROL)))
            await asyncio.sleep(0.5)
            reports.append(asyncio.create_task(cluster.send_call(bystander, "computeReport", endpoint="query")))
            await asyncio.sleep(0.5)
        openings, reports = await asyncio.gather(*openings), await asyncio.gather(*reports)
        assert IS_CONTROL or sum(reply.status != 200 for reply in openings) > 10, "the node had enough spares"
        codes = collections.Counter(reply.code or ("answered" if reply.latency < 2 else "late") for reply in reports)
        return codes["answered"] == len(reports), f"expected each query to be answered within 2 s; got {dict(codes)}, max_latency={max(reply.latency for reply in reports):.1f} s"

run_script(check_product)
