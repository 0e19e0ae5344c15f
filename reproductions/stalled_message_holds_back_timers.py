#!/usr/bin/env python3
"""Each of many vats has sent itself a message whose handler needs a vat without a majority. Some then set a timer that needs no other vat.

The timers must pass the stalled messages. In the control, only those few vats have such a message.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Counter, Persistent, create, getRef, send, type Ref } from "vatline";
export class Statistics extends Persistent {
  count = new Counter(0);
  add() { this.count.add(1); }
}
export class User extends Persistent {
  async report(statistics: Ref<Statistics>) { await statistics.add(); }
  logIn(statistics: Ref<Statistics>) { send(getRef<User>(this)).report(statistics); }
  startTimer(root: Ref<Root>, delayMs: number) { send(getRef<User>(this), { delayMs }).expire(root, Date.now() + delayMs); }
  async expire(root: Ref<Root>, dueTime: number) { await root.recordDelay(Date.now() - dueTime); }
}
export default class Root extends Persistent {
  static queries = ["listDelays"];
  delays: number[] = [];
  recordDelay(delayMs: number) { this.delays.push(delayMs); }
  listDelays() { return this.delays; }
  createStatistics() { return create(Statistics, [], { newVat: true }); }
  async createUsers(count: number) {
    const users = [];
    for (let index = 0; index < count; index++) users.push(await create(User, [], { newVat: true, replicaCount: 5 }));
    return users;
  }
}
"""
VAT_COUNT, TIMER_COUNT, TIMER_SECONDS, MAX_DELAY_SECONDS = 12_000, 20, 2, 6
CONFIGURATION = '[placement]\nrepair_delay = "1h"\n'


async def check_product():
    cluster = await create_cluster(SOURCE, 5, CONFIGURATION)
    statistics, users, semaphore = await cluster.fetch_result(cluster.root, "createStatistics"), [], asyncio.Semaphore(64)
    await cluster.move_object(statistics, [3, 4, 5])
    await cluster.move_object(cluster.root, [1, 2, 3])
    while len(users) < VAT_COUNT:
        users += await cluster.fetch_result(cluster.root, "createUsers", 200)
    cluster.stop_nodes([4, 5])
    await asyncio.sleep(2)

    async def log_in(user):
        async with semaphore:
            await cluster.fetch_result(user, "logIn", statistics)
    await asyncio.gather(*map(log_in, users[-TIMER_COUNT:] if IS_CONTROL else users))
    for user in users[-TIMER_COUNT:]:
        await cluster.fetch_result(user, "startTimer", cluster.root, TIMER_SECONDS * 1000)
    deadline = monotonic() + 45
    while len(delays := await cluster.fetch_result(cluster.root, "listDelays", endpoint="query")) < TIMER_COUNT and monotonic() < deadline:
        await asyncio.sleep(1)
    return len(delays) == TIMER_COUNT and max(delays) < MAX_DELAY_SECONDS * 1000, (
        f"expected {TIMER_COUNT} timers within {MAX_DELAY_SECONDS} s of their due time; got {len(delays)} in 45 s, with max_delay_ms={max(delays, default=None)}")


run_script(check_product)
