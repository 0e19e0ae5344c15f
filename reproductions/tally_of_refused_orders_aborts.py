#!/usr/bin/env python3
"""Each customer's orders run in p-map, and a function adds their results to a total. Each order is one synchronous update.

The call is correct in any order, and must commit. In the control, the second customer's order is not refused.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, Path, os, run_script, start_cluster

SOURCE = """
import { Persistent, getRef } from "vatline";
import pMap from "p-map";
type Order = { count: number; checkCount: number };
export default class Shop extends Persistent {
  stock = 4;
  soldCount = 0;
  checkCredit() {}
  async #fillOrder({ count, checkCount }: Order) {
    for (let index = 0; index < checkCount; index++) await getRef<Shop>(this).checkCredit();
    if (this.stock < count) return 0;
    this.stock -= count;
    return count;
  }
  async #addSales(sales: Promise<number[]>) {
    const counts = await sales;
    this.soldCount += counts.reduce((sum, count) => sum + count, 0);
  }
  async fillOrders(customers: Order[][]) {
    await Promise.all(customers.map((orders) => this.#addSales(pMap(orders, (order) => this.#fillOrder(order)))));
    return this.stock + this.soldCount;
  }
}
"""
CUSTOMERS = [[(1, 2)], [(1 if IS_CONTROL else 5, 2), (5, 1)], [(1, 2), (5, 2)]]


async def check_product():
    (WORK_DIRECTORY / "node_modules").symlink_to(Path(os.environ["VATLINE_SOURCE"]) / "node_modules")
    async with start_cluster(SOURCE, 1) as cluster:
        customers = [[{"count": count, "checkCount": check_count} for count, check_count in orders] for orders in CUSTOMERS]
        reply = await cluster.send_until_final(cluster.root, "fillOrders", customers)
    return reply.result == 4, f"expected result=4; got {reply}"


run_script(check_product)
