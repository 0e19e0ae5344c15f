#!/usr/bin/env python3
"""16 calls of a hot object follow a linked list of large objects in its vat, and read one reference of each. No node fails.

No call may get timeline_unavailable, and the nodes must stay within their memory budget. The control makes one such call at a time.
With --oversized, the list has over 256 MiB, the budget is ample, and a single call must commit.
"""
import asyncio
import collections
import sys

from harness import IS_CONTROL, Cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Page extends Persistent {
  content: string;
  constructor(public next: Ref<Page> | null, byteCount: number) { super(); this.content = "x".repeat(byteCount); }
  getNext() { return this.next; }
}
export class Event extends Persistent {
  head: Ref<Page> | null = null;
  serial = 0;
  async addPages(count: number, byteCount: number) { for (let index = 0; index < count; index++) this.head = await create(Page, [this.head, byteCount]); }
  async sellTicket(countsPages: boolean) {
    const serial = ++this.serial;
    let pageCount = 0;
    for (let page = countsPages ? this.head : null; page; page = await page.getNext()) pageCount++;
    return [serial, pageCount];
  }
}
export class Buyer extends Persistent {
  ticket: number[] = [];
  async buyTicket(event: Ref<Event>, countsPages: boolean) { return this.ticket = await event.sellTicket(countsPages); }
}
export default class Root extends Persistent {
  createEvent() { return create(Event, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}
"""
IS_OVERSIZED = "--oversized" in sys.argv
MEMORY_MIB, PAGE_COUNT, PAGE_BYTES = (8192, 10 if IS_CONTROL else 110, 2_500_000) if IS_OVERSIZED else (512, 200, 500_000)
CALL_COUNT, TOTAL_TIMEOUT = 1 if IS_CONTROL or IS_OVERSIZED else 16, 9 if IS_OVERSIZED else 15


def read_peak_mib(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    for node_id in (1, 2, 3):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"shard_count = 1\nmemory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(20)]
    await cluster.move_object(event, [1, 2, 3])
    await cluster.move_object(buyers[0], [2, 3, 1])
    for _ in range(PAGE_COUNT // 2):
        await cluster.fetch_result(event, "addPages", 2, PAGE_BYTES)
    is_running, latencies = True, []

    async def run_client(buyer):
        while is_running:
            latencies.append((await cluster.send_until_final(buyer, "buyTicket", event, False, total_timeout=20)).latency)

    async def count_suspicions():
        return sum([int((await cluster.get_metrics(node_id)).get("vatline_replication_suspicions_total", 0)) for node_id in cluster.node_ids])
    clients = asyncio.gather(*map(run_client, buyers[1:]))
    await asyncio.sleep(2)
    print("peaks before the calls:", list(map(read_peak_mib, cluster.processes.values())))
    previous_count = await count_suspicions()
    latencies.clear()
    # An execution that exceeds 5 ms at the sequencer is refused without rows, so one call can miss the trigger.
    for _ in range(5 if IS_OVERSIZED else 1):
        replies = await asyncio.gather(*(cluster.send_until_final(buyers[0], "buyTicket", event, True, total_timeout=TOTAL_TIMEOUT) for _ in range(CALL_COUNT)))
        if replies[0].status != 200:
            break
    is_running = False
    await clients
    peaks = list(map(read_peak_mib, cluster.processes.values()))
    if IS_OVERSIZED:
        dropped_count = sum(int(value) for name, value in (await cluster.get_metrics(1)).items() if name.endswith("peer_frames_dropped_total"))
        return replies[0].status == 200, f"expected a commit within total_timeout={TOTAL_TIMEOUT} s; got {replies[0]}, and dropped_frame_count={dropped_count} on node 1"
    return all(reply.code != "timeline_unavailable" for reply in replies) and max(peaks) <= 1.3 * MEMORY_MIB, (
        f"expected no timeline_unavailable, and peaks within memory_limit={MEMORY_MIB} MiB; got {dict(collections.Counter(reply.code or 'committed' for reply in replies))}, peaks={peaks} MiB, "
        f"suspicion_count={await count_suspicions() - previous_count}, and a latency of other calls of up to {max(latencies):.1f} s")


run_script(check_product)
