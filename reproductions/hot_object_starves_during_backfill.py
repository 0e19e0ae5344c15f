#!/usr/bin/env python3
"""Buyers in their own vats take the next seat of one event. A deploy adds a field to the seats. No node fails.

The sales must continue at a comparable rate during the backfill. The control deploys a change of code only.
With --pause, `migration pause` follows the deploy, so that the backfill uses no CPU time.
"""
import asyncio
import collections
import os
import sys
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, PersistentList, create, type Ref } from "vatline";
export class Seat extends Persistent {
  isSold = false;
  /* NEW_MEMBER */
  markSold() { if (this.isSold) throw new Error("sold twice"); this.isSold = true; }
}
export class Event extends Persistent {
  seats = new PersistentList<Ref<Seat>>();
  nextIndex = 0;
  async addSeats(count: number) { for (let index = 0; index < count; index++) await this.seats.append(await create(Seat, [])); }
  async sellSeat() {
    const index = this.nextIndex++;
    const [seat] = await this.seats.slice(index, index + 1);
    await seat.markSold();
    return index;
  }
}
export class Buyer extends Persistent {
  seatIndex = 0;
  async buySeat(event: Ref<Event>) { this.seatIndex = await event.sellSeat(); }
}
export default class Root extends Persistent {
  createEvent() { return create(Event, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}
"""
CLIENT_COUNT, SEAT_COUNT, BATCH_SIZE, MAX_SLOWDOWN = int(os.environ.get("CLIENT_COUNT", 100)), 100_000, 2000, 8


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(CLIENT_COUNT)]
    for _ in range(SEAT_COUNT // BATCH_SIZE):
        await cluster.fetch_result(event, "addSeats", BATCH_SIZE)

    async def measure_rate(label, seconds):
        deadline, replies, commit_count = monotonic() + seconds, [], 0

        async def run_client(buyer):
            nonlocal commit_count
            while monotonic() < deadline:
                replies.append(reply := await cluster.send_until_final(buyer, "buySeat", event, total_timeout=20))
                commit_count += reply.status == 200 and monotonic() < deadline
        previous_metrics = await cluster.sum_transaction_metrics()
        await asyncio.gather(*map(run_client, buyers))
        metrics = await cluster.sum_transaction_metrics() - previous_metrics
        print(label, dict(collections.Counter(reply.code or "committed" for reply in replies)), f"max_latency={max(reply.latency for reply in replies):.1f}s",
              {name: metrics[name] for name in ("cross_timeline_commits_total", "executions_total", "overloaded_total")})
        return commit_count / seconds
    previous_rate = await measure_rate("before the deploy:", 3)
    await cluster.deploy_source(SOURCE.replace("/* NEW_MEMBER */", "getPrice() { return 1; }" if IS_CONTROL else "price = 1;"))
    if "--pause" in sys.argv and not IS_CONTROL:
        await cluster.run_command("migration", "pause")
    rate = await measure_rate("after the deploy:", 8)
    return rate * MAX_SLOWDOWN > previous_rate, f"expected over 1/{MAX_SLOWDOWN} of {previous_rate:.0f} sales/s after the deploy; got {rate:.0f} sales/s"


run_script(check_product)
