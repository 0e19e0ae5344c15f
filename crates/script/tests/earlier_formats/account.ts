import { Persistent, create } from "vatline";

// A release has deployed this file three times, and `account-RELEASE-DEPLOY.bin` is the bundle that it stored. A line with
// a comment was only in the deploys that the comment names: 1, 2 and 3 under 0.1.0, and 1, 2 and `rollback` under 0.3.0.

export class Account extends Persistent {
  static version = 2; // 2 3 rollback
  balance = 100;
  credit?: number = 100;
  fee = 1; // 2
  fee = 9; // 3

  migrate(fromVersion: number) { if (fromVersion < 2) this.balance += 10 * this.fee; } // 2 3

  redeem() {
    delete this.credit;
  }

  read() {
    return [this.balance, this.credit ?? null, (this as any).fee ?? null];
  }
}

export default class Root extends Persistent {
  make() {
    return create(Account, []);
  }
}
