"""A salvage must work with one replica of every vat, also if the lost nodes were the destination of a move.

A vat is moving to two other nodes. Those and a third of the six nodes are lost, and with them the majority of the directory.
The vat keeps its majority, and commits. With --control, no move is started.
"""
import asyncio
import itertools

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  entries = new PersistentMap<number, string>();
  addEntries(firstKey: number, count: number) { for (let offset = 0; offset < count; offset++) this.entries.set(firstKey + offset, "x".repeat(1000)); }
  countEntries() { return this.entries.getSize(); }
}
"""
# The throttle makes a vat of 4 MB move as slowly as one of 2 GB does by default.
CONFIGURATION = '[replication]\nsnapshot_bytes_per_second = 65536\n[storage]\ncheckpoint_interval = "300ms"\n'
NODE_COUNT = 6


async def check_product():
    source = await create_cluster(SOURCE, NODE_COUNT, CONFIGURATION)
    await source.fetch_result(source.root, "addEntries", 0, 4000)
    await asyncio.sleep(1)
    timeline_count = (await source.read_json("status"))["timeline_count"]
    replica_sets = [set((await source.read_json("locate", timeline))["replicas"]) for timeline in range(timeline_count)]
    directory_ids, root_ids = replica_sets[:2]
    candidates = map(set, itertools.combinations(range(1, NODE_COUNT + 1), 3))
    lost_ids = next(ids for ids in candidates
                    if ids <= directory_ids and len(ids & root_ids) <= 1 and not any(replicas <= ids for replicas in replica_sets))
    destination_ids = [min(root_ids - lost_ids), *sorted(lost_ids - root_ids)[:2]]
    print(f"replicas={sorted(root_ids)} destination={destination_ids} lost={sorted(lost_ids)}")
    if not IS_CONTROL:
        await source.run_command("timeline", "move", 1, "--to", ",".join(map(str, destination_ids)), timeout=2, requires_success=False)
        assert (await source.read_json("status"))["moving_timeline_count"] == 1, "timeline=1 is not moving"
    source.stop_nodes(lost_ids)
    await asyncio.sleep(3)
    await source.fetch_result(source.root, "addEntries", 4000, 1)
    exit_code, output, errors = await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", requires_success=False)
    if exit_code:
        return False, f"expected a salvage, since every vat has a replica and timeline=1 commits; got {(errors + output).strip().splitlines()[-1]}"
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 3, "--accept-salvage")
    entry_count = await restored.fetch_result(restored.root, "countEntries")
    return entry_count == 4001, f"expected entry_count=4001 after the salvage; got {entry_count}"


run_script(check_product)
