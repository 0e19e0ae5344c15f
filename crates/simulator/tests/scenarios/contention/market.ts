import { Persistent, cancelTimer, create, getRef, sendLater, type Ref } from "vatline";

export class Catalog extends Persistent {
  serial = 0;
  timer = "";
  isClosed = false;

  recordSale(): number {
    return ++this.serial;
  }

  async postponeClosing(delayMs: number): Promise<void> {
    if (this.timer) await cancelTimer(this.timer);
    this.timer = sendLater(getRef(this), delayMs).closeCatalog();
  }

  async cancelClosing(): Promise<void> {
    await cancelTimer(this.timer);
  }

  closeCatalog(): void {
    this.isClosed = true;
  }

  checkClosed(): boolean {
    return this.isClosed;
  }
}

export class Buyer extends Persistent {
  purchaseCount = 0;

  async buyRight(catalog: Ref<Catalog>): Promise<void> {
    this.purchaseCount++;
    await catalog.recordSale();
  }

  recordCommission(): void {
    this.purchaseCount++;
  }

  async buyThroughAgent([catalog, ...agents]: [Ref<Catalog>, ...Ref<Buyer>[]]): Promise<void> {
    const serial = await catalog.recordSale();
    await agents[serial % agents.length].recordCommission();
  }

  async postponeClosings(catalogs: Ref<Catalog>[]): Promise<void> {
    this.purchaseCount++;
    for (const catalog of catalogs) await catalog.postponeClosing(3_600_000);
  }

  async cancelAndThrow(catalog: Ref<Catalog>): Promise<void> {
    await catalog.cancelClosing();
    throw new Error("insufficient funds");
  }
}

export default class Market extends Persistent {
  createCatalog() {
    return create(Catalog, [], { newVat: true });
  }

  createBuyer() {
    return create(Buyer, [], { newVat: true });
  }
}
