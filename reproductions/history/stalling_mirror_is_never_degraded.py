#!/usr/bin/env python3
"""A node that stalls should be degraded, and no longer be used as a mirror (docs/replication.md, Degraded nodes).

The leader of a stream's mirror is paused for 400 ms of every 450. It has no replica of any vat that the sales use.
--control sends no sales in the first 12 s of those pauses, so that the node is no active mirror when it judges itself.
"""
import asyncio
import statistics
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 6) as cluster:
        await cluster.move_object(0, [1, 2, 3, 4, 5])
        await cluster.move_object(cluster.root, [6, 4, 5])
        hot_account = await cluster.create_account([1, 2, 3])
        accounts = await cluster.fetch_result(cluster.root, "createAccountsNear", await cluster.create_account([2, 3, 1]), 12)

        async def measure_latency(duration):
            """Returns the 95th percentile of the latency of sales in milliseconds."""
            deadline, latencies = monotonic() + duration, []

            async def send_sales(account):
                while monotonic() < deadline:
                    latencies.append((await cluster.send_until_final(account, "addToAll", [account, hot_account], node_id=2)).latency)
                    await asyncio.sleep(0.03)
            await asyncio.gather(*map(send_sales, accounts))
            print(f"rate={len(latencies) / duration:.0f}/s p95={statistics.quantiles(latencies, n=20)[-1] * 1000:.0f} ms")
            return round(statistics.quantiles(latencies, n=20)[-1] * 1000)
        normal_latency = await measure_latency(5)
        batch_count, mirror_id = max((node["transactions"]["mirrored_batches_total"], node["id"]) for node in (await cluster.get_status())["nodes"])
        assert batch_count and mirror_id > 3, f"mirror_id={mirror_id} has batch_count={batch_count}"

        async def repeat_pauses():
            while True:
                cluster.pause_node(mirror_id)
                await asyncio.sleep(0.4)
                cluster.resume_node(mirror_id)
                await asyncio.sleep(0.05)
        task = asyncio.create_task(repeat_pauses())
        await (asyncio.sleep(12) if IS_CONTROL else measure_latency(12))
        await measure_latency(18)
        latency = await measure_latency(10)
        is_degraded = (await cluster.get_metrics(mirror_id))["vatline_replication_degraded"] == 1
        task.cancel()
        return latency < normal_latency + 150, f"expected about normal_latency={normal_latency} ms after 30 s; got latency={latency} ms, and is_degraded={is_degraded} for node={mirror_id}"

run_script(check_product)
