// A shop whose effects outside the cluster come from the record: `worker.ts` indexes its tracks and sends its payouts.

import { Counter, Persistent, create } from "vatline";

/** Its creation is the order to pay. It exists if and only if the artist's balance was reduced. */
export class Payout extends Persistent {
  constructor(
    readonly bankAccount: string,
    readonly amount: number,
  ) {
    super();
  }
}

export class Artist extends Persistent {
  balance = new Counter(0, { min: 0 });

  constructor(readonly bankAccount: string) {
    super();
  }

  credit(amount: number) {
    this.balance.add(amount);
  }

  withdraw(amount: number) {
    if (!(amount > 0)) throw new RangeError(`amount=${amount} must be positive`);
    this.balance.add(-amount);
    return create(Payout, [this.bankAccount, amount]);
  }
}

export class Track extends Persistent {
  constructor(public title: string) {
    super();
  }

  rename(title: string) {
    this.title = title;
  }
}

export default class Shop extends Persistent {
  static queries = [];

  addArtist(bankAccount: string) {
    return create(Artist, [bankAccount], { newVat: true });
  }

  addTrack(title: string) {
    return create(Track, [title], { newVat: true });
  }
}
