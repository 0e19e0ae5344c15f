import { Persistent, PersistentMap, type Ref } from "vatline";

import type { Tally } from "./tally.ts";

const INITIAL_BALANCE = 1_000_000_000;

export class Account extends Persistent {
  balance = INITIAL_BALANCE;
  version = 0;

  addAmount(amount: number) {
    if (this.balance + amount < 0) throw new Error(`balance=${this.balance} is less than amount=${-amount}`);
    this.balance += amount;
    return ++this.version;
  }

  async transferAmount(recipient: Ref<Account>, amount: number) {
    return [this.addAmount(-amount), await recipient.addAmount(amount)];
  }

  async buySeat(sale: Ref<Sale>) {
    const version = this.addAmount(-1);
    return [await sale.takeSeat(), version];
  }

  async buyItem(sale: Ref<Sale>, purchaseId: number) {
    const version = this.addAmount(-1);
    return [await sale.takeItem(purchaseId), version];
  }

  getTally(_table: string, _index: number): Tally {
    return [this.version, this.balance - INITIAL_BALANCE];
  }
}

export class Item extends Persistent {
  purchaseId = 0;

  markSold(purchaseId: number) {
    if (this.purchaseId !== 0) throw new Error(`the item was already sold to purchaseId=${this.purchaseId}`);
    this.purchaseId = purchaseId;
  }

  getTally(): Tally {
    return [this.purchaseId === 0 ? 0 : 1, this.purchaseId];
  }
}

/** `takeSeat` selects an entry of its own map, and `takeItem` an object of another vat. Their numbers start at 1. */
export class Sale extends Persistent {
  soldCount = 0;
  freeSeats = new PersistentMap<number, boolean>();
  items = new PersistentMap<number, Ref<Item>>();

  addSeats(firstNumber: number, count: number) {
    for (let index = 0; index < count; index++) this.freeSeats.set(firstNumber + index, true);
  }

  addItems(firstNumber: number, items: Ref<Item>[]) {
    items.forEach((item, index) => this.items.set(firstNumber + index, item));
  }

  async takeSeat() {
    const [seat] = await this.freeSeats.scan({ limit: 1 });
    if (!seat) throw new Error("freeSeats is empty");
    this.freeSeats.delete(seat[0]);
    this.soldCount++;
    return seat[0];
  }

  async takeItem(purchaseId: number) {
    const item = await this.items.get(this.soldCount + 1);
    if (!item) throw new Error(`items has no entry after soldCount=${this.soldCount}`);
    await item.markSold(purchaseId);
    return ++this.soldCount;
  }

  async getTally(table: string, index: number): Promise<Tally> {
    if (table === "seats") return [(await this.freeSeats.get(index)) ? 0 : 1, 0];
    if (table === "items") return (await this.items.get(index))!.getTally();
    return [this.soldCount, 0];
  }
}
