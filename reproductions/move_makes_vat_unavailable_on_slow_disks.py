#!/usr/bin/env python3
"""All nodes run, and each log sync takes 500 ms. While four vats move, calls that use them must not be aborted with timeline_unavailable.

The control moves nothing. With --terminate, one node stops gracefully instead.
"""
import asyncio
import collections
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
import { Persistent, PersistentList, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  deposit() { this.balance++; }
}
export default class Root extends Persistent {
  accounts = new PersistentList<Ref<Account>>();
  async createAccounts(count: number) {
    for (const account of await Promise.all(Array.from({ length: count }, () => create(Account, [], { newVat: true })))) await this.accounts.append(account);
  }
  async payAccounts(start: number, count: number) { await Promise.all((await this.accounts.slice(start, start + count)).map((account) => account.deposit())); }
}
"""
SYNC_DELAY_MS, VAT_COUNT = 500, 12


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 5, node_environments=dict.fromkeys(range(1, 6), environment))
    await cluster.fetch_result(cluster.root, "createAccounts", VAT_COUNT, timeout=30)
    root_leader = (await cluster.locate_object(cluster.root))["leader"]
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))
    replies, is_running = [], True

    async def send_calls(index):
        while is_running:
            replies.append(await cluster.send_call(cluster.root, "payAccounts", index, 1, node_id=root_leader))

    async def move_timeline(timeline):
        location = await cluster.locate_object(timeline)
        node_ids = [node_id for node_id in cluster.node_ids if node_id not in location["replicas"]] + [node_id for node_id in location["replicas"] if node_id != location["leader"]][:1]
        await cluster.run_command("timeline", "move", timeline, "--to", ",".join(map(str, node_ids)), requires_success=False, timeout=20)
    tasks = [asyncio.create_task(send_calls(index)) for index in range(VAT_COUNT)]
    # The nodes measure the new sync time meanwhile.
    await asyncio.sleep(12)
    assert all(reply.code != "timeline_unavailable" for reply in replies), "a vat was unavailable before the trigger"
    start_time = monotonic()
    if not IS_CONTROL and "--terminate" in sys.argv:
        cluster.processes[root_leader % 5 + 1].terminate()
    elif not IS_CONTROL:
        await asyncio.gather(*map(move_timeline, (2, 3, 4, 5)))
    await asyncio.sleep(max(2, start_time + 15 - monotonic()))
    is_running = False
    await asyncio.gather(*tasks)
    failures = [reply for reply in replies if reply.code == "timeline_unavailable"]
    return not failures, (f"expected no timeline_unavailable; got statuses={dict(collections.Counter(reply.status for reply in replies))}" + (f", such as {failures[0]}" if failures else ""))

run_script(check_product)
