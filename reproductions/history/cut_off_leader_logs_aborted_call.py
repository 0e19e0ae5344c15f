#!/usr/bin/env python3
"""The `console` output of a discarded run never leaves it (docs/guarantees.md).

A vat's leader executes a call just after it is cut off from its followers, which then elect another leader. With --control no link is cut.
"""
import asyncio
import json

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  logDeposit(amount: number) { console.log(`balance=${this.addAmount(amount)}`); return this.balance; }
  getFiredNames()""")


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        account = await cluster.create_account([1, 2, 3])
        balances = [await cluster.fetch_result(account, "logDeposit", 1, node_id=1)]
        cluster.set_drop_rules([] if IS_CONTROL else [([(1, 2), (1, 3), (2, 1), (3, 1)], "")])
        reply = await cluster.send_call(account, "logDeposit", 100, request_id="order", timeout=2, node_id=1)
        outcome = await cluster.post_request("outcome", {"ref": account["$ref"], "id": "order"}, 2)
        assert outcome.body.get("outcome") == ("committed" if IS_CONTROL else "aborted"), f"outcome={outcome}"
        balances += [reply.result] * IS_CONTROL + [await cluster.fetch_result(account, "logDeposit", 1, node_id=2)]
        cluster.set_drop_rules([])
        assert await cluster.wait_until_healthy(30)
        await asyncio.sleep(1)
        lines = [record["text"] for record in json.loads((await cluster.run_command("logs"))[1])]
        expected = [f"balance={balance}" for balance in balances]
        return lines == expected, f"expected lines={expected}; got {lines}"

run_script(check_product)
