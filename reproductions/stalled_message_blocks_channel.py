#!/usr/bin/env python3
"""A handler that needs no lost timeline should run (docs/guarantees.md, promise 5).

An object sends itself a message whose handler calls a vat without a majority. An unrelated object of the same vat then
sends itself a message. --control keeps all nodes running.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 5) as cluster:
        payer, payee = await cluster.create_account([1, 2, 3]), await cluster.create_account([4, 5, 3])
        [bystander] = await cluster.fetch_result(cluster.root, "createAccountsNear", payer, 1)
        cluster.stop_nodes([] if IS_CONTROL else [4, 5])
        await cluster.fetch_result(payer, "sendToSelf", "payout", 0, payee)
        await cluster.fetch_result(bystander, "sendToSelf", "receipt", 0, None)
        deadline = monotonic() + 12
        while not (names := await cluster.fetch_result(bystander, "getFiredNames", endpoint="query")) and monotonic() < deadline:
            await asyncio.sleep(0.2)
        return names == ["receipt"], f"expected the message of an unrelated object to run within 12 s; got firedNames={names}"

run_script(check_product)
