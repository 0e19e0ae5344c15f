/** The application of `vatline bench contention`, and of the same benchmark in the simulator. */
import { Persistent, create, type Ref } from "vatline";

import { Account } from "./account.ts";
import { Product, type Storage } from "./product.ts";

/** The first object of a vat. */
export class Branch extends Persistent {
  static queries = ["readAccounts"];

  accounts: Ref<Account>[] = [];

  async createAccounts(count: number) {
    this.accounts = await Promise.all(Array.from({ length: count }, () => create(Account, [])));
    return this.accounts;
  }

  createProduct(storage: Storage, hasLimitedStock: boolean) {
    return create(Product, [storage, hasLimitedStock]);
  }

  readAccounts() {
    return Promise.all(this.accounts.map((account) => account.getState()));
  }
}

export default class Shop extends Persistent {
  createBranch() {
    return create(Branch, [], { newVat: true });
  }
}
