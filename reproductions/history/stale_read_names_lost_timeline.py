#!/usr/bin/env python3
"""A request that does not touch a lost timeline must not fail with its name (B6, G6, G10). No object is hot.

Catalog.payee refers to an account whose timeline has no majority. One sequential client replaces it with a healthy account,
in a call over two vats. After the acknowledgement it sends a purchase or a query, which can only reach the healthy account.
The trigger is that the request follows the acknowledgement at once. --control waits 500 ms in between.
"""
import asyncio
import collections

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { this.balance += amount; }
  getBalance() { return this.balance; }
}
export class Catalog extends Persistent {
  payee: Ref<Account> | null = null;
  setPayee(payee: Ref<Account>) { this.payee = payee; }
  getPayee() { return this.payee!; }
}
export class Shop extends Persistent {
  constructor(private catalog: Ref<Catalog>) { super(); }
  async replacePayee(payee: Ref<Account>) { await this.catalog.setPayee(payee); }
  async purchaseSample() { await (await this.catalog.getPayee()).addAmount(1); }
  async getPayeeBalance() { return await (await this.catalog.getPayee()).getBalance(); }
}
export default class Root extends Persistent {
  async createObjects() {
    const catalog = await create(Catalog, [], { newVat: true });
    const shop = await create(Shop, [catalog], { newVat: true });
    return [shop, catalog, await create(Account, [], { near: shop }), await create(Account, [], { newVat: true })];
  }
}
"""
ROUND_COUNT = 20


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        shop, catalog, healthy_account, lost_account = await cluster.fetch_result(cluster.root, "createObjects")
        await asyncio.gather(cluster.move_object(shop, [1, 2, 3]), cluster.move_object(catalog, [1, 2, 3]), cluster.move_object(lost_account, [4, 5, 3]))
        cluster.kill_nodes([4, 5])
        await cluster.fetch_result(catalog, "setPayee", lost_account)
        reply = await cluster.send_until_final(shop, "purchaseSample", node_id=1)
        assert reply.code == "timeline_unavailable", f"the purchase for the lost account got {reply}"
        failure_counts, example = collections.Counter(), ""
        for index in range(ROUND_COUNT):
            endpoint, method = [("call", "purchaseSample"), ("query", "getPayeeBalance")][index % 2]
            await cluster.fetch_result(catalog, "setPayee", lost_account)
            await asyncio.sleep(0.2)
            await cluster.fetch_result(shop, "replacePayee", healthy_account, node_id=1)
            await asyncio.sleep(0.5 * IS_CONTROL)
            reply = await cluster.send_call(shop, method, endpoint=endpoint, node_id=1)
            assert reply.status == 200 or reply.code == "timeline_unavailable", f"method={method} {reply}"
            if reply.status != 200:
                failure_counts[endpoint] += 1
                example = example or str(reply)
        return not failure_counts, f"expected {ROUND_COUNT} answers with status=200; got failure_counts={dict(failure_counts)} {example}"

run_script(check_product)
