#!/usr/bin/env python3
"""After a deploy that adds a field, the timers of 3,000 vats become due together. Each handler reads 60 outdated objects of another vat.

The handlers must make progress, and three unrelated vats must keep committing. The control deploys a change of code only.
"""
import asyncio
import collections
import os
import time
from time import monotonic

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script, run_shell

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  int delay_ms = 0;
  FILE *file = fopen(getenv("SYNC_DELAY_FILE"), "r");
  if (file) {
    if (fscanf(file, "%d", &delay_ms) == 1) usleep(delay_ms * 1000);
    fclose(file);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
"""
SOURCE = """
import { Persistent, create, getRef, send, type Ref } from "vatline";
export class Item extends Persistent {
  price = 1;
  /* NEW_MEMBER */
  getPrice() { return this.price; }
}
export class Cart extends Persistent {
  items: Ref<Item>[] = [];
  async addItems(count: number) { for (let index = 0; index < count; index++) this.items.push(await create(Item, [])); }
  async getTotal() { return (await Promise.all(this.items.map((item) => item.getPrice()))).reduce((sum, price) => sum + price); }
}
export class Buyer extends Persistent {
  total = 0;
  scheduleInvoice(cart: Ref<Cart>, dueTimeMs: number) { send(getRef<Buyer>(this), { delayMs: Math.max(1, dueTimeMs - Date.now()) }).writeInvoice(cart); }
  async writeInvoice(cart: Ref<Cart>) { this.total = await cart.getTotal(); }
  incrementTotal() { this.total++; }
}
export default class Root extends Persistent {
  async createPair(itemCount: number) {
    const cart = await create(Cart, [], { newVat: true });
    await cart.addItems(itemCount);
    return [await create(Buyer, [], { newVat: true }), cart];
  }
}
"""
TIMER_COUNT, SYNC_DELAY_MS = int(os.environ.get("TIMER_COUNT", 3000)), int(os.environ.get("SYNC_DELAY_MS", 30))
ITEM_COUNT, OBSERVED_SECONDS = 60, 25


async def map_concurrently(function, items, concurrency):
    iterator, results = iter(items), []

    async def run_worker():
        for item in iterator:
            results.append(await function(item))
    await asyncio.gather(*(run_worker() for _ in range(concurrency)))
    return results


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 3, node_environments=dict.fromkeys((1, 2, 3), environment))
    pairs = await map_concurrently(lambda _: cluster.fetch_result(cluster.root, "createPair", ITEM_COUNT), range(TIMER_COUNT), 8)
    quiet_buyers = [(await cluster.fetch_result(cluster.root, "createPair", 0))[0] for _ in range(3)]
    (path := WORK_DIRECTORY / "next.ts").write_text(SOURCE.replace("/* NEW_MEMBER */", "getTax() { return 0; }" if IS_CONTROL else "tax = 0;"))
    await cluster.run_command("deploy", path, "--check-limit", 0)
    # The pause stands for a backfill that has yet to reach these objects.
    await cluster.run_command("migration", "pause", requires_success=not IS_CONTROL)
    due_time = time.time() + 7
    await map_concurrently(lambda pair: cluster.fetch_result(pair[0], "scheduleInvoice", pair[1], int(due_time * 1000)), pairs, 30)
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))
    await asyncio.sleep(due_time - time.time())
    deadline, replies = monotonic() + OBSERVED_SECONDS, []

    async def run_quiet_client(buyer):
        while monotonic() < deadline:
            replies.append(await cluster.send_call(buyer, "incrementTotal", timeout=5))
            await asyncio.sleep(0.2)
    await asyncio.gather(*map(run_quiet_client, quiet_buyers))
    metrics = await cluster.sum_transaction_metrics()
    handled_count, failure_count = metrics["messages_delivered_total"], sum(reply.status != 200 for reply in replies)
    return handled_count > TIMER_COUNT / 2 and failure_count < len(replies) / 10, (
        f"expected most of {TIMER_COUNT} handlers within {OBSERVED_SECONDS} s, and commits in the quiet vats; got handled_count={handled_count}, "
        f"overloaded_total={metrics['overloaded_total']} and quiet calls={dict(collections.Counter(reply.code or reply.status for reply in replies))}")


run_script(check_product)
