#!/usr/bin/env python3
"""The locks of a failed leader's calls end within about 2 s (docs/guarantees.md, "Recovery times").

A long call conflicts once, and reserves a field of another vat for its second execution. Its leader is then killed.
With --control the leader is killed during the first execution, which has no reservation.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentList, create, type Ref } from "vatline";

export class Account extends Persistent {
  balance = 0;
  members = new PersistentList<Ref<Account>[]>();
  addAmount(amount: number) { return (this.balance += amount); }
  getBalance() { return this.balance; }
  async addMembers(count: number) { await this.members.append(await Promise.all(Array.from({ length: count }, () => create(Account, [])))); }
  async closeYear(payee: Ref<Account>, iterationCount: number) {
    await payee.addAmount(1);
    for (const members of await this.members.slice()) for (const member of members) await member.getBalance();
    for (let index = 0; index < iterationCount; index++);
  }
}

export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        bank, payee = await cluster.create_account([1, 2, 3]), await cluster.create_account([4, 5, 3])
        for _ in range(14):
            await cluster.fetch_result(bank, "addMembers", 5000)
        _, base, sample = [await cluster.send_call(bank, "closeYear", payee, count, timeout=60) for count in (0, 0, 200_000_000)]
        assert base.status == sample.status == 200, f"{base} {sample}"
        iteration_count = int(200_000_000 * (7 - base.latency) / (sample.latency - base.latency))

        async def count_executions():
            return sum(value for name, value in (await cluster.get_metrics(1)).items() if "background_executions_total" in name)
        initial_count = await count_executions()
        long_call = asyncio.create_task(cluster.send_call(bank, "closeYear", payee, iteration_count, timeout=60, node_id=1))
        await asyncio.sleep(2)
        await cluster.fetch_result(payee, "addAmount", 1, node_id=4)
        while not IS_CONTROL and await count_executions() < initial_count + 2:
            assert not long_call.done(), str(long_call.result())
            await asyncio.sleep(0.05)
        cluster.kill_node(1)
        reply = await cluster.send_until_final(payee, "addAmount", 1, timeout=30, node_id=4)
        return reply.status == 200 and reply.latency < 4, f"expected a write in the healthy vat within 4 s of the kill; got {reply}"

run_script(check_product)
