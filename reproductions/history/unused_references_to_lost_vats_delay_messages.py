#!/usr/bin/env python3
"""Transactions that do not touch a lost timeline keep committing (docs/guarantees.md).

Two of five nodes stop, which takes the majority of some of 400 vats. Calls then send 40 messages a second whose handlers only
store a reference to one of those vats. With --control only one node stops.
"""
import asyncio
import collections

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  sendLink(registry: Ref<Account>, ledger: Ref<Account>, account: Ref<Account>) { send(registry).addLink(ledger, account); }
  async addLink(ledger: Ref<Account>, account: Ref<Account>) { await ledger.setLink(String(await ledger.addAmount(1)), account); }
  getFiredNames()""")


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        sender, registry, ledger = [await cluster.create_account(node_ids) for node_ids in ([1, 2, 3], [2, 1, 3], [3, 1, 2])]
        accounts = [await cluster.create_account() for _ in range(400)]
        cluster.kill_nodes([5] if IS_CONTROL else [4, 5])
        await asyncio.sleep(3)
        calls = []
        for account in accounts:
            calls.append(asyncio.create_task(cluster.send_call(sender, "sendLink", registry, ledger, account)))
            await asyncio.sleep(0.025)
        codes = collections.Counter(reply.code or "committed" for reply in await asyncio.gather(*calls))
        await asyncio.sleep(1)
        handled_count = await cluster.fetch_result(ledger, "getBalance", endpoint="query")
        return handled_count >= 0.9 * len(calls), f"expected 90% of {len(calls)} messages to be sent and handled; got {dict(codes)} and handled_count={handled_count}"

run_script(check_product)
