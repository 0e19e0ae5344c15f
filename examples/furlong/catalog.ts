import { Counter, Persistent } from "vatline";

import { checkAmount } from "./account.ts";

/** The sales of a set of rights. After a hit release, one catalog is in a large share of all purchases. */
export class Catalog extends Persistent {
  static queries = ["getTotals"];

  salesLimit = 1_000_000_000_000;
  salesCount = 0;
  revenue = 0;

  // The alternative to the plain fields above: additions commute, but there is no limit and no serial number.
  usesCounters = false;
  salesCounter = new Counter(0);
  revenueCounter = new Counter(0);

  /** Returns the sale's serial number, which starts at 1, or 0 if the catalog uses counters. */
  recordSale(price: number) {
    checkAmount(price);
    if (this.usesCounters) {
      this.salesCounter.add(1);
      this.revenueCounter.add(price);
      return 0;
    }
    if (this.salesCount >= this.salesLimit) {
      throw new Error(`catalog is sold out: salesLimit=${this.salesLimit}`);
    }
    this.salesCount += 1;
    this.revenue += price;
    return this.salesCount;
  }

  /** Moves the totals between the plain fields and the counters. */
  async setUsesCounters(usesCounters: boolean) {
    const [salesCount, revenue] = await this.getTotals();
    this.usesCounters = usesCounters;
    this.salesCount = salesCount;
    this.revenue = revenue;
    await this.salesCounter.set(salesCount);
    await this.revenueCounter.set(revenue);
  }

  /** Returns the number of sales and the revenue. */
  async getTotals(): Promise<[number, number]> {
    if (!this.usesCounters) return [this.salesCount, this.revenue];
    return [await this.salesCounter.get(), await this.revenueCounter.get()];
  }
}
