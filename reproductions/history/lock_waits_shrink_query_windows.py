#!/usr/bin/env python3
"""A node refuses only the excess over its capacity, and a bottleneck vat "fills only its own window" (docs/overload.md).

Node 1 of 6 gets 200 queries a second over 23 vats, and 30 over another that nobody writes. Eight callers each write one of the 23
together with an object on nodes 4 to 6, whose syncs take 40 ms longer. --control leaves that delay out.
"""
import asyncio
import collections
import os
import subprocess
import tempfile
from pathlib import Path
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  getBalances(accounts: Ref<Account>[]) { return Promise.all(accounts.map((account) => account.getBalance())); }
  getFiredNames()""")
SLOW_SYNC_SOURCE = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) { if (!access(FLAG_PATH, F_OK)) usleep(DELAY_MS * 1000); return syscall(SYS_fdatasync, descriptor); }
"""
SYNC_DELAY_MS, DURATION_SECONDS, WRITER_COUNT = os.environ.get("SYNC_DELAY_MS", 40), 12, 8


async def check_product():
    directory = tempfile.TemporaryDirectory()
    library_path, flag_path = Path(directory.name, "slow_sync.so"), Path(directory.name, "is_slow")
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG_PATH="{flag_path}"', f"-DDELAY_MS={SYNC_DELAY_MS}", "-o", library_path, "-xc", "-"],
                   input=SLOW_SYNC_SOURCE, text=True, check=True)
    async with start_cluster(SOURCE, 6, environments={node_id: {"LD_PRELOAD": library_path} for node_id in (4, 5, 6)}) as cluster:
        root, idle_account, slow_account, *accounts = await asyncio.gather(*map(cluster.create_account, [[1, 2, 3], [2, 3, 1], [5, 6, 4]] + [[3, 2, 1]] * 23))
        writers = await cluster.fetch_result(cluster.root, "createAccountsNear", slow_account, WRITER_COUNT)
        if not IS_CONTROL:
            flag_path.touch()
        start_time = monotonic()

        async def send_writes(index):
            while monotonic() < start_time + DURATION_SECONDS:
                await cluster.fetch_result(writers[index], "addToAll", [writers[index], accounts[index]], node_id=2)
                await asyncio.sleep(0.05 + 0.007 * index)

        async def send_queries(rate, targets):
            tasks = []
            for index in range(DURATION_SECONDS * rate):
                await asyncio.sleep(start_time + index / rate - monotonic())
                tasks.append(asyncio.create_task(cluster.send_call(root, "getBalances", targets, endpoint="query", node_id=1)))
            return collections.Counter(reply.code for reply in await asyncio.gather(*tasks))
        wide_codes, narrow_codes, *_ = await asyncio.gather(send_queries(200, accounts), send_queries(30, [idle_account]), *map(send_writes, range(WRITER_COUNT)))
        return all(codes[None] >= 0.99 * codes.total() for codes in (wide_codes, narrow_codes)), (
            f"expected results for 99% of the queries; got wide_codes={dict(wide_codes)} narrow_codes={dict(narrow_codes)}")

run_script(check_product)
