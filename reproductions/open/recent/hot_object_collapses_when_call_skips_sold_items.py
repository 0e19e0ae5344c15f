#!/usr/bin/env python3
"""100 buyers take the next free seat of one event. The event tries each seat with tryCall, and skips one that is sold.

In committed state the next seat is always free. A deploy adds a field to the seats, and the sales must continue at a comparable rate.
The control has the same deploy, and calls the seat without tryCall.
"""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SALE = "await seat.markSold(); return index;" if IS_CONTROL else "if ((await tryCall(seat).markSold()).ok) return index;"
SOURCE = """
import { Persistent, PersistentList, create, tryCall, type Ref } from "vatline";
export class Seat extends Persistent {
  isSold = false;
  /* NEW_MEMBER */
  markSold() { if (this.isSold) throw new Error("the seat is sold"); this.isSold = true; }
}
export class Event extends Persistent {
  seats = new PersistentList<Ref<Seat>>();
  nextIndex = 0;
  async addSeats(count: number) { for (let index = 0; index < count; index++) await this.seats.append(await create(Seat, [])); }
  async sellSeat() {
    for (;;) {
      const index = this.nextIndex++;
      const [seat] = await this.seats.slice(index, index + 1);
      /* SALE */
    }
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
""".replace("/* SALE */", SALE)
CLIENT_COUNT, SEAT_COUNT, BATCH_SIZE, MAX_SLOWDOWN = 100, 100_000, 2000, 4


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(CLIENT_COUNT)]
    for _ in range(SEAT_COUNT // BATCH_SIZE):
        await cluster.fetch_result(event, "addSeats", BATCH_SIZE)
    commit_count, is_running = 0, True

    async def run_client(index):
        nonlocal commit_count
        # A simultaneous start can cause the same collapse.
        await asyncio.sleep(index * 0.02)
        while is_running:
            reply = await cluster.send_until_final(buyers[index], "buySeat", event, total_timeout=20)
            assert reply.status != 409, reply
            commit_count += reply.status == 200

    async def measure_rate(label, seconds):
        previous_metrics, previous_count = await cluster.sum_transaction_metrics(), commit_count
        await asyncio.sleep(seconds)
        rate, metrics = (commit_count - previous_count) / seconds, await cluster.sum_transaction_metrics() - previous_metrics
        print(f"{label}: {rate:.0f} sales/s", {name: metrics[name] for name in ("executions_total", "background_executions_total", "linked_members_total")})
        return rate
    clients = asyncio.gather(*map(run_client, range(CLIENT_COUNT)))
    await asyncio.sleep(2)
    previous_rate = await measure_rate("before", 2)
    # The seats would sell out during a dry run.
    (path := WORK_DIRECTORY / "application.ts").write_text(SOURCE.replace("/* NEW_MEMBER */", "price = 1;"))
    await cluster.run_command("deploy", path, "--check-limit", 0)
    rate = [await measure_rate("after", 3) for _ in range(3)][-1]
    is_running = False
    await clients
    return rate * MAX_SLOWDOWN > previous_rate, f"expected over 1/{MAX_SLOWDOWN} of {previous_rate:.0f} sales/s 6 to 9 s later; got {rate:.0f} sales/s"


run_script(check_product)
