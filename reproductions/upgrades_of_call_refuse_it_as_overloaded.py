#!/usr/bin/env python3
"""After a deploy that adds a field, 300 calls arrive together on an otherwise idle cluster. Each reads 60 objects of its own vat.

None may be refused. The control deploys a change of code only. With --single, there is one call, and `migrate` computes for about 30 ms.
"""
import asyncio
import collections
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Item extends Persistent {
  price = 1;
  /* NEW_MEMBERS */
  getPrice() { return this.price; }
}
export class Cart extends Persistent {
  items: Ref<Item>[] = [];
  async addItems(count: number) { for (let index = 0; index < count; index++) this.items.push(await create(Item, [])); }
  async getTotal() { return (await Promise.all(this.items.map((item) => item.getPrice()))).reduce((sum, price) => sum + price); }
}
export class Buyer extends Persistent {
  total = 0;
  async placeOrder(cart: Ref<Cart>) { this.total = await cart.getTotal(); }
}
export default class Root extends Persistent {
  async createPair(itemCount: number) {
    const cart = await create(Cart, [], { newVat: true });
    await cart.addItems(itemCount);
    return [await create(Buyer, [], { newVat: true }), cart];
  }
}
"""
IS_SINGLE = "--single" in sys.argv
SLOW_MIGRATION = "static version = 2; tax = 0; protected migrate(fromVersion: number) { if (fromVersion < 2) for (let index = 0; index < 250000; index++) this.tax = index; }"
CALL_COUNT, PAIR_COUNT, ITEM_COUNT = 1 if IS_SINGLE else 300, 500, 60


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    pairs = [await cluster.fetch_result(cluster.root, "createPair", ITEM_COUNT) for _ in range(PAIR_COUNT)]
    new_members = "getTax() { return 0; }" if IS_CONTROL else SLOW_MIGRATION if IS_SINGLE else "tax = 0;"
    (path := WORK_DIRECTORY / "next.ts").write_text(SOURCE.replace("/* NEW_MEMBERS */", new_members))
    await cluster.run_command("deploy", path, "--check-limit", 0)
    # The pause stands for a backfill that has yet to reach these objects.
    await cluster.run_command("migration", "pause", requires_success=not IS_CONTROL)
    await asyncio.sleep(2)
    previous_metrics = await cluster.sum_transaction_metrics()
    replies = await asyncio.gather(*(cluster.send_call(buyer, "placeOrder", cart) for buyer, cart in pairs[-CALL_COUNT:]))
    metrics = await cluster.sum_transaction_metrics() - previous_metrics
    print(f"max_latency={max(reply.latency for reply in replies):.1f}s", {name: metrics[name] for name in ("cross_timeline_commits_total", "executions_total", "overloaded_total")})
    failures = [reply for reply in replies if reply.status != 200]
    return not failures, (f"expected {CALL_COUNT} commits; got {dict(collections.Counter(reply.code or 'committed' for reply in replies))}"
                          + (f", such as {failures[0]}" if failures else ""))


run_script(check_product)
