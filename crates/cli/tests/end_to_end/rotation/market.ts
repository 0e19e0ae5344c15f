import { Counter, Persistent, create, facet, getRef, replaceRef, send, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["getBalance"];
  balance = new Counter(0);
  note: unknown = null;

  constructor(public market: Ref<Market>) {
    super();
  }

  deposit(amount: number) {
    this.balance.add(amount);
  }

  setNote(note: unknown) {
    this.note = note;
  }

  /** Uses a token of the request and a stored reference. */
  async pay(payee: Ref<Account>) {
    this.balance.add(-1);
    await payee.deposit(1);
    await this.market.recordSale();
    return payee;
  }

  sendDeposit(payee: Ref<Account>, amount: number) {
    send(payee).deposit(amount);
  }

  resetAccess() {
    send(getRef(this), { delayMs: 1 }).deposit(10);
    return replaceRef(this);
  }

  createViewer() {
    return facet(this, ["getBalance"]);
  }

  getBalance() {
    return this.balance.get();
  }
}

export default class Market extends Persistent {
  static queries = ["getSaleCount", "echo"];
  saleCount = new Counter(0);

  openAccount() {
    return create(Account, [getRef(this)], { newVat: true });
  }

  resetAccess() {
    return replaceRef(this);
  }

  recordSale() {
    this.saleCount.add(1);
  }

  getSaleCount() {
    return this.saleCount.get();
  }

  echo(value: unknown) {
    return value;
  }
}
