#!/usr/bin/env python3
"""A timer that needs a lost timeline "stalls nothing" (docs/guarantees.md).

Two of five nodes stop, which takes the majority of about 30% of the vats. One payout to each of 400 vats becomes due, and an unrelated
object of the payer's vat then sets a timer. With --control only one node stops.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  schedulePayouts(payees: Ref<Account>[]) { for (const payee of payees) send(getRef(this), { delayMs: 100 }).payAccount(payee, 1); }
  getFiredNames()""")
PAYEE_COUNT = 400


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        payer = await cluster.create_account([1, 2, 3])
        [bystander] = await cluster.fetch_result(cluster.root, "createAccountsNear", payer, 1)
        payees = [await cluster.create_account() for _ in range(PAYEE_COUNT)]
        stopped_ids = [5] if IS_CONTROL else [4, 5]
        cluster.kill_nodes(stopped_ids)
        await asyncio.sleep(3)
        await cluster.fetch_result(payer, "schedulePayouts", payees)
        await asyncio.sleep(3)
        start_time = monotonic()
        await cluster.fetch_result(bystander, "sendToSelf", "timer", 100, None)
        while not await cluster.fetch_result(bystander, "getFiredNames", endpoint="query") and monotonic() < start_time + 90:
            await asyncio.sleep(0.05)
        delay = monotonic() - start_time
        unpaid_count = PAYEE_COUNT + await cluster.fetch_result(payer, "getBalance", endpoint="query")
        assert IS_CONTROL or unpaid_count >= 40, f"only unpaid_count={unpaid_count} payees are lost"
        for node_id in stopped_ids:
            cluster.start_node(node_id)
        restart_time = monotonic()
        while (balance := await cluster.fetch_result(payer, "getBalance", endpoint="query")) > -PAYEE_COUNT and monotonic() < restart_time + 30:
            await asyncio.sleep(0.2)
        return delay < 10 and balance == -PAYEE_COUNT, (
            f"expected an unrelated timer of 100 ms within 10 s, and balance={-PAYEE_COUNT} within 30 s of the restart; "
            f"got delay={delay:.1f} s with unpaid_count={unpaid_count}, and balance={balance} after {monotonic() - restart_time:.1f} s")

run_script(check_product)
