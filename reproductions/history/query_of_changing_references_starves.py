#!/usr/bin/env python3
"""A query that follows references which calls keep replacing must get an answer (G3, G9: no starvation).

Each of 16 feeds refers to its 4 latest items, which a call creates in other vats. A query reads the latest items of each feed.
--control stops the calls before the queries.
"""
import asyncio
import random

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Item extends Persistent {
  number = 0;
  setNumber(number: number) { this.number = number; }
  getNumber() { return this.number; }
}
export class Feed extends Persistent {
  count = 0;
  latest: Ref<Item>[] = [];
  async publishItems(owners: Ref<Feed>[]) {
    const number = ++this.count;
    const items = await Promise.all(owners.map((near) => create(Item, [], { near })));
    await Promise.all(items.map((item) => item.setNumber(number)));
    this.latest = items;
  }
  async isConsistent() { return (await Promise.all(this.latest.map((item) => item.getNumber()))).every((number) => number === this.count); }
}
export default class Root extends Persistent {
  async createFeed() { return await create(Feed, [], { newVat: true }); }
  async checkFeeds(feeds: Ref<Feed>[]) {
    for (let index = 0; index < 30000000; index++);
    return (await Promise.all(feeds.map((feed) => feed.isConsistent()))).every(Boolean);
  }
}
"""


async def check_product():
    random.seed(1)
    async with start_cluster(SOURCE, 7) as cluster:
        feeds, is_running = [await cluster.fetch_result(cluster.root, "createFeed") for _ in range(32)], True
        timeout = 12 * min([(await cluster.send_call(cluster.root, "checkFeeds", feeds[:16], endpoint="query")).latency for _ in range(2)])

        async def publish_items():
            while is_running:
                await cluster.fetch_result(random.choice(feeds[:16]), "publishItems", random.sample(feeds, 4))
        writers = asyncio.gather(*(publish_items() for _ in range(128)))
        await asyncio.sleep(1)
        is_running = not IS_CONTROL
        replies = [await cluster.send_call(cluster.root, "checkFeeds", feeds[:16], endpoint="query", timeout=timeout) for _ in range(3)]
        is_running = False
        await writers
        summary = [f"{reply.code or reply.result} after {reply.latency:.2f}s" for reply in replies]
        return all(reply.result is True for reply in replies), f"expected 3 answers within timeout={timeout:.1f}s, 12 times the idle latency; got {summary}"

run_script(check_product)
