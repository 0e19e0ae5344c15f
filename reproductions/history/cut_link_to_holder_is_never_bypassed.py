#!/usr/bin/env python3
"""Transactions must pass around one cut link after 0.3 s (G24).

One sequential client pays between two accounts, on nodes 1 to 3 and 4 to 6 of 16. The trigger is one cut link, between the payee's
leader and a node with which it shares no timeline. That node hosts neither account, and is a holder of their votes.
--control cuts no link.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

CALL_COUNT = 12
# A participant starts its recovery after 0.6 s.
MIN_SLOW_LATENCY = 0.55
# A margin for a busy machine.
MAX_SLOW_COUNT = 3
# A round can end early by chance, when the root chooses another holder.
ROUND_COUNT = 5


async def get_frame_count(cluster, node_id):
    return sum(value for name, value in (await cluster.get_metrics(node_id)).items() if name.endswith("frames_received_total"))


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 16) as cluster:
        payer, payee = await cluster.create_account([1, 2, 3]), await cluster.create_account([4, 5, 6])
        locations = [await cluster.locate_object(timeline) for timeline in range((await cluster.get_status())["timeline_count"])]
        peer_ids = {node_id for location in locations if 4 in location["replicas"] for node_id in location["replicas"]}
        send_payment = lambda: cluster.send_call(payer, "payAccount", payee, 1, node_id=1)

        async def find_unrelated_holder():
            for _ in range(30):
                # After an idle time, the root chooses a holder again. It is the node that receives the most frames.
                await asyncio.sleep(0.8)
                earlier_counts = {node_id: await get_frame_count(cluster, node_id) for node_id in cluster.node_ids[6:]}
                for _ in range(100):
                    await send_payment()
                _, holder_id = max([(await get_frame_count(cluster, node_id) - count, node_id) for node_id, count in earlier_counts.items()])
                if holder_id not in peer_ids:
                    return holder_id
            raise AssertionError(f"every holder shared a timeline with node 4: peer_ids={peer_ids}")

        slow_calls, call_count = [], 0
        while len(slow_calls) <= MAX_SLOW_COUNT and call_count < ROUND_COUNT * CALL_COUNT:
            holder_id = await find_unrelated_holder()
            cluster.set_drop_rules([] if IS_CONTROL else [([(4, holder_id), (holder_id, 4)], "")])
            cut_time = monotonic()
            while monotonic() < cut_time + 0.6:
                await send_payment()
            replies = [await send_payment() for _ in range(CALL_COUNT)]
            slow_calls += [(reply.status, round(reply.latency, 2)) for reply in replies if reply.status != 200 or reply.latency >= MIN_SLOW_LATENCY]
            call_count += CALL_COUNT
            cluster.set_drop_rules([])
        return len(slow_calls) <= MAX_SLOW_COUNT, f"expected no slow call from 0.6 s after the cut; got {len(slow_calls)} of {call_count}: {slow_calls}"

run_script(check_product)
