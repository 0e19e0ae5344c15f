#!/usr/bin/env python3
"""Each query of an object whose `migrate` throws stores two rows, which no client acknowledges.

The queries use a facet that has only a getter. The control queries an object whose migration succeeds.
"""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

WORKER_COUNT, QUERIES_PER_WORKER = 20, 100
TEMPLATE = """
import { Persistent, create, facet } from "vatline";
export class Item extends Persistent {
  static queries = ["getPrice"];
  constructor(private price: number) { super(); }
  getPrice() { return this.price; }
  %s
}
export default class Root extends Persistent {
  async createItem(price: number) { return facet(await create(Item, [price]), ["getPrice"]); }
}
"""
MIGRATION = 'static version = 2; migrate() { if (this.price < 0) throw new Error("negative price"); this.price *= 100; }'


async def count_rows(cluster, backup_name):
    return (await cluster.read_json("backup", WORK_DIRECTORY / backup_name))["row_count"]


async def check_product():
    async with start_cluster(TEMPLATE % "") as cluster:
        valid_item, invalid_item = [await cluster.fetch_result(cluster.root, "createItem", price) for price in (1, -1)]
        (path := WORK_DIRECTORY / "application.ts").write_text(TEMPLATE % MIGRATION)
        await cluster.run_command("deploy", path, "--check-limit", "0")
        await asyncio.sleep(2)
        initial_row_count = await count_rows(cluster, "before")

        async def send_queries():
            for _ in range(QUERIES_PER_WORKER):
                reply = await cluster.send_until_final(valid_item if IS_CONTROL else invalid_item, "getPrice", endpoint="query")
                assert reply.result == 100 if IS_CONTROL else reply.code == "application_error", str(reply)
        await asyncio.gather(*(send_queries() for _ in range(WORKER_COUNT)))
        await asyncio.sleep(5)
        added_row_count = await count_rows(cluster, "after") - initial_row_count
    return added_row_count < 100, f"expected under 100 new rows after query_count={WORKER_COUNT * QUERIES_PER_WORKER}; got added_row_count={added_row_count}"


run_script(check_product)
