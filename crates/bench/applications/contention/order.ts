import type { Ref } from "vatline";

import type { Account } from "./account.ts";
import type { Product } from "./product.ts";

export interface Order {
  id: number;
  /** The hot objects, each with its number. */
  products: [number, Ref<Product>][];
  /** The first is the buyer. */
  writtenAccounts: Ref<Account>[];
  readAccounts: Ref<Account>[];
  serialUse: "returned" | "stored" | "map_key";
  /** Whether each product receives the serial number that the previous one returned. */
  forwardsSerials: boolean;
}

/** Returns the serial numbers, the order counts of the written accounts, and the prices of the read accounts. */
export async function executeOrder(order: Order): Promise<number[]> {
  const prices = await Promise.all(order.readAccounts.map((account) => account.getPrice()));
  const serials: number[] = [];
  for (const [productNumber, product] of order.products) {
    const serial = await product.recordSale(order.id, order.forwardsSerials ? (serials.at(-1) ?? 0) : 0);
    serials.push(serial);
    if (order.serialUse === "map_key" && serial > 0) {
      await order.writtenAccounts[0]?.storeReceipt(`${productNumber}/${serial}`, order.id);
    }
  }
  const serialSum = order.serialUse === "stored" ? serials.reduce((sum, serial) => sum + serial, 0) : 0;
  const orderCounts = await Promise.all(order.writtenAccounts.map((account) => account.recordOrder(serialSum)));
  return [...serials, ...orderCounts, ...prices];
}
