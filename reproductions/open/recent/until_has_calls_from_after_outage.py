"""One node's clock has been ahead for a moment, some uploads ago. All nodes fail and restart, and the directory's leader then changes before its first upload.
`restore --until TIME` with a time in the outage has calls that began after the restart.

--control leaves the clock alone.
"""
import asyncio
import datetime
from pathlib import Path

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

ARCHIVE, BACKUP, OFFSET_PATH = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup", WORK_DIRECTORY / "offset"
STEP_SECONDS, OUTAGE_SECONDS, DIRECTORY_TIMELINE = 60, 8, 0


def set_clock_offset(seconds):
    (path := WORK_DIRECTORY / "next-offset").write_text(f"{seconds:+d}\n")
    path.rename(OFFSET_PATH)


async def check_product():
    ARCHIVE.mkdir()
    set_clock_offset(0)
    environment = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                   "FAKETIME_TIMESTAMP_FILE": OFFSET_PATH, "FAKETIME_NO_CACHE": 1}
    configuration = f'[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "3s"\n'
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, configuration, node_environments={1: environment})
    accounts = [await cluster.create_account([2, 3, 1]), await cluster.create_account([3, 1, 2])]
    set_clock_offset(0 if IS_CONTROL else STEP_SECONDS)
    await asyncio.sleep(0.5)
    await cluster.fetch_result(accounts[0], "addIncome", 1, node_id=1)
    set_clock_offset(0)
    await asyncio.sleep(4)
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(4)
    cluster.stop_nodes()
    await asyncio.sleep(OUTAGE_SECONDS - 2)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    await asyncio.sleep(2)
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    for call_count in range(1, 11):
        await cluster.fetch_result(accounts[0], "addToAll", accounts)
        await asyncio.sleep(0.03)
    leader = (await cluster.locate_object(DIRECTORY_TIMELINE))["leader"]
    await cluster.move_object(DIRECTORY_TIMELINE, [(leader + index) % 3 + 1 for index in range(3)])
    await asyncio.sleep(8)
    cluster.stop_nodes()

    restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    balances = [await restored.fetch_result(account, "getBalance") for account in accounts]
    return balances == [0, 0], f"expected none of the call_count={call_count} calls that began at least 2 s after --until {target_time}; got balances={balances}"


run_script(check_product)
