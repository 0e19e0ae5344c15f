import { Persistent, getRef, type Ref } from "vatline";

/** An account with plain fields only. */
export class Wallet extends Persistent {
  static queries = ["getState"];

  balance = 0;
  /** The sum of the serial numbers of its purchases: a result of the hot object that flows into another timeline. */
  serialTotal = 0;

  deposit(amount: number) {
    this.balance += amount;
  }

  depositAfterLoop(iterationCount: number) {
    let remainingCount = iterationCount;
    while (remainingCount > 0) remainingCount -= 1;
    this.balance += 1;
  }

  async transfer(receiver: Ref<Wallet>, amount: number) {
    this.balance -= amount;
    await receiver.deposit(amount);
  }

  recordPurchase(price: number, serial: number) {
    this.balance -= price;
    this.serialTotal += serial;
  }

  /** A sale whose target is the buyer. */
  buy(release: Ref<Release>, price: number, artist: Ref<Wallet> | undefined, paysArtistFirst: boolean): Promise<number> {
    return release.sell(getRef<Wallet>(this), price, artist, paysArtistFirst);
  }

  getState() {
    return [this.balance, this.serialTotal];
  }
}

/** The hot object: conditional, non-commutative code on plain fields. */
export class Release extends Persistent {
  static queries = ["getState"];

  salesLimit = 1_000_000_000_000;
  salesCount = 0;
  revenue = 0;
  viewCount = 0;

  /** `artist` is a second hot object. Transactions take the two in the order that `paysArtistFirst` selects. */
  async sell(buyer: Ref<Wallet>, price: number, artist: Ref<Wallet> | undefined, paysArtistFirst: boolean) {
    if (paysArtistFirst) await artist?.deposit(price);
    if (this.salesCount >= this.salesLimit) throw new Error(`sold out: salesLimit=${this.salesLimit}`);
    const serial = ++this.salesCount;
    this.revenue += price;
    if (!paysArtistFirst) await artist?.deposit(price);
    await buyer.recordPurchase(price, serial);
    return serial;
  }

  recordView() {
    this.viewCount += 1;
  }

  getState() {
    return [this.salesCount, this.revenue, this.viewCount];
  }
}
