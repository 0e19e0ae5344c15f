#!/usr/bin/env python3
"""A call of a hot object passes 500 outdated objects of its vat to getRefStatus. Each upgrade writes 100 KB. No node fails.

The nodes must stay within their memory budget. The control has one buyer, so that the object is not hot.
With --cpu, each upgrade computes for about 2 ms and writes one number, and no node may be suspected.
"""
import asyncio
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, run_script

SOURCE = """
import { Persistent, PersistentList, create, getRefStatus, type Ref } from "vatline";
export class Seat extends Persistent { /* NEW_MEMBER */ }
export class Event extends Persistent {
  seats = new PersistentList<Ref<Seat>>();
  serial = 0;
  async addSeats(count: number) { for (let index = 0; index < count; index++) await this.seats.append(await create(Seat, [])); }
  async sellTicket(start: number, count: number) {
    if (count) for (const seat of await this.seats.slice(start, start + count)) await getRefStatus(seat);
    return ++this.serial;
  }
}
export class Buyer extends Persistent {
  serial = 0;
  async buyTicket(event: Ref<Event>, start: number, count: number) { this.serial = await event.sellTicket(start, count); }
}
export default class Root extends Persistent {
  createEvent() { return create(Event, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}
"""
IS_CPU_BOUND = "--cpu" in sys.argv
NEW_MEMBER = ("sum = 0; static migrations = { 2() { let sum = 0; for (let index = 0; index < 60000; index++) sum += index % 7; this.sum = sum; } };"
              if IS_CPU_BOUND else 'content = "x".repeat(100000);')
MEMORY_MIB, SEAT_COUNT, CALL_COUNT = 256, 500, 3


def read_peak_mib(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    for node_id in (1, 2, 3):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(2 if IS_CONTROL else 20)]
    await cluster.fetch_result(event, "addSeats", 3000)
    is_running = True

    async def run_client(buyer):
        while is_running:
            await cluster.send_until_final(buyer, "buyTicket", event, 0, 0, total_timeout=20)

    async def count_suspicions():
        return sum([int((await cluster.get_metrics(node_id))["vatline_replication_suspicions_total"]) for node_id in cluster.node_ids])
    clients = asyncio.gather(*map(run_client, buyers[1:]))
    await asyncio.sleep(1)
    (path := WORK_DIRECTORY / "application.ts").write_text(SOURCE.replace("/* NEW_MEMBER */", NEW_MEMBER))
    await cluster.run_command("deploy", path, "--check-limit", 0)
    # The pause stands for a backfill that has not reached these objects.
    await cluster.run_command("migration", "pause")
    await asyncio.sleep(2)
    previous_count = await count_suspicions()
    for index in range(CALL_COUNT):
        print(await cluster.send_until_final(buyers[0], "buyTicket", event, index * SEAT_COUNT, SEAT_COUNT, total_timeout=20))
        await asyncio.sleep(1)
    is_running = False
    await clients
    peak_mib, suspicion_count = max(map(read_peak_mib, cluster.processes.values())), await count_suspicions() - previous_count
    return (suspicion_count == 0 if IS_CPU_BOUND else peak_mib <= 1.3 * MEMORY_MIB,
            f"expected a peak within memory_limit={MEMORY_MIB} MiB and no suspected node; got peak={peak_mib} MiB and suspicion_count={suspicion_count}")


run_script(check_product)
