"""Running peers prove that a node has returned to a snapshot, but one of its shards still votes, and acknowledged commits are lost.

--control runs one shard on each node.
"""
import asyncio
import os
import shutil
from pathlib import Path

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SHARD_COUNT = 6
COMMIT_COUNT = 20
SNAPSHOT = WORK_DIRECTORY / "snapshot"


def take_snapshot(cluster, node_id):
    """Copies the node's directory, with the log's witness, as a snapshot of its machine does."""
    cluster.pause_node(node_id)
    while any("\nState:\tT" not in path.read_text() for path in Path(f"/proc/{cluster.processes[node_id].pid}/task").glob("*/status")):
        pass
    shutil.copytree(cluster.get_node_directory(node_id), SNAPSHOT)
    cluster.resume_node(node_id)


def restore_snapshot(directory):
    """Keeps the inodes, and the change times of unchanged files, as the rollback of a block device does."""
    for path in sorted(directory.rglob("*"), reverse=True):
        if not os.path.lexists(SNAPSHOT / path.relative_to(directory)):
            path.rmdir() if path.is_dir() else path.unlink()
    for source in sorted(SNAPSHOT.rglob("*")):
        destination = directory / source.relative_to(SNAPSHOT)
        if source.is_dir():
            destination.mkdir(exist_ok=True)
        elif not destination.exists() or destination.read_bytes() != source.read_bytes():
            destination.write_bytes(source.read_bytes())


def select_shard_index(timeline):
    """The function of that name in crates/directory/src/map/shards.rs."""
    position, shard_index = timeline * 0x6a09e667 % (1 << 32), 0
    for added_index in range(1, SHARD_COUNT):
        scaled = position * (added_index + 1)
        if scaled >> 32 == added_index:
            scaled, shard_index = shard_index << 32 | scaled % (1 << 32), added_index
        position = scaled // added_index
    return shard_index


async def select_account(cluster):
    """Returns an account and its nodes. The account's shard on the first of those shares no timeline with a fourth node."""
    accounts = [await cluster.create_account() for _ in range(4)]
    assert await cluster.wait_until_healthy(30), "the cluster is not healthy after timeout=30 s"
    replicas = [(await cluster.locate_object(timeline))["replicas"] for timeline in range((await cluster.get_status())["timeline_count"])]
    for account in accounts:
        timeline = (await cluster.locate_object(account))["timeline"]
        neighbors = {node_id for other, hosts in enumerate(replicas) for node_id in hosts
                     if select_shard_index(other) == select_shard_index(timeline) and set(hosts) != set(replicas[timeline])}
        if node_ids := [node_id for node_id in replicas[timeline] if node_id not in neighbors]:
            return account, sorted(replicas[timeline], key=lambda node_id: node_id != node_ids[0])
    raise AssertionError(f"no account is alone on a shard: replicas={replicas}")


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 5, environment={"VATLINE_SHARDS": "1" if IS_CONTROL else str(SHARD_COUNT)})
    account, (restored_id, lagging_id, current_id) = await select_account(cluster)
    await cluster.fetch_result(account, "addAmount", 0)
    cluster.stop_nodes([lagging_id])
    await cluster.fetch_result(account, "addAmount", 0)
    take_snapshot(cluster, restored_id)
    for _ in range(COMMIT_COUNT):
        await cluster.fetch_result(account, "addAmount", 1)
    await cluster.deploy_source(f"{ACCOUNTS_SOURCE}\nexport const revision = 2;")
    await asyncio.sleep(1)

    # Two nodes keep running, and have seen the later writes of restored_id.
    cluster.stop_nodes([restored_id, current_id])
    restore_snapshot(cluster.get_node_directory(restored_id))
    cluster.start_node(restored_id)
    await asyncio.sleep(2)
    warnings = [line for line in cluster.list_log_lines() if line.startswith(f"node {restored_id}:") and "the disk is stale" in line]
    assert warnings, f"no peer has refuted the disk of node={restored_id}"
    print(warnings[0])
    cluster.start_node(lagging_id)
    await asyncio.sleep(2)
    print(await cluster.send_until_final(account, "addAmount", 0, total_timeout=5, timeout=2))
    cluster.start_node(current_id)
    await asyncio.sleep(3)
    balance = await cluster.fetch_result(account, "getBalance")
    return balance == COMMIT_COUNT, f"expected balance={COMMIT_COUNT} with all nodes running; got balance={balance}"


run_script(check_product)
