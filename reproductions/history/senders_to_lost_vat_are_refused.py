#!/usr/bin/env python3
"""Calls that only send messages to a vat without a majority must keep committing (L17, B6).

The destination has a backlog of slow handlers when two of its three nodes are killed. Once the cluster reports it as
timeline_unavailable, a client makes calls that send to it. --control lets the handlers finish before the kill.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, send, type Ref } from "vatline";
export class Inbox extends Persistent {
  count = 0;
  handleMessage(iterationCount: number) { for (let index = 0; index < iterationCount; index++); this.count += 1; }
  getCount() { return this.count; }
}
export default class Root extends Persistent {
  async createInbox() { return await create(Inbox, [], { newVat: true }); }
  sendMessages(inbox: Ref<Inbox>, messageCount: number, iterationCount: number) {
    for (let index = 0; index < messageCount; index++) send(inbox).handleMessage(iterationCount);
  }
}
"""
MESSAGE_COUNT = 600


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        inbox = await cluster.fetch_result(cluster.root, "createInbox")
        await asyncio.gather(cluster.move_object(cluster.root, [1, 2, 3]), cluster.move_object(inbox, [4, 5, 3]))
        await cluster.fetch_result(cluster.root, "sendMessages", inbox, MESSAGE_COUNT, 2_000_000, node_id=1)
        while await cluster.fetch_result(inbox, "getCount", endpoint="query") < (MESSAGE_COUNT if IS_CONTROL else MESSAGE_COUNT // 5):
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.5)
        cluster.kill_nodes([4, 5])
        kill_time = monotonic()
        reply = await cluster.send_call(inbox, "getCount", endpoint="query", node_id=1)
        assert reply.code == "timeline_unavailable", f"the query of the lost vat got {reply}"
        detection_delay, refusals = monotonic() - kill_time, []
        for _ in range(100):
            reply = await cluster.send_call(cluster.root, "sendMessages", inbox, 10, 1, node_id=1)
            if reply.status != 200:
                refusals.append(f"{monotonic() - kill_time:.1f}s after the kill: {reply}")
            await asyncio.sleep(0.03)
        return not refusals, f"expected 100 commits after detection_delay={detection_delay:.1f}s; got refusal_count={len(refusals)} last={refusals[-1:]}"

run_script(check_product)
