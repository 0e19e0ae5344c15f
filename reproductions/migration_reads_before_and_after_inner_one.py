"""A migration reads a ledger, and then a till whose own migration moves cash to that ledger. It stores a sum that has never been true."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, getRef, type Ref } from "vatline";
export class Till extends Persistent {
  cash = 1000;
  constructor(private ledger: Ref<Ledger>) { super(); }
  getCash() { return this.cash; }
  %s
}
export class Report extends Persistent {
  assets = 0;
  constructor(private ledger: Ref<Ledger>, private till: Ref<Till>) { super(); }
  getAssets() { return this.assets; }
  %s
}
export class Ledger extends Persistent {
  balance = 0;
  add(amount: number) { this.balance += amount; }
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  async createShops(count: number) {
    const shops = [];
    for (let index = 0; index < count; index++) {
      const ledger = await create(Ledger, []);
      const till = await create(Till, [ledger]);
      shops.push([till, await create(Report, [ledger, till])]);
    }
    return shops;
  }
}
"""
TILL_MIGRATION = "static version = 2; protected async migrate() { const { cash } = this; this.cash = 0; await this.ledger.add(cash); }"
REPORT_MIGRATION = "static version = 2; protected async migrate() { this.assets = (await this.ledger.getBalance()) + (await this.till.getCash()); }"
SHOP_COUNT = 200


async def wait_until_stable(cluster):
    for _ in range(150):
        if (await cluster.read_json("migration", "status"))["state"] == "stable":
            return
        await asyncio.sleep(0.2)
    raise AssertionError("the backfill has not ended")


async def check_product():
    async with start_cluster(TEMPLATE % ("", "")) as cluster:
        shops = await cluster.fetch_result(cluster.root, "createShops", SHOP_COUNT)
        if IS_CONTROL:
            await cluster.deploy_source(TEMPLATE % (TILL_MIGRATION, ""))
        await cluster.deploy_source(TEMPLATE % (TILL_MIGRATION, REPORT_MIGRATION))
        await wait_until_stable(cluster)
        assets = [await cluster.fetch_result(report, "getAssets") for _, report in shops]
    wrong_count = SHOP_COUNT - assets.count(1000)
    return not wrong_count, f"expected assets=1000 in each of {SHOP_COUNT} reports; got wrong_count={wrong_count} with values={sorted(set(assets))}"


run_script(check_product)
