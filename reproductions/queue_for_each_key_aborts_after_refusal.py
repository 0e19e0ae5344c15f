#!/usr/bin/env python3
"""One queue of promises for each customer. Each order compares and changes the stock without an `await` in between, so nothing races.

An order that exceeds the stock changes nothing. Release 0.4.0 commits the call. In the control, that order fits.
"""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Catalog extends Persistent { getUnitCount(quantity: number) { return quantity; } }
export default class Root extends Persistent {
  stock = 100;
  createCatalog() { return create(Catalog, []); }
  async #placeOrder(previous: Promise<void> | undefined, catalog: Ref<Catalog>, quantity: number) {
    await previous;
    const unitCount = await catalog.getUnitCount(quantity);
    if (unitCount <= this.stock) this.stock -= unitCount;
  }
  async placeOrders(catalog: Ref<Catalog>, orders: [string, number][]) {
    const tails: Record<string, Promise<void>> = {};
    await Promise.all(orders.map(([customer, quantity]) => (tails[customer] = this.#placeOrder(tails[customer], catalog, quantity))));
    return this.stock;
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        catalog = await cluster.fetch_result(cluster.root, "createCatalog")
        reply = await cluster.send_until_final(cluster.root, "placeOrders", catalog, [["ann", 1 if IS_CONTROL else 500], ["ann", 5], ["bob", 3]])
    return reply.status == 200, f"expected a commit; got {reply}"


run_script(check_product)
