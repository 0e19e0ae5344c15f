#!/usr/bin/env python3
"""Calls whose vats have their majority must keep committing, whatever else is lost.

On 5 nodes, accounts of two vats buy from a hot catalog. Nodes 3, 4 and 5 get SIGKILL, which takes the directory and one of those vats.
The catalog and the other vat keep their majority. --control ends the purchases of the lost vat first.
"""
import asyncio
from pathlib import Path
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster((Path(__file__).parent / "market.ts").read_text(), 5) as cluster:
        async def create_accounts(node_ids):
            first = await cluster.fetch_result(cluster.root, "createAccount", None)
            await cluster.move_object(first, node_ids)
            return [await cluster.fetch_result(cluster.root, "createAccount", first) for _ in range(16)]

        async def buy_until(account, node_id, deadline):
            while monotonic() < deadline:
                await cluster.send_call(account, "buy", catalog, node_id=node_id, timeout=2)

        await cluster.run_command("timeline", "move", 0, "--to", "3,1,2,4,5")
        catalog = await cluster.fetch_result(cluster.root, "createCatalog")
        await cluster.move_object(catalog, [1, 2, 3])
        healthy_accounts, lost_accounts = await create_accounts([2, 1, 3]), await create_accounts([2, 4, 5])
        loads = [buy_until(account, 2, monotonic() + 3.2) for account in healthy_accounts]
        loads += [buy_until(account, 2, monotonic() + (2 if IS_CONTROL else 3.2)) for account in lost_accounts]
        load = asyncio.gather(*loads)
        await asyncio.sleep(3)
        assert (await cluster.sum_transaction_metrics())["batch_members_total"] > 0, "no call used a stream"
        # The directory's leader stops first, so that some batches are pending.
        cluster.pause_node(3)
        await asyncio.sleep(0.15)
        cluster.stop_nodes((3, 4, 5))
        await asyncio.gather(load, asyncio.sleep(5))
        reply = await cluster.send_until_final(catalog, "sell", total_timeout=5, timeout=5)
        return reply.status == 200, f"expected a sale to commit after 5 s, got {reply}"


run_script(check_product)
