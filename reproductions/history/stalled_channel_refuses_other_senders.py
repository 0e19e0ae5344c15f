#!/usr/bin/env python3
"""The senders of a stalled channel "keep committing until their outbox is full", and so do calls that touch no lost timeline (docs/guarantees.md).

One vat's messages to a receiver wait behind a handler that needs a lost vat. Another vat of the same node sends the receiver
two batches of work a second, which it handles in time. With --control the first handler needs no lost vat.
"""
import asyncio
import collections
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  sendPayout(receiver: Ref<Account>, payee: Ref<Account>) { send(receiver).handleMessage("payout", payee); }
  sendWork(receiver: Ref<Account>, iterationCount: number) { send(receiver).runWork(iterationCount); }
  runWork(iterationCount: number) { for (let index = 0; index < iterationCount; index++); }
  getFiredNames()""")
WORK_SECONDS = 0.15


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        payer, bystander, receiver, payee = [await cluster.create_account(node_ids) for node_ids in ([1, 2, 3], [1, 2, 3], [2, 1, 3], [4, 5, 3])]
        latency = min([(await cluster.send_until_final(receiver, "runWork", 10_000_000)).latency for _ in range(3)])
        cluster.kill_nodes([4, 5])
        await cluster.fetch_result(payer, "sendPayout", receiver, bystander if IS_CONTROL else payee)
        start_time, codes = monotonic(), collections.defaultdict(collections.Counter)

        async def send_work(name, sender, iteration_count, interval):
            while monotonic() < start_time + 25:
                reply = await cluster.send_call(sender, "sendWork", receiver, iteration_count)
                if monotonic() > start_time + 5:
                    codes[name][reply.code or "committed"] += 1
                await asyncio.sleep(interval)

        await asyncio.gather(send_work("payer", payer, 0, 0.1), send_work("bystander", bystander, int(10_000_000 * WORK_SECONDS / latency), 0.5))
        is_correct = all(counts["committed"] >= 0.9 * counts.total() for counts in codes.values())
        return is_correct, f"expected 90% of each sender's calls to commit; got { {name: dict(counts) for name, counts in codes.items()} }"

run_script(check_product)
