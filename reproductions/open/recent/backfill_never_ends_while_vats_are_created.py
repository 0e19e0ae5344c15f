#!/usr/bin/env python3
"""An application creates one vat for each new user, at a steady rate. A deploy adds a field to a class with 100,000 objects. No node fails.

The backfill must become stable, so that the next deploy can run. The control creates the users in an existing vat.
"""
import asyncio
import os
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class User extends Persistent {}
export class Product extends Persistent { /* NEW_MEMBER */ }
export default class Root extends Persistent {
  createUser(newVat: boolean) { return create(User, [], { newVat }); }
  async createProducts(count: number) { for (let index = 0; index < count; index++) await create(Product, []); }
}
"""
PRODUCT_COUNT, BATCH_SIZE = int(os.environ.get("PRODUCT_COUNT", 100_000)), 2000
USERS_PER_SECOND, TIMEOUT = float(os.environ.get("USERS_PER_SECOND", 5)), int(os.environ.get("TIMEOUT", 40))


async def check_product():
    cluster = await create_cluster(SOURCE, int(os.environ.get("NODE_COUNT", 3)))
    for _ in range(PRODUCT_COUNT // BATCH_SIZE):
        await cluster.fetch_result(cluster.root, "createProducts", BATCH_SIZE)

    async def create_users():
        while True:
            await asyncio.gather(cluster.fetch_result(cluster.root, "createUser", not IS_CONTROL), asyncio.sleep(1 / USERS_PER_SECOND))

    async def wait_until_stable(timeout):
        start_time = monotonic()
        while (status := await cluster.read_json("migration", "status"))["state"] != "stable" and monotonic() < start_time + timeout:
            await asyncio.sleep(0.5)
        return status, monotonic() - start_time
    load = asyncio.create_task(create_users())
    await asyncio.sleep(2)
    await cluster.deploy_source(SOURCE.replace("/* NEW_MEMBER */", "price = 1;"))
    start_time = monotonic()
    while any(entry["remaining_count"] for entry in (await cluster.read_json("migration", "status"))["classes"]):
        assert monotonic() < start_time + 60, "objects remain after timeout=60 s"
        await asyncio.sleep(0.2)
    print(f"all objects are upgraded after {monotonic() - start_time:.1f} s")
    status, duration = await wait_until_stable(TIMEOUT)
    if status["state"] != "stable":
        exit_code, output, errors = await cluster.deploy_source(SOURCE.replace("/* NEW_MEMBER */", "price = 1; getPrice() { return this.price; }"), timeout=10, requires_success=False)
        print(f"a deploy of code only: exit_code={exit_code} within timeout=10 s: {(output + errors).strip()[:300]}")
    assert not load.done(), f"the load has failed: {load.exception()!r}"
    load.cancel()
    final_status, final_duration = await wait_until_stable(20)
    print(f"state={final_status['state']} {final_duration:.1f} s after the load has stopped")
    return status["state"] == "stable", (f"expected state=stable within timeout={TIMEOUT} s; got state={status['state']} after {duration:.1f} s with "
                                         f"classes={status['classes']} failed_count={status['failed_count']} unavailable_vats={status['unavailable_vats']}")


run_script(check_product)
