#!/usr/bin/env python3
"""A method uses a fallback object only if `getRefStatus` of an offer is "active". The offer's migration destroys it, and the fallback's migration needs a vat without a majority.

On committed upgrades the method never reaches the fallback, so it must commit. In the control, a query of the status commits the offer's upgrade first.
"""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

SOURCE = """
import { Persistent, create, destroy, getRefStatus, type Ref } from "vatline";
export class Registry extends Persistent {
  count = 0;
  increment() { return ++this.count; }
}
export class Offer extends Persistent {
  static version = 1;
  migrate() { destroy(this); }
}
export class Seller extends Persistent {
  static version = 1;
  constructor(private registry: Ref<Registry>) { super(); }
  async migrate() { await this.registry.increment(); }
  getPrice() { return 5; }
}
export class Shop extends Persistent {
  static queries = ["getStatus"];
  async createPair(registry: Ref<Registry>) { return [await create(Offer, []), await create(Seller, [registry])]; }
  getStatus(offer: Ref<Offer>) { return getRefStatus(offer); }
  async quote(offer: Ref<Offer>, seller: Ref<Seller>) { return await getRefStatus(offer) === "active" ? await seller.getPrice() : "withdrawn"; }
}
export default class Root extends Persistent {
  createRegistry() { return create(Registry, [], { newVat: true }); }
  createShop() { return create(Shop, [], { newVat: true }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 5, '[placement]\nrepair_delay = "1h"') as cluster:
        registry, shop = [await cluster.fetch_result(cluster.root, method) for method in ("createRegistry", "createShop")]
        await cluster.move_object(registry, [4, 5, 1])
        await cluster.move_object(shop, [2, 3, 1])
        pairs = [await cluster.fetch_result(shop, "createPair", registry) for _ in range(8)]
        (path := WORK_DIRECTORY / "next.ts").write_text(SOURCE.replace("version = 1", "version = 2"))
        # The pause only keeps the objects outdated, as they are for a while in a long backfill.
        deploy = asyncio.create_task(cluster.run_command("deploy", path))
        while not deploy.done():
            await asyncio.gather(*(cluster.run_command("migration", "pause", requires_success=False) for _ in range(3)))
        await cluster.run_command("migration", "pause", requires_success=False)
        status = await cluster.read_json("migration", "status")
        assert all(entry["remaining_count"] == len(pairs) for entry in status["classes"]), f"the backfill has started: {status}"
        cluster.stop_nodes([4, 5])
        await asyncio.sleep(2)
        replies = []
        for offer, seller in pairs:
            if IS_CONTROL:
                await cluster.fetch_result(shop, "getStatus", offer, endpoint="query")
            replies.append(await cluster.send_until_final(shop, "quote", offer, seller, total_timeout=10))
            print(f"{replies[-1]}; a second call: {await cluster.send_call(shop, 'quote', offer, seller)}")
    failures = [reply for reply in replies if reply.result != "withdrawn"]
    return not failures, f"expected result=withdrawn for all {len(replies)} calls; got failure_count={len(failures)} {failures[0] if failures else ''}"


run_script(check_product)
