"""The replica of an old disk must stay until a complete one replaces it.

Node 3 starts on an old copy of its disk, and its peers begin to send it a snapshot. They are lost before it is complete.
With --control, node 3 starts after their loss.
"""
import asyncio
import shutil
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  entries = new PersistentMap<number, string>();
  addEntries(firstKey: number, count: number) { for (let offset = 0; offset < count; offset++) this.entries.set(firstKey + offset, "x".repeat(1000)); }
  countEntries() { return this.entries.getSize(); }
}
"""
# The throttle makes a snapshot of 4 MB take as long as one of 2 GB does by default.
CONFIGURATION = '[replication]\nsnapshot_bytes_per_second = 65536\n[storage]\ncheckpoint_interval = "300ms"\n'


async def check_product():
    source = await create_cluster(SOURCE, 3, CONFIGURATION)
    await source.fetch_result(source.root, "addEntries", 0, 4000)
    await asyncio.sleep(2)
    data_directory, copy_directory = source.get_node_directory(3) / "data", WORK_DIRECTORY / "copy"
    source.stop_nodes([3], signal.SIGTERM)
    shutil.copytree(data_directory, copy_directory)
    source.start_node(3)
    await source.fetch_result(source.root, "addEntries", 4000, 1)
    await asyncio.sleep(2)
    source.stop_nodes([1, 2, 3] if IS_CONTROL else [3])
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    source.start_node(3)
    await asyncio.sleep(6)
    assert IS_CONTROL or any("the disk is stale" in line for line in source.list_log_lines()), "no peer refuted the copy"
    source.stop_nodes([1, 2])
    await asyncio.sleep(2)
    exit_code, output, errors = await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", requires_success=False)
    if exit_code:
        return False, f"expected a salvage with entry_count=4000 from node=3; got {(errors + output).strip().splitlines()[-1]}"
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    entry_count = await restored.fetch_result(restored.root, "countEntries")
    return entry_count >= 4000, f"expected entry_count>=4000 after the salvage; got {entry_count}"


run_script(check_product)
