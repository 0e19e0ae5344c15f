#!/usr/bin/env python3
"""Orphaned prepares must be resolved in seconds, and healthy timelines must keep committing (B13, B6).

All five nodes are killed during payments from vat A to vat B. Two restart, so B and the directory have no majority. 10 s later,
each account of A gets a call that uses only that account. --control ends the payments before the kill.
"""
import asyncio

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 5) as cluster:
        payers = await cluster.fetch_result(cluster.root, "createAccountsNear", await cluster.create_account([1, 2, 3]), 64)
        payee, is_done = await cluster.create_account([4, 5, 3]), False

        async def repeat_payments(payer):
            while not is_done:
                await cluster.send_call(payer, "payAccount", payee, 1, timeout=2, node_id=1)
        tasks = [asyncio.create_task(repeat_payments(payer)) for payer in payers]
        await asyncio.sleep(2)
        is_done = IS_CONTROL
        await asyncio.sleep(2)
        # As in a power loss, the nodes do not stop in the same millisecond.
        cluster.pause_node(4)
        await asyncio.sleep(0.04)
        cluster.stop_nodes(cluster.node_ids)
        is_done = True
        await asyncio.gather(*tasks)
        for node_id in (1, 2):
            cluster.start_node(node_id)
        await asyncio.sleep(10)
        await cluster.locate_object(payers[0])
        blocked = [reply for reply in await asyncio.gather(*(cluster.send_call(payer, "addAmount", 1, timeout=5) for payer in payers)) if reply.status != 200]
        return not blocked, f"expected {len(payers)} usable accounts in the healthy vat; got blocked_count={len(blocked)} {blocked[0] if blocked else ''}"

run_script(check_product)
