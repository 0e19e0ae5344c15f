"""After one failed upload, a node whose uploads succeed again becomes degraded for `stalled_uploads`, and loses its leaderships."""
import asyncio
import random
import time

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

ARCHIVE = WORK_DIRECTORY / "archive"
UPLOAD_INTERVAL_SECONDS = 10


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, f'[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "{UPLOAD_INTERVAL_SECONDS}s"\n')
    accounts = [await cluster.create_account() for _ in range(6)]

    async def send_calls():
        while True:
            await cluster.send_call(random.choice(accounts), "addAmount", 1)
            await asyncio.sleep(0.05)
    load = asyncio.create_task(send_calls())
    await asyncio.sleep(4)
    directory = next(ARCHIVE.iterdir()) / "log" / "2"
    count_failures = lambda: sum("cannot upload" in line for line in cluster.list_log_lines())
    count_objects = lambda: sum(path.is_file() for path in directory.rglob("*"))
    if not IS_CONTROL:
        failure_count, deadline = count_failures(), time.monotonic() + 2 * UPLOAD_INTERVAL_SECONDS
        directory.rename(WORK_DIRECTORY / "objects")
        directory.touch()
        while count_failures() == failure_count:
            assert time.monotonic() < deadline, "no upload has failed"
            await asyncio.sleep(0.05)
        directory.unlink()
        (WORK_DIRECTORY / "objects").rename(directory)
    start_time, initial_count = time.monotonic(), count_objects()
    while time.monotonic() < start_time + 25:
        await asyncio.sleep(0.3)
        uploaded_count, node = count_objects() - initial_count, (await cluster.get_status())["nodes"][1]
        if node["degradation"] == "stalled_uploads" and uploaded_count > 0:
            return False, (f"expected no degradation after an upload has succeeded; got stalled_uploads {time.monotonic() - start_time:.1f} s "
                           f"after the only failure, with uploaded_count={uploaded_count}")
    load.cancel()
    return True, "node 2 was not degraded"


run_script(check_product)
