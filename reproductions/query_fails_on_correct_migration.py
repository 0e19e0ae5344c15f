"""A query of an outdated object fails with an exception that its `migrate` throws in no transaction.

The migration changes an indexed field of another object, and reads the index. With --task, it enqueues a task and cancels it.
The control makes a call instead of the query.
"""
import asyncio
import sys

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, getRef, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";
import { TaskQueue } from "vatline/tasks";
export class Offer extends Indexed {
  price: number | null = null;
  publish(index: Ref<Index<Offer>>) { return this.joinIndex(index, getRef<Offer>(this)); }
  setPrice(price: number) { this.price = price; }
}
export class Shop extends Persistent {
  lowestPrice = 0;
  constructor(private offer: Ref<Offer>, private index: Ref<Index<Offer>>, private queue: Ref<TaskQueue<string, string>>) { super(); }
  getLowestPrice() { return this.lowestPrice; }
  handleTaskOutcome(taskId: string, outcome: unknown) {}
  %s
}
export default class Market extends Persistent {
  async createShops(count: number) {
    const [shops, queue] = [[] as Ref<Shop>[], await create(TaskQueue<string, string>, [])];
    while (shops.length < count) {
      const [offer, index] = [await create(Offer, []), await create(Index<Offer>, [{ key: ["price"] }])];
      await offer.publish(index);
      shops.push(await create(Shop, [offer, index, queue]));
    }
    return shops;
  }
}
"""
MIGRATION = "static version = 2; async migrate() { %s }" % ("""
    const taskId = await this.queue.enqueueTask("quote", { replyTo: getRef(this), timeoutMs: 60000 });
    if (!(await this.queue.cancelTask(taskId))) throw new Error("the task was not cancelled");
    this.lowestPrice = 5;
""" if "--task" in sys.argv else """
    await this.offer.setPrice(5);
    this.lowestPrice = (await this.index.listPage({ limit: 1 })).items[0]!.key[0] as number;
""")


async def check_product():
    async with start_cluster(TEMPLATE % "") as cluster:
        shops = [shop for _ in range(4) for shop in await cluster.fetch_result(cluster.root, "createShops", 500)]
        await cluster.deploy_source(TEMPLATE % MIGRATION)
        replies = await asyncio.gather(*(cluster.send_until_final(shop, "getLowestPrice", endpoint="call" if IS_CONTROL else "query") for shop in shops[:40]))
        while (status := await cluster.read_json("migration", "status"))["state"] != "stable":
            assert status["failed_count"] == 0, status
            await asyncio.sleep(0.2)
        assert all([await cluster.fetch_result(shop, "getLowestPrice", endpoint="query") == 5 for shop in shops[:40]])
    failures = [reply for reply in replies if reply.result != 5]
    return not failures, f"expected 40 results of 5, since every upgrade succeeds; got failure_count={len(failures)}: {failures and failures[0]}"


run_script(check_product)
