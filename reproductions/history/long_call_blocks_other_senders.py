#!/usr/bin/env python3
"""Calls on other objects must not wait for a long call, or be refused, because they send to the same vat (G12).

One account pays a busy payee, computes for a second or two and sends a notice. Meanwhile 8 other accounts of its vat only
send notices to the same vat. --control leaves out the notice of the long call.
--waiting-sender makes the short payments to that payee send notices too.
"""
import asyncio
import sys

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, send, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { return (this.balance += amount); }
  sendNotice(receiver: Ref<Account>) { send(receiver).addAmount(1); }
  async payAccount(payee: Ref<Account>, receiver: Ref<Account> | null, iterationCount: number) {
    await payee.addAmount(1);
    for (let index = 0; index < iterationCount; index++);
    if (receiver) this.sendNotice(receiver);
  }
}
export default class Root extends Persistent {
  async createAccount(newVat: boolean) { return await create(Account, [], newVat ? { newVat } : {}); }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        payee, receiver, payer, second_payer, *others = [await cluster.fetch_result(cluster.root, "createAccount", index < 2) for index in range(12)]
        payment = asyncio.create_task(cluster.send_call(payer, "payAccount", payee, None if IS_CONTROL else receiver, 80_000_000, timeout=30))

        async def repeat_call(*arguments):
            replies = []
            while not payment.done():
                replies.append(await cluster.send_call(*arguments))
                await asyncio.sleep(0.02)
            return replies
        conflicting_call = (second_payer, "payAccount", payee, receiver, 0) if "--waiting-sender" in sys.argv else (payee, "addAmount", 1)
        _, *lists = await asyncio.gather(repeat_call(*conflicting_call), *(repeat_call(other, "sendNotice", receiver) for other in others))
        assert payment.result().status == 200, str(payment.result())
        replies = sum(lists, [])
        refusals, max_latency = [str(reply) for reply in replies if reply.status != 200], max(reply.latency for reply in replies)
        return not refusals, f"expected {len(replies)} commits; got refusal_count={len(refusals)} max_latency={max_latency:.2f}s {refusals[:1]}"

run_script(check_product)
