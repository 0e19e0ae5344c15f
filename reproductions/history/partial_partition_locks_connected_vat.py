#!/usr/bin/env python3
"""A vat whose leader reaches every node should keep committing while all timelines have a majority (docs/guarantees.md, promise 5).

Nodes 1 and 2, the majority of a hot object's vat, are cut off from nodes 3 to 5 during sales. Node 6 keeps all of its links.
Calls then use one account each, in the vat that node 6 leads. --control cuts node 6 off from nodes 1 and 2 as well.
"""
import asyncio
import collections
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

ACCOUNT_COUNT = 12


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 6) as cluster:
        await cluster.move_object(0, [3, 4, 5, 1, 2])
        hot_account = await cluster.create_account([1, 2, 3])
        cut_accounts, connected_accounts = [await cluster.fetch_result(cluster.root, "createAccountsNear", await cluster.create_account(node_ids), ACCOUNT_COUNT)
                                            for node_ids in ([4, 5, 3], [6, 4, 3])]
        # The stream's mirror is one of the other vats. The sequencer could reach one that has a replica on node 6.
        used_timelines = [(await cluster.locate_object(account))["timeline"] for account in (hot_account, cut_accounts[0], connected_accounts[0])]
        await asyncio.gather(*(cluster.move_object(timeline, [5, 4, 3]) for timeline in range(1, (await cluster.get_status())["timeline_count"]) if timeline not in used_timelines))
        is_running = True

        async def send_sales(account):
            while is_running:
                await cluster.send_call(account, "addToAll", [account, hot_account], node_id=6, timeout=2)
        tasks = [asyncio.create_task(send_sales(account)) for account in cut_accounts + connected_accounts]
        await asyncio.sleep(3)
        assert (await cluster.get_status())["nodes"][0]["transactions"]["batch_members_total"] > 0, "node 1 has no stream"
        pairs = [pair for left in (1, 2) for right in (3, 4, 5, *[6] * IS_CONTROL) for pair in ((left, right), (right, left))]
        await asyncio.to_thread(cluster.set_drop_rules, [(pairs, "")])
        start_time = monotonic()
        await asyncio.sleep(0.3)
        is_running = False
        await asyncio.gather(*tasks)
        for delay in (5, 15, 30):
            await asyncio.sleep(start_time + delay - monotonic())
            groups = [await asyncio.gather(*(cluster.send_call(account, "addAmount", 1, node_id=6, timeout=2) for account in accounts)) for accounts in (cut_accounts, connected_accounts)]
            print(f"delay={delay} s; codes in the vats of nodes 4 and 6:", [dict(collections.Counter(reply.code for reply in replies)) for replies in groups])
            if not (failed_count := sum(reply.status != 200 for reply in groups[1])):
                break
        status = await cluster.get_status()
        print({name: status[name] for name in ("unavailable_timelines", "leaderless_timeline_count", "prepared_count", "oldest_prepare_age_ms")})
        return not failed_count, f"expected calls on one account of node 6 to commit; got failed_count={failed_count} of {ACCOUNT_COUNT} after delay={delay} s"

run_script(check_product)
