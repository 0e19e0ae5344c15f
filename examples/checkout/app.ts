// A shop that charges cards through a task queue. An order reserves its stock at once, and gets it back only if the charge has failed.

import { Counter, Persistent, create, facet, getRef, type Ref } from "vatline";
import { TaskQueue, type TaskOutcome } from "vatline/tasks";

export type Charge = { card: string; cents: number };
/** The output is the provider's receipt. */
export type ChargeQueue = TaskQueue<Charge, string>;

const PRICE_CENTS = 1500;
export const CHARGE_TIMEOUT_MS = 30_000;

export class Order extends Persistent {
  static queries = ["getStatus"];

  status: "charging" | "delayed" | "paid" | "declined" = "charging";
  receipt?: string;

  constructor(private shop: Ref<Shop>) {
    super();
  }

  getStatus() {
    return this.status;
  }

  async handleTaskOutcome(_taskId: string, outcome: TaskOutcome<string>) {
    if (outcome.status === "succeeded") {
      this.status = "paid";
      this.receipt = outcome.value;
    } else if (outcome.status === "failed") {
      this.status = "declined";
      await this.shop.addStock(1);
    } else {
      // The card may have been charged, so the stock stays reserved.
      this.status = "delayed";
    }
  }
}

export default class Shop extends Persistent {
  static queries = ["getStock"];

  stock = new Counter(0, { min: 0 });
  charges?: Ref<ChargeQueue>;

  /** Returns the references for the web page and for the payment worker. */
  async openShop(): Promise<{ storefront: Ref<Shop>; charges: Ref<ChargeQueue> }> {
    this.charges ??= await create(TaskQueue<Charge, string>, [], { newVat: true });
    return { storefront: await facet(this, ["getStock", "checkOut"]), charges: await this.charges.createWorkerFacet() };
  }

  addStock(count: number) {
    this.stock.add(count);
  }

  getStock() {
    return this.stock.get();
  }

  async checkOut(card: string): Promise<Ref<Order>> {
    if (!this.charges) throw new Error("the shop is not open");
    this.stock.add(-1);
    const order = await create(Order, [getRef<Shop>(this)]);
    await this.charges.enqueueTask({ card, cents: PRICE_CENTS }, { replyTo: order, timeoutMs: CHARGE_TIMEOUT_MS });
    return facet(order, ["getStatus"]);
  }
}
