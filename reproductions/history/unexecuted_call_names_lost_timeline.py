#!/usr/bin/env python3
"""A transaction must not fail for a lost timeline that only a call which never runs would touch (B6, A7, A8, A12).

Promise.all([license.checkAvailability(), account.addAmount()]) runs in order, and the first call throws, so the second never runs.
tryCall catches the failure, and the transaction commits. The account's timeline has no majority.
The trigger is that the license is in another healthy vat than its caller. --control creates it in the caller's vat.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, getRef, tryCall, type Ref } from "vatline";
export class License extends Persistent {
  checkAvailability() { throw new Error("sold out"); }
}
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { this.balance += amount; }
}
export default class Root extends Persistent {
  refusalCount = 0;
  async createObjects(isLicenseLocal: boolean) {
    return [await create(License, [], isLicenseLocal ? {} : { newVat: true }), await create(Account, [], { newVat: true })];
  }
  async purchaseLicense(license: Ref<License>, account: Ref<Account>) {
    await Promise.all([license.checkAvailability(), account.addAmount(1)]);
  }
  async tryPurchase(license: Ref<License>, account: Ref<Account>) {
    if (!(await tryCall(getRef(this)).purchaseLicense(license, account)).ok) this.refusalCount += 1;
    return this.refusalCount;
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        license_object, account = await cluster.fetch_result(cluster.root, "createObjects", IS_CONTROL)
        await asyncio.gather(cluster.move_object(cluster.root, [1, 2, 3]), cluster.move_object(account, [4, 5, 3]))
        if not IS_CONTROL:
            await cluster.move_object(license_object, [2, 1, 3])
        cluster.kill_nodes([4, 5])
        await asyncio.sleep(3)
        replies = [await cluster.send_call(cluster.root, "tryPurchase", license_object, account, node_id=1) for _ in range(5)]
        statuses = [reply.status for reply in replies]
        return set(statuses) == {200}, f"expected 5 commits; got statuses={statuses}, last {replies[-1]}"

run_script(check_product)
