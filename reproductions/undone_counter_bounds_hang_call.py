#!/usr/bin/env python3
"""A failed tryCall has created a Counter and added to it. The fallback creates one with a lower max in the same field. The call must commit.

The control gives both counters the same max. With --message, the method runs as a message handler, and a later message on its channel must arrive.
"""
import asyncio
import sys

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Counter, Persistent, create, getRef, send, tryCall, type Ref } from "vatline";
export class Wallet extends Persistent {
  balance = 20;
  debit(amount: number) { if ((this.balance -= amount) < 0) throw new Error("insufficient funds"); }
}
export class Subscription extends Persistent {
  usage?: Counter;
  isMarked = false;
  setMark() { this.isMarked = true; }
  getMark() { return this.isMarked; }
  sendMessages(wallet: Ref<Wallet>, basicMax: number) {
    send(getRef<Subscription>(this)).subscribe(wallet, basicMax);
    send(getRef<Subscription>(this)).setMark();
  }
  async startPlan(wallet: Ref<Wallet>, price: number, max: number, initialUsage: number) {
    this.usage = new Counter(0, { min: 0, max });
    this.usage.add(initialUsage);
    await wallet.debit(price);
  }
  async subscribe(wallet: Ref<Wallet>, basicMax: number) {
    if ((await tryCall(getRef<Subscription>(this)).startPlan(wallet, 50, 100, 30)).ok) return "premium";
    await this.startPlan(wallet, 10, basicMax, 5);
    return "basic";
  }
}
export default class Root extends Persistent {
  createWallet() { return create(Wallet, [], { newVat: true }); }
  createSubscription() { return create(Subscription, [], { newVat: true }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        wallet, subscription = [await cluster.fetch_result(cluster.root, method) for method in ("createWallet", "createSubscription")]
        before = await cluster.sum_transaction_metrics()
        if "--message" in sys.argv:
            await cluster.fetch_result(subscription, "sendMessages", wallet, 100 if IS_CONTROL else 10)
            await asyncio.sleep(10)
            reply, counts = await cluster.send_call(subscription, "getMark"), await cluster.sum_transaction_metrics() - before
            return reply.result is True, f"expected the later message within 10 s; got {reply} after execution_count={counts['executions_total']}"
        reply = await cluster.send_until_final(subscription, "subscribe", wallet, 100 if IS_CONTROL else 10, timeout=4, total_timeout=10)
        execution_count = (await cluster.sum_transaction_metrics() - before)["executions_total"]
    return reply.result == "basic", f"expected result=basic; got {reply} after execution_count={execution_count}"

run_script(check_product)
