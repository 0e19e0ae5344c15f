"""A call on two vats is acknowledged just before TIME, and the next one on them begins 0.3 s after it. One of their leaders is then killed.
`restore --until TIME` has the calls of a third vat that began after TIME.

--control keeps the leader running.
"""
import asyncio
import datetime
import time

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"
GAP_SECONDS = 0.3


async def wait_for_upload(node_id):
    count_objects = lambda: len(list(ARCHIVE.glob(f"*/log/{node_id}/*/*/*")))
    previous_count = count_objects()
    while count_objects() == previous_count:
        await asyncio.sleep(0.02)


async def check_product():
    ARCHIVE.mkdir()
    configuration = f'[storage]\ncheckpoint_interval = "1h"\n[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "3s"\n'
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, configuration)
    accounts = [await cluster.create_account([1, 2, 3]), await cluster.create_account([2, 3, 1])]
    third_account = await cluster.create_account([3, 1, 2])
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(4)
    await wait_for_upload(1)
    await cluster.fetch_result(accounts[0], "addToAll", accounts, node_id=1)
    await asyncio.sleep(0.01)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    deadline = time.monotonic() + GAP_SECONDS
    while time.monotonic() < deadline:
        await asyncio.sleep(0.02)
        call_count = await cluster.fetch_result(third_account, "addAmount", 1, node_id=3)
    await cluster.fetch_result(accounts[0], "addToAll", accounts, node_id=1)
    if not IS_CONTROL:
        cluster.stop_nodes([1])
    await asyncio.sleep(12)
    cluster.stop_nodes()

    restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    balance = await restored.fetch_result(third_account, "getBalance")
    return balance == 0, f"expected none of the call_count={call_count} calls that began after --until {target_time}; got balance={balance}"


run_script(check_product)
