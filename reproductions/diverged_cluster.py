"""The setup of the scripts whose cluster has two histories after an `accept-rollback` of release 0.4.0."""
import asyncio
import os
import shutil
import signal

from harness import BINARY, create_cluster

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
COPIED_IDS = (1, 2)
CONFIGURATION = "[replication]\nmax_active_replica_count = 0\n"


async def send_to_all(cluster, boxes, method, *arguments, **request_options):
    """Returns each result, or None if there is none."""
    semaphore = asyncio.Semaphore(200)

    async def send_with_limit(box):
        async with semaphore:
            return (await cluster.send_until_final(box, method, *arguments, **request_options)).result
    return await asyncio.gather(*map(send_with_limit, boxes))


async def wait_until_settled(cluster):
    await asyncio.sleep(2)
    assert await cluster.wait_until_healthy(60), "the cluster is not healthy"


async def wait_for_leaders(cluster):
    """Returns the first status without a leaderless timeline, or the last of 40. An activation or a move has no leader for a moment."""
    for _ in range(40):
        status = await cluster.get_status()
        if status["leaderless_timeline_count"] == 0:
            break
        await asyncio.sleep(0.5)
    return status


async def fork_histories(vat_count=700):
    """Returns a cluster of 0.4.0 that has accepted a rollback and whose node 4 is stopped, and its boxes."""
    cluster, boxes = await create_cluster(SOURCE, 3, CONFIGURATION, binary=os.environ["VATLINE_V4_BINARY"]), []
    while len(boxes) < vat_count:
        boxes += await cluster.fetch_result(cluster.root, "createBoxes", 60)
    await send_to_all(cluster, boxes, "addAmount", 1)
    await wait_until_settled(cluster)
    cluster.stop_nodes(COPIED_IDS, signal.SIGTERM)
    for node_id in COPIED_IDS:
        shutil.copytree(cluster.get_node_directory(node_id) / "data", cluster.get_node_directory(node_id) / "copy")
        cluster.start_node(node_id)
    await wait_until_settled(cluster)
    await cluster.run_command(*cluster.build_add_command())
    cluster.configure_node(4, CONFIGURATION)
    cluster.start_node(4)
    cluster.stop_nodes([3], signal.SIGTERM)
    await asyncio.sleep(2)
    await cluster.run_command("node", "drain", 3, "--discard-record")
    del cluster.processes[3]
    # Each activation raises the term, so that node 4 wins elections against the other history.
    for _ in range(3):
        await send_to_all(cluster, boxes, "addAmount", 1)
        await wait_until_settled(cluster)

    cluster.stop_nodes(COPIED_IDS, signal.SIGTERM)
    for node_id in COPIED_IDS:
        shutil.rmtree(cluster.get_node_directory(node_id) / "data")
        (cluster.get_node_directory(node_id) / "copy").rename(cluster.get_node_directory(node_id) / "data")
        cluster.start_node(node_id)
    await asyncio.sleep(4)
    command = asyncio.create_task(cluster.run_command("node", "accept-rollback", requires_success=False))
    while not command.done() and not all(any(f"node {node_id}:" in line and "accepted a rollback" in line for line in cluster.list_log_lines())
                                         for node_id in COPIED_IDS):
        await asyncio.sleep(0.005)
    await asyncio.sleep(0.1)
    cluster.stop_nodes([4])
    await command
    return cluster, boxes


async def create_diverged_cluster():
    """Returns a cluster of version 2 in which only node 4 has diverged replicas, and its boxes."""
    cluster, boxes = await fork_histories()
    await send_to_all(cluster, boxes, "addAmount", 100, total_timeout=2, timeout=2)
    cluster.stop_nodes()
    cluster.binary = BINARY
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    await cluster.run_command("upgrade", "finalize")
    await asyncio.sleep(3)
    assert None not in await send_to_all(cluster, boxes, "addAmount", 1000, total_timeout=5), "a vat is unavailable before the trigger"
    status = await wait_for_leaders(cluster)
    diverged_counts = [len(node["diverged_timelines"]) for node in status["nodes"]]
    assert diverged_counts[:2] == [0, 0] and diverged_counts[2] > 0 and status["leaderless_timeline_count"] == 0, f"diverged_counts={diverged_counts}"
    print("diverged_counts:", diverged_counts)
    return cluster, boxes
