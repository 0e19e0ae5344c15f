import { Counter, Persistent } from "vatline";

export function checkAmount(amount: number) {
  if (!Number.isSafeInteger(amount) || amount < 0) {
    throw new RangeError(`amount must be a non-negative number of cents, got ${amount}`);
  }
}

/** The money of a buyer or an artist, in cents. */
export class Account extends Persistent {
  static queries = ["getBalance", "getState"];

  balance = new Counter(0, { min: 0 });
  statementCount = 0;
  statementTotal = 0;

  deposit(amount: number) {
    checkAmount(amount);
    this.balance.add(amount);
  }

  /** Aborts the transaction with `counter_out_of_bounds` if the balance is too low. */
  withdraw(amount: number) {
    checkAmount(amount);
    this.balance.add(-amount);
  }

  /** Receives the message that follows a royalty payment. */
  recordStatement(royalty: number) {
    checkAmount(royalty);
    this.statementCount += 1;
    this.statementTotal += royalty;
  }

  getBalance() {
    return this.balance.get();
  }

  async getState() {
    return [await this.balance.get(), this.statementCount, this.statementTotal];
  }
}
