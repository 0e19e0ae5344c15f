#!/usr/bin/env python3
"""All nodes run, and each log sync takes 250 ms. A call or a query whose target is an idle vat must be delayed, and not get timeline_unavailable.

The control keeps the vats active. With --restart, the vats are active, syncs take 400 ms, and one node gets SIGTERM; that control stops no node.
"""
import asyncio
import collections
import os
import signal
import sys
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script, run_shell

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
IS_RESTART = "--restart" in sys.argv
SYNC_DELAY_MS, VAT_COUNT = int(os.environ.get("SYNC_DELAY_MS", 400 if IS_RESTART else 250)), 60


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    configuration = "" if IS_CONTROL or IS_RESTART else "[replication]\nmax_active_replica_count = 0"
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, configuration, node_environments=dict.fromkeys((1, 2, 3), environment))
    busy_account, *accounts = [await cluster.create_account() for _ in range(VAT_COUNT + 1)]

    async def use_busy_account(seconds):
        deadline = monotonic() + seconds
        while monotonic() < deadline:
            await cluster.fetch_result(busy_account, "addAmount", 1)
            await asyncio.sleep(0.05)
    await use_busy_account(5)
    idle_count = (await cluster.get_metrics(1))["vatline_replication_idle_replica_count"]
    assert not configuration or idle_count >= VAT_COUNT, f"idle_count={idle_count} is below VAT_COUNT={VAT_COUNT}"
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))
    # The nodes measure the new sync time meanwhile.
    await use_busy_account(10)
    if IS_RESTART and not IS_CONTROL:
        cluster.processes[3].send_signal(signal.SIGTERM)

    async def send_request(index):
        await asyncio.sleep(index * 0.05)
        method, arguments, endpoint = ("getBalance", (), "query") if index % 2 else ("addAmount", (1,), "call")
        return await cluster.send_call(accounts[index], method, *arguments, endpoint=endpoint, timeout=20, node_id=1)
    replies = await asyncio.gather(*map(send_request, range(VAT_COUNT)))
    failures = [reply for reply in replies if reply.status != 200]
    return not failures, (f"expected {VAT_COUNT} results within timeout=20 s; got {dict(collections.Counter(f'{reply.status} {reply.code}' for reply in replies))}"
                          + (f", such as {failures[0]}" if failures else ""))


run_script(check_product)
