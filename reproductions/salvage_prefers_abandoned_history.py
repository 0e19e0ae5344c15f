"""A salvage takes a vat from a disk that an accepted rollback has abandoned, although a running node has every later commit."""
import asyncio
import shutil
import signal

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_program, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Ledger extends Persistent {
  entries: string[] = [];
  addEntry(entry: string) { this.entries.push(entry); }
  getEntries() { return this.entries; }
}
export default class Root extends Persistent {
  createLedger() { return create(Ledger, [], { newVat: true }); }
}
"""
# Each start of the cluster raises the term of the history that is later abandoned.
RESTART_COUNT = 2


async def check_product():
    cluster = await create_cluster(SOURCE)
    ledger = await cluster.fetch_result(cluster.root, "createLedger")
    await cluster.fetch_result(ledger, "addEntry", "before")
    await asyncio.sleep(2)
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for node_id in (1, 2):
        shutil.copytree(get_data_directory(node_id), WORK_DIRECTORY / f"copy-{node_id}")
    for _ in range(RESTART_COUNT):
        await cluster.start_nodes(3)
        for _ in range(5):
            await cluster.fetch_result(ledger, "addEntry", "abandoned")
        cluster.stop_nodes()
    for node_id in (1, 2):
        shutil.rmtree(get_data_directory(node_id))
        (WORK_DIRECTORY / f"copy-{node_id}").rename(get_data_directory(node_id))
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    await cluster.run_command("node", "accept-rollback", "--without", 3)
    for _ in range(3):
        await cluster.fetch_result(ledger, "addEntry", "later")
    expected = await cluster.fetch_result(ledger, "getEntries")
    await asyncio.sleep(1)

    cluster.stop_nodes([1])
    if not IS_CONTROL:
        cluster.start_node(3)
    await asyncio.sleep(4)
    for node_id in cluster.list_running_ids():
        await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(node_id))
    print((await cluster.read_json("backup", WORK_DIRECTORY / "salvage", "--salvage"))["salvage"])
    cluster.stop_nodes()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    entries = await restored.fetch_result(ledger, "getEntries")
    return entries == expected, f"expected entries={expected}; got entries={entries}"


run_script(check_product)
