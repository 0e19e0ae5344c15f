#!/usr/bin/env python3
"""Each call runs two ordinary transfers, A to B and B to A, under `Promise.all`. The counters have only `min: 0`, and hold a billion.

`Counter.add` conflicts with no other addition, so concurrent calls must not be executed again. The control awaits the transfers in turn.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Counter, Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = new Counter(1e9, { min: 0 });
  addAmount(amount: number) { this.balance.add(amount); }
}
async function transferAmount(payer: Ref<Account>, payee: Ref<Account>, amount: number) {
  await payer.addAmount(-amount);
  await payee.addAmount(amount);
}
export class Trader extends Persistent {
  async settleTrade(first: Ref<Account>, second: Ref<Account>, isConcurrent: boolean) {
    if (isConcurrent) {
      await Promise.all([transferAmount(first, second, 5), transferAmount(second, first, 7)]);
    } else {
      await transferAmount(first, second, 5);
      await transferAmount(second, first, 7);
    }
  }
}
export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
  createTrader() { return create(Trader, [], { newVat: true }); }
}
"""
CLIENT_COUNT, DURATION_SECONDS = 32, 4


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        accounts = [await cluster.fetch_result(cluster.root, "createAccount") for _ in range(2)]
        traders = [await cluster.fetch_result(cluster.root, "createTrader") for _ in range(CLIENT_COUNT)]
        before, end_time, call_count = await cluster.sum_transaction_metrics(), monotonic() + DURATION_SECONDS, 0

        async def run_client(trader):
            nonlocal call_count
            while monotonic() < end_time:
                await cluster.fetch_result(trader, "settleTrade", *accounts, not IS_CONTROL)
                call_count += 1
        await asyncio.gather(*map(run_client, traders))
        execution_count = (await cluster.sum_transaction_metrics() - before)["executions_total"]
    return execution_count < 1.3 * call_count, f"expected one execution for each of call_count={call_count}; got execution_count={execution_count}"


run_script(check_product)
