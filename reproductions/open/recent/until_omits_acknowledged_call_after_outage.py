"""One node's clock has been ahead for a moment, some uploads ago. All nodes fail just after a call on two vats is acknowledged, and restart.
`restore --until TIME` with a time in the outage must have that call.

--control leaves the clock alone.
"""
import asyncio
import datetime
import time
from pathlib import Path

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

ARCHIVE, BACKUP, OFFSET_PATH = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup", WORK_DIRECTORY / "offset"
STEP_SECONDS, OUTAGE_SECONDS = 60, 3


def set_clock_offset(seconds):
    (path := WORK_DIRECTORY / "next-offset").write_text(f"{seconds:+d}\n")
    path.rename(OFFSET_PATH)


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def check_product():
    ARCHIVE.mkdir()
    set_clock_offset(0)
    environment = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                   "FAKETIME_TIMESTAMP_FILE": OFFSET_PATH, "FAKETIME_NO_CACHE": 1}
    configuration = f'[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "5s"\n'
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, configuration, node_environments={1: environment})
    accounts = [await cluster.create_account([2, 3, 1]), await cluster.create_account([3, 1, 2])]
    set_clock_offset(0 if IS_CONTROL else STEP_SECONDS)
    await asyncio.sleep(0.5)
    await cluster.fetch_result(accounts[0], "addIncome", 1, node_id=1)
    set_clock_offset(0)
    await asyncio.sleep(6)
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(11)
    await cluster.fetch_result(accounts[0], "addToAll", accounts, node_id=1)
    acknowledgement_time = time.time()
    cluster.stop_nodes()
    await asyncio.sleep(OUTAGE_SECONDS)
    await cluster.start_nodes(3)
    await asyncio.sleep(13)
    assert [await cluster.fetch_result(account, "getBalance") for account in accounts] == [1, 1]
    cluster.stop_nodes()

    balances = {}
    for delay in (0.01, 1, 2.5):
        restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", format_time(acknowledgement_time + delay))
        balances[delay] = [await restored.fetch_result(account, "getBalance") for account in accounts]
        restored.remove_cluster()
    return all(value == [1, 1] for value in balances.values()), f"expected balances=[1, 1]; got, by the seconds from the acknowledgement to --until: {balances}"


run_script(check_product)
