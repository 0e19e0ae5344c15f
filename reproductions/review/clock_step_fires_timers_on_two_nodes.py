"""In a cluster of two running nodes, a step of one clock must fire no timer early. With --control, no clock steps."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

DAY_SECONDS = 86_400
SOURCE = """
import { Persistent, getRef, send } from "vatline";

export default class License extends Persistent {
  isExpired = false;
  scheduleExpiry(delayMs: number) { send(getRef(this), { delayMs }).expire(); return true; }
  scheduleWakeup() { send(getRef(this), { delayMs: 1500 }).hasExpired(); return true; }
  expire() { this.isExpired = true; }
  hasExpired() { return this.isExpired; }
}
"""


async def check_product():
    async with start_cluster(SOURCE, node_count=2, memory_limit_mib=1024, clock_node_ids=[1, 2]) as cluster:
        await cluster.fetch_result(cluster.root, "scheduleExpiry", DAY_SECONDS * 1000)
        for node_id in (1, 2):
            await asyncio.sleep(2)
            # A short timer makes the leader look at the pending one.
            await cluster.fetch_result(cluster.root, "scheduleWakeup")
            cluster.set_clock_offset(node_id, 0 if IS_CONTROL else 2 * DAY_SECONDS)
            await asyncio.sleep(3)
            if await cluster.fetch_result(cluster.root, "hasExpired", endpoint="query"):
                return False, f"expected a pending timer for delay={DAY_SECONDS} s, got its handler after the step of node_id={node_id}"
            cluster.set_clock_offset(node_id, 0)
        return True, "expected a pending timer, got a pending timer"


run_script(check_product)
