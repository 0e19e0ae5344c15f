/** TPC-C, transfers and sales for `vatline bench contention`. Each call returns the versions of the tallies that it writes. */
import { Persistent, create, type Ref } from "vatline";

import { Account, Item, Sale } from "./sales.ts";
import type { Tally } from "./tally.ts";
import { District, Warehouse } from "./tpcc.ts";

type TallyAddress = [Ref<Account | Sale | District | Warehouse>, table: string, index: number];

/** The first object of a vat. */
export class Partition extends Persistent {
  static queries = ["readTallies", "readVersions"];

  createAccounts(count: number) {
    return Promise.all(Array.from({ length: count }, () => create(Account, [])));
  }

  createItems(count: number) {
    return Promise.all(Array.from({ length: count }, () => create(Item, [])));
  }

  createSale() {
    return create(Sale, []);
  }

  createWarehouse() {
    return create(Warehouse, []);
  }

  readTallies(addresses: TallyAddress[]): Promise<Tally[]> {
    return Promise.all(addresses.map(([object, table, index]) => object.getTally(table, index)));
  }

  async readVersions(addresses: TallyAddress[]) {
    return (await this.readTallies(addresses)).map(([version]) => version);
  }
}

export default class Root extends Persistent {
  createPartition() {
    return create(Partition, [], { newVat: true });
  }
}
