#!/usr/bin/env python3
"""All nodes run, and each log sync takes 200 ms. 500 calls arrive together, and each creates one vat.

They may be delayed or refused as overloaded, but not aborted with timeline_unavailable. The control has fast disks.
"""
import asyncio
import collections
import os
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
import { Persistent, create } from "vatline";
export class User extends Persistent {}
export class Team extends Persistent {
  async createUsers(count: number) { for (let index = 0; index < count; index++) await create(User, [], { newVat: true }); }
}
export default class Root extends Persistent {
  createTeam() { return create(Team, [], { newVat: true }); }
}
"""
SYNC_DELAY_MS, CALL_COUNT, VATS_PER_CALL = (int(os.environ.get(name, default)) for name, default in (("SYNC_DELAY_MS", 200), ("CALL_COUNT", 500), ("VATS_PER_CALL", 1)))


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 3, node_environments=dict.fromkeys((1, 2, 3), environment))
    teams = [await cluster.fetch_result(cluster.root, "createTeam") for _ in range(min(CALL_COUNT, 20))]
    (WORK_DIRECTORY / "sync_delay").write_text(str(0 if IS_CONTROL else SYNC_DELAY_MS))
    # The nodes measure the new sync time meanwhile.
    deadline = monotonic() + 8
    while monotonic() < deadline:
        await cluster.fetch_result(teams[0], "createUsers", 0)
        await asyncio.sleep(0.05)
    replies = await asyncio.gather(*(cluster.send_call(teams[index % len(teams)], "createUsers", VATS_PER_CALL, timeout=40) for index in range(CALL_COUNT)))
    suspicion_count = sum([(await cluster.get_metrics(node_id))["vatline_replication_suspicions_total"] for node_id in cluster.node_ids])
    aborts = [reply for reply in replies if reply.status == 409]
    return not aborts, (f"expected no abort; got {dict(collections.Counter(reply.code or 'committed' for reply in replies))} with suspicion_count={suspicion_count:.0f} "
                        f"and max_latency={max(reply.latency for reply in replies):.1f}s" + (f", such as {aborts[0]}" if aborts else ""))


run_script(check_product)
