"""If a vat gets another leader soon after TIME, a call that was running at TIME moves the cut of `--until TIME` by its whole duration."""
import asyncio
import datetime

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Ledger extends Persistent {
  count = 0;
  addEntry() { return ++this.count; }
  getCount() { return this.count; }
  addSlowly(iterationCount: number) {
    for (let index = 0; index < iterationCount; index++);
    return ++this.count;
  }
}
export default class Root extends Persistent {
  createLedger() { return create(Ledger, [], { newVat: true }); }
}
"""
ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"
UPLOAD_INTERVAL_SECONDS = 15
ITERATION_COUNT = 80_000_000


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(SOURCE, 3, f'[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "{UPLOAD_INTERVAL_SECONDS}s"\n')
    slow_ledger, other_ledger = [await cluster.fetch_result(cluster.root, "createLedger") for _ in range(2)]
    await cluster.move_object(slow_ledger, [1, 2, 3])
    await cluster.move_object(other_ledger, [2, 3, 1])
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(2)
    slow_call = asyncio.create_task(cluster.fetch_result(slow_ledger, "addSlowly", ITERATION_COUNT, timeout=20))
    await asyncio.sleep(0.2)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    await asyncio.sleep(0.7)
    await cluster.fetch_result(other_ledger, "addEntry")
    assert not slow_call.done(), f"the call with iteration_count={ITERATION_COUNT} has ended too early"
    await slow_call
    if not IS_CONTROL:
        await cluster.move_object(slow_ledger, [3, 1, 2])
    await asyncio.sleep(2 * UPLOAD_INTERVAL_SECONDS + 3)
    cluster.stop_nodes()

    restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    count = await restored.fetch_result(other_ledger, "getCount")
    return count == 0, f"expected count=0, because the only call began 0.7 s after --until {target_time}; got count={count}"


run_script(check_product)
