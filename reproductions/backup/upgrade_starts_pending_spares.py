"""Spares that wait for a founder at the upgrade must start afterwards, so that vats, backups and drains work."""
import asyncio
import os
import signal

from harness import BINARY, OLD_BINARY, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script


async def open_accounts(cluster, count):
    return [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(count)]


async def upgrade_cluster(binary, added_node_count):
    """Returns the timelines that are unavailable after the upgrade."""
    cluster = await create_cluster(SMALL_SOURCE, 5 - added_node_count, binary=binary)
    accounts = await open_accounts(cluster, 6)
    for _ in range(added_node_count):
        cluster.start_node((await cluster.read_json("node", "add", "--no-start"))["id"])
    await asyncio.sleep(5)
    accounts += await open_accounts(cluster, 12)
    leader_id = (await cluster.locate_object(cluster.root))["replicas"][0]
    cluster.processes[4 if leader_id == 5 else 5].send_signal(signal.SIGSTOP)
    calls = [asyncio.create_task(cluster.send_until_final(cluster.root, "openAccount")) for _ in range(60)]
    await asyncio.sleep(0.5)
    cluster.stop_nodes()
    cluster.binary = BINARY
    for node_id in cluster.processes:
        cluster.start_node(node_id)
    await asyncio.gather(*calls)
    accounts += await open_accounts(cluster, 60)
    await asyncio.sleep(3)
    if not (unavailable_timelines := (await cluster.read_json("status"))["unavailable_timelines"]):
        await cluster.run_command("backup", WORK_DIRECTORY / f"backup-{cluster.directory.name}")
        await cluster.run_command("node", "drain", "2")
        assert all([await cluster.fetch_result(account, "addAmount", 1) == 101 for account in accounts])
    cluster.remove_cluster()
    return unavailable_timelines


async def check_product():
    binaries = (OLD_BINARY, os.environ["VATLINE_PREVIOUS_BINARY"])
    results = [await upgrade_cluster(binary, added_node_count) for binary in binaries for added_node_count in (0, 4)]
    return not any(results), f"expected no unavailable timelines; got {results}"


run_script(check_product)
