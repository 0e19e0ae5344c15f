"""Writes to one vat until the disks of its 3 nodes are nearly full, and then deletes data.

Expected: `status` warns before the first refusal, the refusal names the disk, no node stops, queries and deletions are served,
and writes resume once the disks are larger.

Each data directory is a tmpfs of 256 MiB in a private mount namespace.
"""
import asyncio
import os
import sys

from harness import Cluster, run_script, run_shell

NODE_IDS, CAPACITY_MEBIBYTES, MAX_SECTION_COUNT = [1, 2, 3], 256, 2000
CONFIGURATION = '[record]\nmax_bytes = 0\n[storage]\ncheckpoint_bytes = 8388608\ncheckpoint_interval = "2s"\n'
SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  static queries = ["getSectionCount"];
  sections = new PersistentMap<number, string>();
  setSection(index: number, text: string) { this.sections.set(index, text); }
  deleteSection(index: number) { this.sections.delete(index); }
  getSectionCount() { return this.sections.getSize(); }
}
"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, NODE_IDS)))
    paths = [cluster.get_node_directory(node_id) / "data" for node_id in NODE_IDS]
    for path in paths:
        run_shell(f"mkdir -p {path} && mount -t tmpfs -o size={CAPACITY_MEBIBYTES}m,mode=700 data {path}")
    try:
        await cluster.start_nodes(len(NODE_IDS), CONFIGURATION)
        await cluster.deploy_source(SOURCE)
        section_count, warning_count, refusal_count = 0, None, 0
        while refusal_count < 10 and section_count < MAX_SECTION_COUNT:
            refusal = await cluster.send_call(cluster.root, "setSection", section_count, os.urandom(100_000).hex())
            section_count += refusal.status == 200
            refusal_count = 0 if refusal.status == 200 else refusal_count + 1
            await asyncio.sleep(0.5 if refusal_count else 0)
            if warning_count is None and section_count % 10 == 0:
                pressures = {node["disk_space"]["pressure"] for node in (await cluster.get_status())["nodes"]}
                warning_count = section_count if pressures != {"none"} else None
        print(f"section_count={section_count}, warning_count={warning_count}, refusal={refusal}")
        stored_count = (await cluster.send_call(cluster.root, "getSectionCount", endpoint="query")).result
        deletion = await cluster.send_call(cluster.root, "deleteSection", 0)
        for path in paths:
            run_shell(f"mount -o remount,size={2 * CAPACITY_MEBIBYTES}m {path}")
        later_write = await cluster.send_until_final(cluster.root, "setSection", 0, "text", total_timeout=5)
        actual = {
            "is_warned": warning_count is not None and warning_count < section_count, "names_disk": "nearly full" in str(refusal),
            "has_sections": stored_count == section_count, "is_deleted": deletion.status == 200,
            "has_resumed": later_write.status == 200, "is_running": cluster.list_running_ids() == NODE_IDS}
    finally:
        cluster.stop_nodes()
        for path in paths:
            run_shell(f"umount {path}")
    return all(actual.values()), f"expected all of {actual}"


if os.environ.get("VATLINE_MOUNT_OWNER") != str(os.getpid()):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "VATLINE_MOUNT_OWNER": str(os.getpid())})
run_script(check_product)
