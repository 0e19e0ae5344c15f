"""A backup must work while every timeline has its majority, also if two destinations of a move are down.

With --control, no move is started.
"""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  entries = new PersistentMap<number, string>();
  addEntries(firstKey: number, count: number) { for (let offset = 0; offset < count; offset++) this.entries.set(firstKey + offset, "x".repeat(1000)); }
}
"""
# The throttle makes a vat of 4 MB move as slowly as one of 2 GB does by default.
CONFIGURATION = '[replication]\nsnapshot_bytes_per_second = 65536\n[storage]\ncheckpoint_interval = "300ms"\n'


async def check_product():
    cluster = await create_cluster(SOURCE, 5, CONFIGURATION)
    for timeline in range(1, (await cluster.read_json("status"))["timeline_count"]):
        await cluster.run_command("timeline", "move", timeline, "--to", "1,2,3")
    timeline = await cluster.move_object(cluster.root, [1, 2, 3])
    await cluster.fetch_result(cluster.root, "addEntries", 0, 4000)
    await asyncio.sleep(1)
    if not IS_CONTROL:
        result = await cluster.run_command("timeline", "move", timeline, "--to", "1,4,5", timeout=2, requires_success=False)
        assert (await cluster.read_json("status"))["moving_timeline_count"] == 1, f"timeline={timeline} is not moving: {result}"
    cluster.stop_nodes([4, 5])
    await asyncio.sleep(3)
    await cluster.fetch_result(cluster.root, "addEntries", 4000, 1)
    assert not (await cluster.read_json("status"))["unavailable_timelines"], "a timeline has lost its majority"
    exit_code, _, errors = await cluster.run_command("backup", WORK_DIRECTORY / "backup", requires_success=False)
    return exit_code == 0, f"expected a backup, since no timeline is unavailable; got exit_code={exit_code} stderr={errors[-250:]!r}"


run_script(check_product)
