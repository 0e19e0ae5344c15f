#!/usr/bin/env python3
"""A keyed call that timed out through one gateway must not get 429 through another while it may commit (H2).

The first copy computes for 2 s in the only running slot of the leader. Further calls fill the queue, which then
refuses the repeat. --control repeats the call through the same gateway.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  names: string[] = [];
  compute(name: string, stepCount: number) {
    let sum = 0;
    for (let index = 0; index < stepCount; index++) sum += index % 7;
    this.names.push(name);
    return sum;
  }
  getNames() { return this.names; }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 3, "[execution]\nmax_running_transactions = 1\n") as cluster:
        await cluster.move_object(cluster.root, [1, 2, 3])
        await cluster.fetch_result(cluster.root, "getNames", node_id=2)
        calibration = await cluster.send_call(cluster.root, "compute", "calibration", 5_000_000, node_id=2)
        arguments = cluster.root, "compute", "order", int(5_000_000 * 2 / calibration.latency)
        first = await cluster.send_call(*arguments, request_id="order", timeout=0.2, node_id=2)
        others = asyncio.gather(*[cluster.send_call(cluster.root, "getNames", node_id=1) for _ in range(500)])
        await asyncio.sleep(0.3)
        repeat = await cluster.send_call(*arguments, request_id="order", node_id=2 if IS_CONTROL else 3)
        has_refusal = any(reply.code == "overloaded" for reply in await others)
        names = await cluster.fetch_result(cluster.root, "getNames")
        assert first.status == 504 and has_refusal and "order" in names, f"first={first} has_refusal={has_refusal} names={names}"
        return repeat.status in (200, 504), f"expected status=200 or 504 for the repeat of a call that committed; got {repeat}"

run_script(check_product)
