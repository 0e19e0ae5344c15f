import { Persistent, create, send, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["getBalance"];
  balance = 100;

  getBalance() {
    if (this.balance < 0) throw Object.assign(new RangeError("overdrawn"), { data: this.balance });
    return this.balance;
  }

  withdraw(amount: number, iterationCount: number = 0) {
    for (let index = 0; index < iterationCount; index++);
    this.balance -= amount;
  }

  /** Uses `account` only as an argument. */
  async collect(account: Ref<Account>, amount: number, iterationCount: number) {
    this.balance += amount;
    await account.withdraw(amount, iterationCount);
  }

  requestWithdrawal(account: Ref<Account>, amount: number) {
    send(account).withdraw(amount);
  }
}

export default class Bank extends Persistent {
  static queries = [];

  openAccount() {
    return create(Account, [], { newVat: true });
  }
}
