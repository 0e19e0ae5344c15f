#!/usr/bin/env python3
"""`vatline record --id ID --since 1h` searches a healthy cluster with 500 idle vats, whose log syncs take 200 ms. The control has fast disks."""
import asyncio
from time import monotonic

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script, run_shell

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  if (access(getenv("SYNC_DELAY_FILE"), F_OK) == 0) usleep(200000);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
"""
SOURCE = """
import { Persistent, create } from "vatline";
export class User extends Persistent { loginCount = 0; logIn() { this.loginCount += 1; } }
export default class Root extends Persistent {
  async createUsers(count: number) {
    const users = [];
    for (let index = 0; index < count; index++) users.push(await create(User, [], { newVat: true }));
    return users[0];
  }
}
"""
SEARCH_COUNT = 2


async def check_product():
    run_shell(f"cc -shared -fPIC -o {WORK_DIRECTORY}/slow_syncs.so -x c -", LIBRARY_SOURCE)
    environment = {"SYNC_DELAY_FILE": WORK_DIRECTORY / "sync_delay", "LD_PRELOAD": WORK_DIRECTORY / "slow_syncs.so"}
    cluster = await create_cluster(SOURCE, 3, "[replication]\nmax_active_replica_count = 64", node_environments=dict.fromkeys((1, 2, 3), environment))
    users = [await cluster.fetch_result(cluster.root, "createUsers", 50) for _ in range(10)]
    await cluster.fetch_result(users[-1], "logIn", request_id="order-1")
    if not IS_CONTROL:
        (WORK_DIRECTORY / "sync_delay").touch()
    failures = []
    for _ in range(SEARCH_COUNT):
        await asyncio.sleep(15)
        idle_count, start_time = (await cluster.get_metrics(1))["vatline_replication_idle_replica_count"], monotonic()
        assert failures or idle_count > 400, f"idle_count={idle_count}"
        exit_code, output, errors = await cluster.run_command("record", "--id", "order-1", "--since", "1h", timeout=30, requires_success=False)
        print(f"exit_code={exit_code} duration={monotonic() - start_time:.1f}s has_call={'logIn' in output} errors={errors[:200]!r}")
        failures += [errors.partition("\n")[0]] * (exit_code != 0)
    return not failures, f"expected {SEARCH_COUNT} complete searches of a healthy cluster; got {len(failures)} failures: {failures[:1]}"


run_script(check_product)
