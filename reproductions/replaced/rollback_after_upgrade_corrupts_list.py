"""Release 0.3.0 is killed during a stream while one follower lags. At the upgrade, its two peers return to earlier copies.

--control runs the stream on the current release.
"""
import asyncio
import random
import shutil
import signal
from time import monotonic

from earlier_release import BINARIES
from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, PersistentList, create, type Ref } from "vatline";
export class Log extends Persistent {
  count = 0;
  entries = new PersistentList<number>();
  async addEntry() { await this.entries.append(this.count++); }
  async getSizes() { return [await this.entries.getLength(), (await this.entries.slice(0)).filter((entry) => entry !== undefined).length]; }
}
export class Writer extends Persistent {
  async addToAll(logs: Ref<Log>[]) { for (const log of logs) await log.addEntry(); }
}
export default class Root extends Persistent {
  createLog() { return create(Log, [], { newVat: true }); }
  createWriter() { return create(Writer, [], { newVat: true }); }
}
"""
PLACEMENTS = [[1, 2, 3], [4, 5, 6], [2, 3, 1], [5, 4, 6]]
COPIED_IDS, TRIAL_COUNT = [4, 5], 12


async def list_corrupt_sizes():
    cluster = await create_cluster(SOURCE, 6, binary=BINARY if IS_CONTROL else BINARIES["0.3.0"])
    logs = [await cluster.fetch_result(cluster.root, "createLog") for _ in PLACEMENTS]
    writers = [await cluster.fetch_result(cluster.root, "createWriter") for _ in range(6)]
    await asyncio.gather(*map(cluster.move_object, logs + writers, PLACEMENTS + [[1, 2, 3], [2, 3, 1], [3, 1, 2]] * 2))
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for node_id in COPIED_IDS:
        shutil.copytree(cluster.get_node_directory(node_id) / "data", WORK_DIRECTORY / f"copy-{node_id}")
    await cluster.start_nodes(6)
    await asyncio.gather(*map(cluster.move_object, logs, PLACEMENTS))

    replies = []

    async def send_calls(writer):
        while cluster.list_running_ids():
            replies.append(await cluster.send_call(writer, "addToAll", logs, timeout=2, node_id=random.randint(1, 5)))
    load = asyncio.gather(*map(send_calls, writers * 8))
    await asyncio.sleep(1.5)
    cluster.pause_node(6)
    # The stream must forget some of the branches that node 6 has prepared, and keep others.
    final_count, deadline = len(replies) + (further_count := random.randint(5, 70)), monotonic() + 0.3
    while len(replies) < final_count and monotonic() < deadline:
        await asyncio.sleep(0)
    cluster.stop_nodes()
    await load

    for node_id in COPIED_IDS:
        shutil.rmtree(cluster.get_node_directory(node_id) / "data")
        (WORK_DIRECTORY / f"copy-{node_id}").rename(cluster.get_node_directory(node_id) / "data")
    cluster.binary = BINARY
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    await cluster.wait_until_healthy(2)
    exit_code, _, errors = await cluster.run_command("node", "accept-rollback", "--accept-partial", requires_success=False)
    if exit_code:
        assert "without their predecessors" in errors and not IS_CONTROL, errors[-500:]
        print("accept-rollback has refused, so the cluster is salvaged")
        await cluster.run_command("backup", location := WORK_DIRECTORY / f"salvage-{cluster.number}", "--salvage")
        cluster.list_log_errors = list
        cluster.remove_cluster()
        cluster = await restore_cluster(location, 3, "--accept-salvage")
    sizes = [await cluster.fetch_result(log, "getSizes") for log in logs]
    print(f"further_count={further_count} sizes={sizes}")
    cluster.list_log_errors = list
    cluster.remove_cluster()
    return [(length, entry_count) for length, entry_count in sizes if length != entry_count]


async def check_product():
    for trial in range(1, TRIAL_COUNT + 1):
        if corrupt_sizes := await list_corrupt_sizes():
            break
    return not corrupt_sizes, f"expected as many entries in each list as its length; got (length, entry_count)={corrupt_sizes} in trial={trial} of {TRIAL_COUNT}"


run_script(check_product)
