import { Counter, Persistent, PersistentList, PersistentMap } from "vatline";

import { executeOrder, type Order } from "./order.ts";

/** Where a product counts its sales. */
export type Storage = "field" | "counter" | "map" | "list";

const INITIAL_STOCK = 1_000_000_000_000;

/** A hot object. */
export class Product extends Persistent {
  static queries = ["getState", "readOrderIds"];

  // `storage` selects one of these four. All but the list restart from 0 at a reset.
  salesCount = 0;
  salesCounter = new Counter(0);
  statistics = new PersistentMap<string, number>();
  orderIds = new PersistentList<number>();
  totalAtReset = 0;

  // A product with counter storage uses the counters, so that its sales commute. The others use the plain fields.
  salesLimit = INITIAL_STOCK;
  stock = new Counter(INITIAL_STOCK, { min: 0 });
  forwardedSum = 0;
  forwardedCounter = new Counter(0);

  stockVersion = 0;

  constructor(
    public storage: Storage,
    public hasLimitedStock: boolean,
  ) {
    super();
  }

  submitOrder(order: Order): Promise<number[]> {
    return executeOrder(order);
  }

  /** Returns the sale's serial number, which starts at 1, or 0 with counter storage. */
  async recordSale(orderId: number, forwardedSerial: number) {
    if (this.storage === "counter") {
      this.salesCounter.add(1);
      if (this.hasLimitedStock) this.stock.add(-1);
      if (forwardedSerial > 0) this.forwardedCounter.add(forwardedSerial);
      return 0;
    }
    const serial = (await this.getSalesTotal()) + 1;
    if (serial > this.salesLimit) throw new Error(`sold out: salesLimit=${this.salesLimit}`);
    if (this.storage === "field") this.salesCount += 1;
    if (this.storage === "map") this.statistics.set("sales", serial - this.totalAtReset);
    if (this.storage === "list") await this.orderIds.append(orderId);
    this.forwardedSum += forwardedSerial;
    return serial;
  }

  /** Returns the number of sales, including those before a reset. */
  async getSalesTotal(): Promise<number> {
    if (this.storage === "list") return this.orderIds.getLength();
    if (this.storage === "counter") return this.totalAtReset + (await this.salesCounter.get());
    if (this.storage === "map") return this.totalAtReset + ((await this.statistics.get("sales")) ?? 0);
    return this.totalAtReset + this.salesCount;
  }

  /** Returns the sales total, and the total at the previous reset. */
  async resetSales() {
    const [total, previousTotal] = [await this.getSalesTotal(), this.totalAtReset];
    this.totalAtReset = total;
    if (this.storage === "field") this.salesCount = 0;
    if (this.storage === "counter") await this.salesCounter.set(0);
    if (this.storage === "map") this.statistics.delete("sales");
    return [total, previousTotal];
  }

  /** Allows `stock` further sales, unless a higher `version` came first. Returns the sales total and the version. */
  async setStock(version: number, stock: number) {
    const total = await this.getSalesTotal();
    if (version > this.stockVersion) {
      this.stockVersion = version;
      if (this.storage === "counter") await this.stock.set(stock);
      else this.salesLimit = total + stock;
    }
    return [total, this.stockVersion];
  }

  async getState() {
    return [await this.getSalesTotal(), this.totalAtReset, this.forwardedSum + (await this.forwardedCounter.get())];
  }

  readOrderIds(start: number, end: number) {
    return this.orderIds.slice(start, end);
  }
}
