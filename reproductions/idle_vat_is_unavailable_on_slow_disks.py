#!/usr/bin/env python3
"""All nodes run, and each log sync takes 500 ms. Calls that use one idle vat each must be delayed, and not aborted with timeline_unavailable.

The control keeps the vats active. With --wide, syncs take 200 ms, and one call uses 4,000 idle vats.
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
SYNC_DELAY_MS, CALL_COUNT, VATS_PER_CALL = (200, 1, 4000) if "--wide" in sys.argv else (500, 12, 1)


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    configuration = "" if IS_CONTROL else "[replication]\nmax_active_replica_count = 0"
    cluster = await create_cluster(SOURCE, 3, configuration, node_environments=dict.fromkeys((1, 2, 3), environment))
    vat_count = CALL_COUNT * VATS_PER_CALL
    for _ in range(2):
        await cluster.fetch_result(cluster.root, "createAccounts", vat_count // 2, timeout=30)

    async def use_root(seconds):
        deadline = monotonic() + seconds
        while monotonic() < deadline:
            await cluster.fetch_result(cluster.root, "payAccounts", 0, 0)
            await asyncio.sleep(0.05)
    await use_root(6)
    idle_count = (await cluster.get_metrics(1))["vatline_replication_idle_replica_count"]
    assert IS_CONTROL or idle_count >= vat_count, f"idle_count={idle_count} is below vat_count={vat_count}"
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))
    # The nodes measure the new sync time meanwhile.
    await use_root(15)
    replies = await asyncio.gather(*(cluster.send_until_final(cluster.root, "payAccounts", index * VATS_PER_CALL, VATS_PER_CALL, timeout=20) for index in range(CALL_COUNT)))
    suspicion_count = sum([(await cluster.get_metrics(node_id))["vatline_replication_suspicions_total"] for node_id in cluster.node_ids])
    failures = [reply for reply in replies if reply.status != 200]
    return not failures, (f"expected {CALL_COUNT} commits; got statuses={dict(collections.Counter(reply.status for reply in replies))} with suspicion_count={suspicion_count:.0f}"
                          + (f", such as {failures[0]}" if failures else ""))

run_script(check_product)
