"""After `node accept-rollback`, some vats have two histories. A backup and a graceful stop then lose calls that were acknowledged after it.

Since the copies of nodes 1 and 2 were made, node 4 has replaced node 3. --control leaves that replacement out.
"""
import asyncio
import shutil
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Box extends Persistent {
  total = 0;
  addAmount(amount: number) { return (this.total += amount); }
  getTotal() { return this.total; }
}
export default class Root extends Persistent {
  createBoxes(count: number) { return Promise.all(Array.from({ length: count }, () => create(Box, [], { newVat: true }))); }
}
"""
COPIED_IDS, VAT_COUNT = (1, 2), 3000
CONFIGURATION = "[replication]\nmax_active_replica_count = 0\n"


async def send_to_all(cluster, boxes, method, *arguments, **options):
    """Returns each result, or None if there is none."""
    semaphore = asyncio.Semaphore(200)

    async def send_with_limit(box):
        async with semaphore:
            return (await cluster.send_until_final(box, method, *arguments, **options)).result
    return await asyncio.gather(*map(send_with_limit, boxes))


async def wait_until_settled(cluster):
    await asyncio.sleep(2)
    assert await cluster.wait_until_healthy(30), "the cluster is not healthy"


def count_lost_calls(acknowledged_totals, totals):
    return sum(None not in pair and pair[0] != pair[1] for pair in zip(acknowledged_totals, totals))


async def check_product():
    cluster, boxes = await create_cluster(SOURCE, 3, CONFIGURATION), []
    while len(boxes) < VAT_COUNT:
        boxes += await cluster.fetch_result(cluster.root, "createBoxes", 60)
    await send_to_all(cluster, boxes, "addAmount", 1)
    await wait_until_settled(cluster)
    cluster.stop_nodes(COPIED_IDS, signal.SIGTERM)
    for node_id in COPIED_IDS:
        shutil.copytree(cluster.get_node_directory(node_id) / "data", cluster.get_node_directory(node_id) / "copy")
        cluster.start_node(node_id)
    await wait_until_settled(cluster)
    if not IS_CONTROL:
        await cluster.run_command(*cluster.build_add_command())
        cluster.configure_node(4, CONFIGURATION)
        cluster.start_node(4)
        cluster.stop_nodes([3], signal.SIGTERM)
        await asyncio.sleep(2)
        await cluster.run_command("node", "drain", 3, "--discard-record")
        del cluster.processes[3]
    assert set(await send_to_all(cluster, boxes, "addAmount", 1)) == {2}, "a call before the rollback has failed"
    await wait_until_settled(cluster)
    await asyncio.sleep(2)

    cluster.stop_nodes(COPIED_IDS, signal.SIGTERM)
    for node_id in COPIED_IDS:
        shutil.rmtree(cluster.get_node_directory(node_id) / "data")
        (cluster.get_node_directory(node_id) / "copy").rename(cluster.get_node_directory(node_id) / "data")
        cluster.start_node(node_id)
    await asyncio.sleep(4)
    command = asyncio.create_task(cluster.run_command("node", "accept-rollback", requires_success=False))
    # The command first searches the record, which needs that node. The races begin when a copy is accepted.
    while not command.done() and not any("accepted a rollback" in (cluster.get_node_directory(node_id) / "node.log").read_text() for node_id in COPIED_IDS):
        await asyncio.sleep(0.005)
    pause_deadline = asyncio.get_running_loop().time() + 15
    # The node with the latest replicas is busy, so that the copies win more of the races.
    while not command.done() and asyncio.get_running_loop().time() < pause_deadline:
        cluster.pause_node(cluster.node_ids[-1])
        await asyncio.sleep(0.25)
        cluster.resume_node(cluster.node_ids[-1])
        await asyncio.sleep(0.03)
    assert (await command)[0] == 0, f"accept-rollback has failed: {command.result()[2][-500:]}"
    await asyncio.sleep(3)
    await send_to_all(cluster, boxes, "getTotal", endpoint="query", total_timeout=2, timeout=2)
    acknowledged_totals = await send_to_all(cluster, boxes, "addAmount", 100, total_timeout=2, timeout=2)
    print("acknowledged totals:", {total: acknowledged_totals.count(total) for total in set(acknowledged_totals)})
    assert set(acknowledged_totals) != {None}, "no call was acknowledged after the rollback"
    await asyncio.sleep(3)
    exit_code, _, _ = await cluster.run_command("backup", WORK_DIRECTORY / "backup", requires_success=False, timeout=15)
    for node_id in COPIED_IDS:
        await asyncio.to_thread(cluster.stop_nodes, [node_id], signal.SIGTERM)
        cluster.start_node(node_id)
        await asyncio.sleep(4)
    await asyncio.to_thread(cluster.stop_nodes, [1], signal.SIGTERM)
    await asyncio.sleep(8)
    live_count = count_lost_calls(acknowledged_totals, await send_to_all(cluster, boxes, "getTotal", endpoint="query", total_timeout=1, timeout=1))
    cluster.stop_nodes()

    backup_count = 0
    if exit_code == 0:
        restored = await restore_cluster(WORK_DIRECTORY / "backup", 1)
        backup_count = count_lost_calls(acknowledged_totals, await send_to_all(restored, boxes, "getTotal", endpoint="query"))
    return live_count == backup_count == 0, (f"expected every call that was acknowledged after the rollback; got lost_count={live_count} after "
                                             f"graceful restarts, and lost_count={backup_count} in a backup with exit_code={exit_code}")


run_script(check_product)
