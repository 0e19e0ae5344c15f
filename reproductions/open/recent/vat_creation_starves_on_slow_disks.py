#!/usr/bin/env python3
"""All nodes run, and each log sync takes 500 ms. One call a second creates one vat, and is repeated with its id after a timeout.

Each must commit within 30 s. The control has syncs of 150 ms.
"""
import asyncio
import collections
import os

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
SYNC_DELAY_MS, CALL_COUNT, TOTAL_TIMEOUT = int(os.environ.get("SYNC_DELAY_MS", 150 if IS_CONTROL else 500)), 30, int(os.environ.get("TOTAL_TIMEOUT", 30))


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 3, node_environments=dict.fromkeys((1, 2, 3), environment))
    teams = [await cluster.fetch_result(cluster.root, "createTeam") for _ in range(10)]
    (WORK_DIRECTORY / "sync_delay").write_text(str(SYNC_DELAY_MS))

    async def create_users(index, count):
        await asyncio.sleep(index)
        return await cluster.send_until_final(teams[index % len(teams)], "createUsers", count, total_timeout=TOTAL_TIMEOUT)
    replies = await asyncio.gather(*(create_users(index, count) for count in (1, 0) for index in range(CALL_COUNT)))
    creations, other_calls = replies[:CALL_COUNT], replies[CALL_COUNT:]
    assert all(reply.status == 200 for reply in other_calls), "a call that creates no vat has failed"
    print("latencies of the creations:", [round(reply.latency) for reply in creations], f"timeline_count={(await cluster.get_status())['timeline_count']}")
    return all(reply.status == 200 for reply in creations), (
        f"expected {CALL_COUNT} commits within total_timeout={TOTAL_TIMEOUT} s each; got {dict(collections.Counter(reply.code or 'committed' for reply in creations))}, "
        f"while calls that create no vat took at most {max(reply.latency for reply in other_calls):.1f} s")


run_script(check_product)
