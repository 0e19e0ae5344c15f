"""After the host's clock has been ahead for some seconds, `restore --until TIME` prints TIME and returns the state of that step."""
import asyncio
import datetime
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent } from "vatline";
export default class Ledger extends Persistent {
  count = 0;
  addEntry() { return ++this.count; }
  getCount() { return this.count; }
}
"""
NODE_COUNT = 1 if "--one-node" in sys.argv else 3
CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 3600
ARCHIVE, BACKUP, OFFSET_PATH = (WORK_DIRECTORY / name for name in ("archive", "backup", "clock-offset"))


def set_clock_offset(seconds):
    (path := WORK_DIRECTORY / "next-offset").write_text(f"{seconds:+d}\n")
    path.rename(OFFSET_PATH)


async def add_entries(cluster, duration_seconds):
    """Returns the last acknowledged count."""
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        count = await cluster.fetch_result(cluster.root, "addEntry")
        await asyncio.sleep(0.05)
    return count


async def check_product():
    ARCHIVE.mkdir()
    set_clock_offset(0)
    environment = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                   "FAKETIME_TIMESTAMP_FILE": OFFSET_PATH, "FAKETIME_CACHE_DURATION": 1}
    cluster = await create_cluster(SOURCE, NODE_COUNT, f'[archive]\nlocation = "{ARCHIVE}"\n',
                                   node_environments=dict.fromkeys(range(1, NODE_COUNT + 1), environment))
    await cluster.run_command("backup", BACKUP)
    await add_entries(cluster, 2)
    set_clock_offset(CLOCK_OFFSET_SECONDS)
    await add_entries(cluster, 4)
    set_clock_offset(0)

    # From here on, all clocks are correct and equal.
    expected = await add_entries(cluster, 10)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    await asyncio.sleep(0.5)
    await add_entries(cluster, 3)
    await asyncio.sleep(3)
    cluster.stop_nodes()

    try:
        restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    except AssertionError as error:
        if "'restore'" not in str(error) or "clock" not in str(error).partition("output=")[2]:
            raise
        return not IS_CONTROL, f"the command has refused the ambiguous time: {error}"
    actual = await restored.fetch_result(cluster.root, "getCount")
    return actual == expected, (f"expected count={expected} for --until {target_time}; got count={actual} "
                                f"with exit_code=0 and time={restored.restore_summary['time']}")


run_script(check_product)
