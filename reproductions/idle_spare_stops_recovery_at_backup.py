"""If a spare vat is idle during a backup, a recovery from that backup gets no call after it."""
import asyncio
import json

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Ledger extends Persistent {
  count = 0;
  addEntry() { return ++this.count; }
  getCount() { return this.count; }
}
export default class Root extends Persistent {
  createLedger() { return create(Ledger, [], { newVat: true }); }
}
"""
ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"
# With the default, replicas become idle only on a node that has many of them.
IDLE_CONFIGURATION = "" if IS_CONTROL else "[replication]\nmax_active_replica_count = 0\n"


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(SOURCE, 3, f'{IDLE_CONFIGURATION}[archive]\nlocation = "{ARCHIVE}"\n')
    ledger = await cluster.fetch_result(cluster.root, "createLedger")
    await asyncio.sleep(8)
    await cluster.run_command("backup", BACKUP)
    positions = [timeline["position"] for timeline in json.loads((BACKUP / "manifest.json").read_text())["manifest"]["timelines"]]
    print("spares with an entry_index:", [index for index, position in enumerate(positions) if position["entry_index"] and not int(position["digest"], 16)])
    for _ in range(20):
        expected = await cluster.fetch_result(ledger, "addEntry")
        await asyncio.sleep(0.1)
    await asyncio.sleep(5)
    cluster.stop_nodes()

    restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", "latest")
    actual = await restored.fetch_result(ledger, "getCount")
    return actual == expected, f"expected count={expected} for --until latest; got count={actual} with exit_code=0"


run_script(check_product)
