"""Two of three nodes are lost just after a deploy with a migration. `restore --until latest` then fails on the intact archive, and names the
backup's time as the last restorable one.

--control deploys an edit of a method instead. --release-0.4 runs VATLINE_V4_BINARY.
"""
import asyncio
import datetime
import os
import sys
import time

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script

ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"
SOURCE = """
import { Persistent, create } from "vatline";
export class Box extends Persistent {
  static version = 1;
  count = 0;
  increment() { return this.count += 1; }
}
export default class Root extends Persistent {
  createBox() { return create(Box, [], { newVat: true }); }
}
"""
EDITED_SOURCE = SOURCE.replace("+= 1", "+= 2")
MIGRATING_SOURCE = SOURCE.replace("version = 1;", "version = 2;\n  protected migrate(fromVersion: number) { if (fromVersion < 2) this.count *= 2; }")


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def check_product():
    ARCHIVE.mkdir()
    binary = os.environ["VATLINE_V4_BINARY"] if "--release-0.4" in sys.argv else BINARY
    cluster = await create_cluster(SOURCE, 3, f"[archive]\nlocation = '{ARCHIVE}'\nupload_interval = '3s'\n", binary)
    await cluster.run_command("archive", "init")
    boxes = [await cluster.fetch_result(cluster.root, "createBox") for _ in range(6)]
    await cluster.run_command("backup", BACKUP)
    backup_time = time.time()
    await asyncio.sleep(3)
    for box in boxes:
        await cluster.fetch_result(box, "increment")
    call_time = time.time()
    await asyncio.sleep(7)
    # The deploy and the loss follow an upload of node 1, so that they precede the next.
    count_objects = lambda: len(list(ARCHIVE.glob("*/log/1/*/*/*")))
    object_count = count_objects()
    while count_objects() == object_count:
        await asyncio.sleep(0.02)
    await cluster.deploy_source(EDITED_SOURCE if IS_CONTROL else MIGRATING_SOURCE)
    await asyncio.sleep(0.7)
    cluster.stop_nodes([1, 2])
    await asyncio.sleep(13)
    cluster.stop_nodes()

    verify_recovery = lambda until: run_program(binary, "restore", BACKUP, "--archive", ARCHIVE, "--until", until, "--verify-only")
    print(f"backup_time={format_time(backup_time)} call_time={format_time(call_time)}")
    print("--until call_time:", (await verify_recovery(format_time(call_time)))[:2])
    exit_code, output, errors = await verify_recovery("latest")
    return exit_code == 0, f"expected a recovery to after call_time; got {(output + errors).strip()!r}"


run_script(check_product)
