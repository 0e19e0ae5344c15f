"""Starts all nodes once without their volumes, mounts the volumes again, and measures the archive's growth before and after."""
import asyncio
import os
import shutil
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  text = "";
  setText(text: string) { this.text = text; }
}
"""
ARCHIVE = WORK_DIRECTORY / "archive"


def count_archive_bytes():
    return sum(path.stat().st_size for path in ARCHIVE.glob("*/log/**/*") if path.is_file() and path.name.isdigit())


async def measure_archive_growth(cluster):
    start_bytes = count_archive_bytes()
    for _ in range(100):
        await cluster.fetch_result(cluster.root, "setText", os.urandom(5000).hex())
    await asyncio.sleep(6)
    return count_archive_bytes() - start_bytes


async def restart_nodes(cluster, change_directory=lambda path: None):
    await asyncio.to_thread(cluster.stop_nodes, None, signal.SIGTERM)
    for node_id in cluster.node_ids:
        change_directory(cluster.get_node_directory(node_id) / "data")
        cluster.start_node(node_id)


def mount_volume(path):
    shutil.rmtree(path)
    path.with_suffix(".unmounted").rename(path)


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(SOURCE, configuration=f'[archive]\nlocation = "{ARCHIVE}"\n')
    earlier_bytes = await measure_archive_growth(cluster)
    if not IS_CONTROL:
        await restart_nodes(cluster, lambda path: path.rename(path.with_suffix(".unmounted")))
        await asyncio.sleep(4)
        await restart_nodes(cluster, mount_volume)
        assert await cluster.wait_until_healthy(20)
        await asyncio.sleep(2)
    # The flag outlives a restart.
    await restart_nodes(cluster)
    assert await cluster.wait_until_healthy(20)
    await asyncio.sleep(5)
    later_bytes = await measure_archive_growth(cluster)
    warnings = [line for line in cluster.list_log_lines() if "old data directories" in line]
    return not warnings and later_bytes < 1.5 * earlier_bytes, (
        f"expected no rollback warning and about {earlier_bytes} archived bytes for the same calls; "
        f"got {later_bytes} bytes and {len(warnings)} warnings {warnings[:1]}")


run_script(check_product)
