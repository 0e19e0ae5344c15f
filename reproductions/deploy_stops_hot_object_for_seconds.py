#!/usr/bin/env python3
"""600 buyers in their own vats increment one hot object, on disks whose syncs take 30 ms. A deploy adds a field to the buyers.

The sales must continue. The control deploys a change of code only. With --event, the field is added to the hot object instead.
"""
import asyncio
import collections
import os
import sys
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
import { Persistent, create, type Ref } from "vatline";
export class Event extends Persistent {
  soldCount = 0;
  /* EVENT_MEMBER */
  sellTicket() { return ++this.soldCount; }
}
export class Buyer extends Persistent {
  ticketNumber = 0;
  /* BUYER_MEMBER */
  async buyTicket(event: Ref<Event>) { this.ticketNumber = await event.sellTicket(); }
}
export default class Root extends Persistent {
  createEvent() { return create(Event, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}
"""
CLIENT_COUNT, SYNC_DELAY_MS, MAX_SLOWDOWN, MAX_SLOW_SECONDS = int(os.environ.get("CLIENT_COUNT", 600)), int(os.environ.get("SYNC_DELAY_MS", 30)), 10, 1


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 3, node_environments=dict.fromkeys((1, 2, 3), environment))
    event = await cluster.fetch_result(cluster.root, "createEvent")
    buyers = [await cluster.fetch_result(cluster.root, "createBuyer") for _ in range(CLIENT_COUNT)]
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))
    commit_counts, latencies = collections.Counter(), []

    async def run_client(buyer):
        while True:
            reply = await cluster.send_until_final(buyer, "buyTicket", event)
            commit_counts[int(monotonic())] += reply.status == 200
            latencies.append(reply.latency)
    clients = [asyncio.create_task(run_client(buyer)) for buyer in buyers]
    await asyncio.sleep(6)
    deploy_second = int(monotonic())
    latencies.clear()
    marker = "/* EVENT_MEMBER */" if "--event" in sys.argv else "/* BUYER_MEMBER */"
    await cluster.deploy_source(SOURCE.replace(marker, "getDiscount() { return 0; }" if IS_CONTROL else "discount = 0;"))
    await asyncio.sleep(12)
    for client in clients:
        client.cancel()
    previous_rate = sum(commit_counts[second] for second in range(deploy_second - 3, deploy_second)) / 3
    assert previous_rate > 200, f"previous_rate={previous_rate} is too low"
    rates = [commit_counts[second] for second in range(deploy_second, int(monotonic()))]
    slow_count = sum(rate * MAX_SLOWDOWN < previous_rate for rate in rates)
    return slow_count <= MAX_SLOW_SECONDS, (f"expected at most {MAX_SLOW_SECONDS} s below 1/{MAX_SLOWDOWN} of {previous_rate:.0f} sales/s; "
                                            f"got {slow_count} s, with rates={rates} and max_latency={max(latencies):.1f}s")


run_script(check_product)
