"""With a correct clock, `restore --until` refuses times "because the clocks were set back", after restarts that follow moves between shards.

--control has one shard. It needs VATLINE_V4_BINARY, whose new clusters begin with such moves.
"""
import asyncio
import datetime
import os
import shutil
import signal
import time

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script, run_shell

ARCHIVE, LIBRARY = (WORK_DIRECTORY / name for name in ("archive", "slow_sync.so"))
# A sync of 5 ms lets the first upload of a process precede its first spool file.
SLOW_SYNC_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fsync(int descriptor) { usleep(5000); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor); }
"""
TRIAL_COUNT = 12


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def run_trial():
    """Returns the refusal of a time, if there is one."""
    environment = {"LD_PRELOAD": LIBRARY, "VATLINE_SHARDS": 1 if IS_CONTROL else 3}
    cluster = await create_cluster(ACCOUNTS_SOURCE, 1, f'[archive]\nlocation = "{ARCHIVE}"\n', os.environ["VATLINE_V4_BINARY"], node_environments={1: environment})
    await cluster.run_command("archive", "init")
    accounts = [await cluster.create_account() for _ in range(20)]
    await cluster.run_command("backup", backup := WORK_DIRECTORY / f"backup-{cluster.number}")
    target_time, cluster.binary = time.time(), BINARY
    for duration_seconds in (1.5, 2, 2, 2, 5):
        deadline = time.time() + duration_seconds
        while time.time() < deadline:
            await cluster.fetch_result(accounts[0], "addToAll", accounts[:3])
            await asyncio.sleep(0.03)
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        cluster.start_node(1)
    cluster.stop_nodes()
    end_time = time.time() - 3
    while (target_time := target_time + 0.4) < end_time:
        exit_code, _, errors = await run_program(BINARY, "restore", backup, "--archive", ARCHIVE, "--until", format_time(target_time), "--verify-only")
        if exit_code:
            assert "set back" in errors, errors
            return f"--until {format_time(target_time)}: {errors.split(': ')[-1].strip()}"
    shutil.rmtree(ARCHIVE)


async def check_product():
    run_shell(f"cc -shared -fPIC -x c -o {LIBRARY} -", SLOW_SYNC_SOURCE)
    for _ in range(TRIAL_COUNT):
        ARCHIVE.mkdir()
        if refusal := await run_trial():
            return False, f"expected each time to be restorable; got for {refusal}"
    return True, "each time is restorable"


run_script(check_product)
