import { Persistent, PersistentMap, create, type Ref } from "vatline";

/** Lists the payments in which it takes part. `count` makes any two of them conflict. */
export class Account extends Persistent {
  static queries = ["listPayments"];
  count = 0;
  payments = new PersistentMap<string, number>();

  addPayment(id: string) {
    this.payments.set(id, ++this.count);
  }

  async pay(id: string, others: Ref<Account>[]) {
    this.addPayment(id);
    for (const other of others) await other.addPayment(id);
  }

  async listPayments() {
    return (await this.payments.scan({})).map(([id]) => id);
  }
}

export default class Bank extends Persistent {
  /** Creates a vat with `count` accounts. */
  async openAccounts(count: number) {
    const accounts = [await create(Account, [], { newVat: true })];
    while (accounts.length < count) accounts.push(await create(Account, [], { near: accounts[0]! }));
    return accounts;
  }
}
