"""All clocks are ahead for a moment, during one call. They are right again when a call on two vats is acknowledged. All nodes then fail before their next
upload, and restart. `restore --until TIME` with a time in the outage must have both calls.

--control leaves the clocks alone.
"""
import asyncio
import datetime
import time
from pathlib import Path

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

ARCHIVE, BACKUP, OFFSET_PATH = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup", WORK_DIRECTORY / "offset"
STEP_SECONDS, OUTAGE_SECONDS, NODE_COUNT = 60, 3, 3


def set_clock_offset(seconds):
    (path := WORK_DIRECTORY / "next-offset").write_text(f"{seconds:+d}\n")
    path.rename(OFFSET_PATH)


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def wait_for_upload(node_id):
    count_objects = lambda: len(list(ARCHIVE.glob(f"*/log/{node_id}/*/*/*")))
    previous_count = count_objects()
    while count_objects() == previous_count:
        await asyncio.sleep(0.02)


async def check_product():
    ARCHIVE.mkdir()
    set_clock_offset(0)
    environment = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                   "FAKETIME_TIMESTAMP_FILE": OFFSET_PATH, "FAKETIME_NO_CACHE": 1}
    configuration = f'[storage]\ncheckpoint_interval = "1h"\n[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "5s"\n'
    cluster = await create_cluster(ACCOUNTS_SOURCE, NODE_COUNT, configuration, node_environments={node_id: environment for node_id in (1, 2, 3)})
    accounts = [await cluster.create_account(), await cluster.create_account()]
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(5)
    await wait_for_upload(1)
    await asyncio.sleep(0.3)
    set_clock_offset(0 if IS_CONTROL else STEP_SECONDS)
    await asyncio.sleep(1)
    await cluster.fetch_result(accounts[0], "addToAll", accounts)
    set_clock_offset(0)
    await asyncio.sleep(1.5)
    await cluster.fetch_result(accounts[0], "addToAll", accounts)
    acknowledgement_time = time.time()
    cluster.stop_nodes()
    await asyncio.sleep(OUTAGE_SECONDS)
    await cluster.start_nodes(NODE_COUNT)
    await asyncio.sleep(12)
    assert [await cluster.fetch_result(account, "getBalance") for account in accounts] == [2, 2]
    cluster.stop_nodes()

    balances = {}
    for delay in (0.01, 1, 2.5):
        restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", format_time(acknowledgement_time + delay))
        balances[delay] = [await restored.fetch_result(account, "getBalance") for account in accounts]
        restored.remove_cluster()
    return all(value == [2, 2] for value in balances.values()), f"expected balances=[2, 2]; got, by the seconds from the acknowledgement to --until: {balances}"


run_script(check_product)
