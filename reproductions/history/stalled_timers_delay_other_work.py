#!/usr/bin/env python3
"""A timer that needs a lost timeline "stalls nothing" (docs/guarantees.md).

Many payouts of a healthy vat become due while their payee's vat has no majority. An unrelated object of that vat then sends
messages to itself. With --control the payee is in the healthy vat.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  schedulePayouts(count: number, payee: Ref<Account> | null) { while (count-- > 0) this.sendToSelf("payout", 100, payee); }
  getFiredNames()""")


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        payer, payee = await cluster.create_account([1, 2, 3]), await cluster.create_account([4, 5, 3])
        bystander, local_payee = await cluster.fetch_result(cluster.root, "createAccountsNear", payer, 2)
        cluster.kill_nodes([4, 5])
        for _ in range(6):
            await cluster.fetch_result(payer, "schedulePayouts", 5000, local_payee if IS_CONTROL else payee)
        await asyncio.sleep(3)
        delays = []
        for index in range(4):
            start_time = monotonic()
            await cluster.fetch_result(bystander, "sendToSelf", "message", 0, None)
            while len(await cluster.fetch_result(bystander, "getFiredNames", endpoint="query")) <= index and monotonic() < start_time + 60:
                await asyncio.sleep(0.05)
            delays.append(round(monotonic() - start_time, 2))
            await asyncio.sleep(2.5)
        # The first message waits for the first execution of each timer, as it would without the loss.
        return sorted(delays[1:])[1] < 1, f"expected an unrelated object's messages after the first to arrive within 1 s; got delays={delays}"

run_script(check_product)
