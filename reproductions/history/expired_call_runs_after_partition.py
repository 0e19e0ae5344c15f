#!/usr/bin/env python3
"""A request whose timeout passes before it starts must not be executed (L18).

Node 4 forwards calls with timeout_ms=200 to the leader, node 1. Node 4 is cut off from the other nodes for 1 s, and answers 504.
Each call stores the time at which it ran. --control leaves out the partition.
"""
import asyncio
import time

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  times: number[] = [];
  appendTime() { this.times.push(Date.now()); }
  getTimes() { return this.times; }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 4) as cluster:
        await cluster.move_object(cluster.root, [1, 2, 3])
        await cluster.fetch_result(cluster.root, "getTimes", node_id=4)
        for _ in range(3):
            if not IS_CONTROL:
                cluster.set_drop_rules([([pair for peer in (1, 2, 3) for pair in ((4, peer), (peer, 4))], "")])
            send_time = time.time()
            await asyncio.gather(*[cluster.send_call(cluster.root, "appendTime", timeout=0.2, node_id=4) for _ in range(5)])
            await asyncio.sleep(0.8)
            earlier_times = await cluster.fetch_result(cluster.root, "getTimes", endpoint="query", node_id=1)
            cluster.set_drop_rules([])
            await asyncio.sleep(3)
            times = await cluster.fetch_result(cluster.root, "getTimes", endpoint="query", node_id=4)
            if delays := [round(value / 1000 - send_time, 1) for value in times[len(earlier_times):] if value / 1000 > send_time + 0.8]:
                break
        return not delays, f"expected no execution after timeout=0.2s; got start delays {delays} s"

run_script(check_product)
