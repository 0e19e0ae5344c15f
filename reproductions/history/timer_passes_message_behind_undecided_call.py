#!/usr/bin/env python3
"""A timer may pass an earlier message only if that is stalled (CHANGELOG.md).

A call of a hot object has a seller open an offer by a message, and expire it by a timer. Another call of that object, which sends on the same
channel, is undecided while the followers of a third vat pause for 300 ms. --control pauses nothing.
"""
import asyncio
import itertools

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Counter, Persistent, PersistentMap, create, send, type Ref } from "vatline";

export class Account extends Persistent {
  balance = new Counter(0);
  offers = new PersistentMap<number, boolean>();
  callCount = 0;
  expiredCount = 0;
  earlyCount = 0;

  addAmount() { this.balance.add(1); }
  async payAccount(seller: Ref<Account> | null, bank: Ref<Account>, market: Ref<Account>) {
    this.callCount++;
    if (seller) await seller.sendReceipt(market);
    await bank.addAmount();
  }
  async requestOffer(seller: Ref<Account>, market: Ref<Account>, id: number) {
    this.callCount++;
    await seller.sendOffer(market, id);
  }
  sendReceipt(market: Ref<Account>) { send(market).addAmount(); }
  sendOffer(market: Ref<Account>, id: number) {
    send(market).openOffer(id);
    send(market, { delayMs: 50 }).expireOffer(id);
  }
  openOffer(id: number) { this.offers.set(id, true); }
  async expireOffer(id: number) {
    this.expiredCount++;
    if (!(await this.offers.get(id))) this.earlyCount++;
  }
  getCounts() { return [this.expiredCount, this.earlyCount]; }
}

export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
  createAccountNear(near: Ref<Account>) { return create(Account, [], { near }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        seller, market, bank = [await cluster.create_account(node_ids) for node_ids in ([1, 2, 3], [2, 1, 3], [3, 4, 5])]
        shop = await cluster.create_account([2, 3, 1])
        is_done, offer_ids = False, itertools.count()

        async def repeat_payments():
            while not is_done:
                await cluster.fetch_result(shop, "payAccount", seller, bank, market, node_id=2)

        async def repeat_offers():
            while not is_done:
                await cluster.fetch_result(shop, "requestOffer", seller, market, next(offer_ids), node_id=2)
                await asyncio.sleep(0.01)
        # The shop must become the sequencer before the seller's channel is hot.
        for _ in range(20):
            await asyncio.gather(*(cluster.fetch_result(shop, "payAccount", None, bank, market, node_id=2) for _ in range(8)))
        tasks = asyncio.gather(repeat_offers(), *(repeat_payments() for _ in range(4)))
        for _ in range(6):
            await cluster.move_object(bank, [3, 4, 5])
            await asyncio.sleep(0.5)
            for node_id in [] if IS_CONTROL else [4, 5]:
                cluster.pause_node(node_id)
            await asyncio.sleep(0.3)
            for node_id in [4, 5]:
                cluster.resume_node(node_id)
            await asyncio.sleep(0.5)
        is_done = True
        await tasks
        offer_count = next(offer_ids)
        for _ in range(100):
            expired_count, early_count = await cluster.fetch_result(market, "getCounts", endpoint="query")
            if expired_count == offer_count:
                break
            await asyncio.sleep(0.2)
        return (expired_count, early_count) == (offer_count, 0), f"expected {offer_count} offers to open before they expire; got {expired_count=} {early_count=}"

run_script(check_product)
