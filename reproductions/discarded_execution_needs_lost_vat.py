"""A call skips a lost vat once an object has migrated. Before that, its discarded execution reaches the vat and aborts, without the upgrade."""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, destroy, getRef, getRefStatus, type Ref } from "vatline";
export class Coupon extends Persistent {
  constructor(private shop: Ref<Shop>) { super(); }
  %s
}
export class Shop extends Persistent {
  isOpen = false;
  saleCount = 0;
  openShop() { this.isOpen = true; }
  checkOpen() { if (!this.isOpen) throw new Error("the shop is closed"); }
  createCoupon() { return create(Coupon, [getRef<Shop>(this)]); }
  getStatus(coupon: Ref<Coupon>) { return getRefStatus(coupon); }
  countSale() { this.saleCount++; }
  async sell(coupon: Ref<Coupon>, sponsor: Ref<Shop>) {
    if ((await getRefStatus(coupon)) === "active") await sponsor.countSale();
    this.countSale();
  }
}
export default class Root extends Persistent {
  createShop() { return create(Shop, [], { newVat: true }); }
}
"""
# `checkOpen` only keeps the backfill from reaching the coupon before the pause.
MIGRATION = "static version = 2; protected async migrate() { await this.shop.checkOpen(); destroy(this); }"


async def check_product():
    async with start_cluster(TEMPLATE % "", node_count=6) as cluster:
        shop, sponsor = [await cluster.fetch_result(cluster.root, "createShop") for _ in range(2)]
        coupon = await cluster.fetch_result(shop, "createCoupon")
        healthy_ids = (await cluster.locate_object(0))["replicas"][:3]
        other_ids = [node_id for node_id in cluster.node_ids if node_id not in healthy_ids]
        await cluster.move_object(shop, healthy_ids)
        await cluster.move_object(sponsor, other_ids)
        (path := WORK_DIRECTORY / "migration.ts").write_text(TEMPLATE % MIGRATION)
        await cluster.run_command("deploy", path, "--check-limit", 0)
        await cluster.run_command("migration", "pause")
        await asyncio.sleep(0.5)
        await cluster.fetch_result(shop, "openShop")
        cluster.stop_nodes(other_ids[:2])
        await asyncio.sleep(2)
        if IS_CONTROL:
            await cluster.fetch_result(shop, "getStatus", coupon)
        replies = [await cluster.send_until_final(shop, "sell", coupon, sponsor, total_timeout=12) for _ in range(3)]
    return all(reply.status == 200 for reply in replies), f"expected three commits; got statuses={[reply.status for reply in replies]}, and last {replies[-1]}"


run_script(check_product)
