import { Persistent, create, type Ref } from "vatline";

import { Account } from "./account.ts";
import { Catalog } from "./catalog.ts";
import { Right } from "./right.ts";

/** A record label: one vat with a catalog, accounts and rights. */
export class Label extends Persistent {
  static queries = ["listObjects", "readCatalogAndAccounts", "readRights", "sumBalances"];

  catalog?: Ref<Catalog>;
  accounts: Ref<Account>[] = [];
  rights: Ref<Right>[] = [];

  /** Creates the catalog, and one account for each of `balances`. */
  async open(balances: number[]) {
    if (this.catalog) throw new Error("the label is already open");
    this.catalog = await create(Catalog, []);
    for (const balance of balances) {
      const account = await create(Account, []);
      await account.deposit(balance);
      this.accounts.push(account);
    }
    return this.listObjects();
  }

  /** Creates a right for each listing. Its catalog and its payees can belong to any label. */
  async publishRights(listings: [price: number, payees: Ref<Account>[], catalog: Ref<Catalog>][]) {
    const rights: Ref<Right>[] = [];
    for (const [price, payees, catalog] of listings) {
      const right = await create(Right, [price, payees, catalog]);
      await right.publish();
      rights.push(right);
    }
    this.rights = this.rights.concat(rights);
    return rights;
  }

  listObjects() {
    return { catalog: this.catalog, accounts: this.accounts, rights: this.rights };
  }

  async readCatalogAndAccounts() {
    return {
      catalog: await this.catalog?.getTotals(),
      accounts: await Promise.all(this.accounts.map((account) => account.getState())),
    };
  }

  readRights() {
    return Promise.all(this.rights.map((right) => right.getState()));
  }

  async sumBalances() {
    const balances = await Promise.all(this.accounts.map((account) => account.getBalance()));
    return balances.reduce((sum, balance) => sum + balance, 0);
  }
}
