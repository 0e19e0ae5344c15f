"""A large transaction spans TIME, and its leader is killed before the next upload. `restore --until TIME` then has calls that began after TIME.

--control makes the same slow call without the many writes.
"""
import asyncio
import datetime
import time

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Ledger extends Persistent {
  count = 0;
  items = new PersistentMap<number, number>();
  addEntry() { return ++this.count; }
  addSlowEntry(iterationCount: number, itemCount: number) {
    for (let index = 0; index < iterationCount; index++);
    for (let index = 0; index < itemCount; index++) this.items.set(index, index);
    return ++this.count;
  }
  getCount() { return this.count; }
}
export default class Root extends Persistent {
  createAccount() { return create(Ledger, [], { newVat: true }); }
}
"""
ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"


async def wait_for_upload(node_id):
    count_objects = lambda: len(list(ARCHIVE.glob(f"*/log/{node_id}/*/*/*")))
    previous_count = count_objects()
    while count_objects() == previous_count:
        await asyncio.sleep(0.02)


async def check_product():
    ARCHIVE.mkdir()
    configuration = f'[storage]\ncheckpoint_interval = "1h"\n[archive]\nlocation = "{ARCHIVE}"\nupload_interval = "3s"\n'
    cluster = await create_cluster(SOURCE, 3, configuration)
    slow_ledger, ledger = await cluster.create_account([1, 2, 3]), await cluster.create_account([2, 3, 1])
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(4)
    await wait_for_upload(1)
    slow_call = asyncio.create_task(cluster.fetch_result(slow_ledger, "addSlowEntry", 10_000_000, 1 if IS_CONTROL else 5000, node_id=1))
    await asyncio.sleep(0.05)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    await asyncio.sleep(0.02)
    start_time, call_count = time.monotonic(), 0
    while not slow_call.done():
        call_count = await cluster.fetch_result(ledger, "addEntry", node_id=2)
        await asyncio.sleep(0.01)
    assert call_count, "the slow call has ended before the target time"
    print(f"call_count={call_count} in {time.monotonic() - start_time:.2f} s")
    cluster.stop_nodes([1])
    await asyncio.sleep(12)
    cluster.stop_nodes()

    restored = await restore_cluster(BACKUP, 1, "--archive", ARCHIVE, "--until", target_time)
    count = await restored.fetch_result(ledger, "getCount")
    return count == 0, f"expected none of the calls that began after --until {target_time}; got count={count}"


run_script(check_product)
