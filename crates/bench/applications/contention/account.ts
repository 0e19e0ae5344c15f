import { Persistent, PersistentMap, type Ref } from "vatline";

import { executeOrder, type Order } from "./order.ts";
import type { Product } from "./product.ts";

export class Account extends Persistent {
  static queries = ["audit", "getState"];

  orderCount = 0;
  /** Orders read it, and only `raisePrice` writes it. */
  price = 0;
  serialSum = 0;
  /** Order ids by product number and serial number. */
  receipts = new PersistentMap<string, number>();

  submitOrder(order: Order): Promise<number[]> {
    return executeOrder(order);
  }

  recordOrder(serialSum: number) {
    this.serialSum += serialSum;
    return ++this.orderCount;
  }

  recordLocalOrder() {
    return [this.recordOrder(0)];
  }

  storeReceipt(key: string, orderId: number) {
    this.receipts.set(key, orderId);
  }

  getPrice() {
    return this.price;
  }

  raisePrice() {
    return [++this.price];
  }

  /** Returns the sales totals of `products`, this account's order count, and the prices of `accounts`. */
  async audit(products: Ref<Product>[], accounts: Ref<Account>[]): Promise<number[]> {
    const [totals, prices] = await Promise.all([
      Promise.all(products.map((product) => product.getSalesTotal())),
      Promise.all(accounts.map((account) => account.getPrice())),
    ]);
    return [...totals, this.orderCount, ...prices];
  }

  async getState() {
    return [this.orderCount, this.price, this.serialSum, await this.receipts.scan()];
  }
}
