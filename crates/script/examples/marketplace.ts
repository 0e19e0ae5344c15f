// The application of the `measure_engine` example and of the fetch tests.

import { Counter, Persistent, PersistentList, create, facet, revoke, send, type Ref } from "vatline";

function checkAmount(amount: number) {
  if (!Number.isSafeInteger(amount) || amount < 0) throw new Error(`amount=${amount} must be a non-negative integer`);
}

export class Account extends Persistent {
  balance = new Counter(1e15, { min: 0 });

  deposit(amount: number) {
    checkAmount(amount);
    this.balance.add(amount);
  }

  withdraw(amount: number) {
    checkAmount(amount);
    this.balance.add(-amount);
  }

  getBalance() {
    return this.balance.get();
  }
}

export class Catalog extends Persistent {
  salesLimit = 1e9;
  salesCount = 0;
  revenue = 0;

  recordSale(price: number) {
    if (this.salesCount >= this.salesLimit) throw new Error("sold out");
    this.revenue += price;
    return ++this.salesCount;
  }

  refreshCharts() {}
}

export class Right extends Persistent {
  playCount = 0;
  serial = 0;
  license?: Ref<Right>;

  constructor(
    public price: number,
    public payees: Ref<Account>[],
    public catalog: Ref<Catalog>,
  ) {
    super();
  }

  recordPlay() {
    this.playCount += 1;
  }

  download() {}

  async purchase(buyer: Ref<Account>) {
    await buyer.withdraw(this.price);
    const share = this.price / this.payees.length;
    await Promise.all(this.payees.map((payee) => payee.deposit(share)));
    this.serial = await this.catalog.recordSale(this.price);
    if (this.license) await revoke(this.license);
    this.license = await facet(this, ["download"]);
    send(this.catalog).refreshCharts();
    return this.license;
  }

  async payInSequence() {
    for (const payee of this.payees) await payee.deposit(1);
  }
}

export default class Marketplace extends Persistent {
  static queries = ["auditInSequence", "auditInParallel"];
  accounts = new PersistentList<Ref<Account>>();

  openAccount() {
    return create(Account, [], { newVat: true });
  }

  async createRight(payeeCount: number) {
    const payees = await Promise.all(Array.from({ length: payeeCount }, () => this.openAccount()));
    const catalog = await create(Catalog, [], { newVat: true });
    return create(Right, [100 * payeeCount, payees, catalog], { newVat: true });
  }

  async registerAccounts(count: number) {
    const near = await this.openAccount();
    for (let index = 0; index < count; index++) await this.accounts.append(await create(Account, [], { near }));
  }

  async auditInSequence() {
    let count = 0;
    for (const account of await this.accounts.slice()) if ((await account.getBalance()) > 0) count++;
    return count;
  }

  async auditInParallel() {
    const accounts = await this.accounts.slice();
    return (await Promise.all(accounts.map((account) => account.getBalance()))).length;
  }
}
