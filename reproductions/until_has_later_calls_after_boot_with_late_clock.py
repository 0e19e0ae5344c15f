"""A later, brief start with a clock that is 30 s behind moves `restore --until TIME` past calls that followed TIME."""
import asyncio
import datetime
import signal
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
HAS_ONE_SURVIVOR = "--survivor" in sys.argv
NODE_IDS = [1, 2, 3] if HAS_ONE_SURVIVOR or "--three-nodes" in sys.argv else [1]
ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"


async def add_entries(cluster, duration_seconds):
    """Returns the last acknowledged count."""
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        count = await cluster.fetch_result(cluster.root, "addEntry")
        await asyncio.sleep(0.05)
    return count


def restart_nodes(cluster, node_ids, offset_seconds):
    cluster.stop_nodes(node_ids, signal.SIGTERM)
    for node_id in node_ids:
        cluster.node_environments[node_id] = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")),
                                              "FAKETIME_DONT_FAKE_MONOTONIC": 1, "FAKETIME": f"{0 if IS_CONTROL else offset_seconds:+d}"}
        cluster.start_node(node_id)


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(SOURCE, len(NODE_IDS), f'[archive]\nlocation = "{ARCHIVE}"\n')
    await cluster.run_command("backup", BACKUP)
    expected = await add_entries(cluster, 4)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    await asyncio.sleep(0.5)
    await add_entries(cluster, 4)
    if HAS_ONE_SURVIVOR:
        await asyncio.sleep(2)
        cluster.stop_nodes()
        await asyncio.sleep(3)
        restart_nodes(cluster, [1], -16)
        await asyncio.sleep(10)
    else:
        # The wrong clock ends more than 15 s before target_time, so it never shows that time.
        restart_nodes(cluster, NODE_IDS, -30)
        await add_entries(cluster, 3)
        restart_nodes(cluster, NODE_IDS, 0)
        await add_entries(cluster, 4)
        await asyncio.sleep(3)
    cluster.stop_nodes()

    try:
        restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    except AssertionError as error:
        if "cannot restore from" not in str(error):
            raise
        return False, f"expected count={expected} for --until {target_time}; got {str(error).partition('output=')[2].strip()}"
    actual = await restored.fetch_result(cluster.root, "getCount")
    return actual == expected, f"expected count={expected} for --until {target_time}; got count={actual} with exit_code=0"


run_script(check_product)
