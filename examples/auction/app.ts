// English auctions that close by themselves.
//
// It shows durable timers and one-way messages. A late bid extends the auction, and a bidder who is outbid is refunded
// by a message, so that a new bid never waits for the previous bidder's vat.

import { Persistent, PersistentList, create, facet, getRef, send, type Ref } from "vatline";

/** After a bid, the auction stays open for at least this long. */
export const EXTENSION_MS = 60_000;

export class Member extends Persistent {
  static queries = ["getStatement"];

  items: string[] = [];
  notices = new PersistentList<string>();

  constructor(private balance: number) {
    super();
  }

  async placeBid(auction: Ref<Auction>, amount: number) {
    await auction.acceptBid({ bidder: getRef(this), amount });
  }

  pay(amount: number) {
    if (amount > this.balance) throw new Error(`amount=${amount} exceeds balance=${this.balance}`);
    this.balance -= amount;
  }

  /** Starts an auction, and returns a reference that members can pass to `placeBid`. */
  async sell(item: string, minimumBid: number, durationMs: number) {
    const auction = await create(Auction, [item, getRef(this), minimumBid, Date.now() + durationMs], { newVat: true });
    send(auction, { delayMs: durationMs }).close();
    return facet(auction, ["acceptBid", "getStatus"]);
  }

  async receive(notice: string, { amount = 0, item }: { amount?: number; item?: string }) {
    this.balance += amount;
    if (item !== undefined) this.items.push(item);
    await this.notices.append(notice);
  }

  async getStatement() {
    const noticeCount = await this.notices.getLength();
    const notices = await this.notices.slice(Math.max(0, noticeCount - 20), noticeCount);
    return { balance: this.balance, items: this.items, notices };
  }
}

interface Bid {
  bidder: Ref<Member>;
  amount: number;
}

export class Auction extends Persistent {
  static queries = ["getStatus"];

  highestBid?: Bid;
  closeTime?: Date;

  constructor(
    private item: string,
    private seller: Ref<Member>,
    private minimumBid: number,
    private deadline: number,
  ) {
    super();
  }

  async acceptBid(bid: Bid) {
    // A member's own facet does not allow `pay`, so only `placeBid` can supply a `bidder` that passes this call.
    await bid.bidder.pay(bid.amount);
    if (this.closeTime || Date.now() >= this.deadline) throw new Error(`the auction of ${this.item} has ended`);
    const minimum = this.highestBid ? this.highestBid.amount + 1 : this.minimumBid;
    if (!Number.isSafeInteger(bid.amount) || bid.amount < Math.max(1, minimum)) {
      throw new Error(`amount=${bid.amount} must be an integer of at least minimum=${minimum}`);
    }
    if (this.highestBid) send(this.highestBid.bidder).receive(`outbid on ${this.item}`, this.highestBid);
    this.highestBid = bid;
    this.deadline = Math.max(this.deadline, Date.now() + EXTENSION_MS);
  }

  // A timer cannot be cancelled, so its handler checks whether it is still due.
  async close() {
    const remainingMs = this.deadline - Date.now();
    if (remainingMs > 0) return send(getRef(this), { delayMs: remainingMs }).close();
    this.closeTime = new Date();
    if (!this.highestBid) return this.seller.receive(`no bid on ${this.item}`, { item: this.item });
    await this.seller.receive(`sold ${this.item}`, { amount: this.highestBid.amount });
    await this.highestBid.bidder.receive(`won ${this.item}`, { item: this.item });
  }

  getStatus() {
    return { highestAmount: this.highestBid?.amount, deadline: new Date(this.deadline), closeTime: this.closeTime };
  }
}

export default class AuctionHouse extends Persistent {
  async register(balance: number) {
    return facet(await create(Member, [balance], { newVat: true }), ["placeBid", "sell", "getStatement"]);
  }
}
