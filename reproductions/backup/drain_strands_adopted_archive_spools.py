"""`node drain` may report an empty spool only if the archive has the node's turns.

Only node 1 has an [archive] section, which the others follow. It is drained, and then so is a node that has spooled turns.
With --control, every node has the section.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, run_script

NODE_COUNT = 5
CALL_COUNT = 20


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", NODE_COUNT, "--base-port", cluster.base_port)
    for node_id in range(1, NODE_COUNT + 1) if IS_CONTROL else [1]:
        with open(cluster.get_node_directory(node_id) / "node.toml", "a") as file:
            file.write(f'\n[archive]\nlocation = "{WORK_DIRECTORY}/archive"\n')
    await cluster.start_nodes(NODE_COUNT, '[storage]\ncheckpoint_interval = "200ms"\n')
    await cluster.deploy_source(SMALL_SOURCE)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    timeline = await cluster.move_object(account, [2, 3, 4])
    for _ in range(CALL_COUNT):
        await cluster.fetch_result(account, "addAmount", 1)
    await asyncio.sleep(2)
    spool_directory, deadline = cluster.get_node_directory(2) / "data" / "archive-spool", monotonic() + 10
    while not list(spool_directory.glob("*.spool")):
        assert monotonic() < deadline, "node=2 has spooled nothing after timeout=10 s"
        await asyncio.sleep(0.1)

    await cluster.run_command("node", "drain", 1)
    await asyncio.sleep(1)
    is_spool_empty = (await cluster.read_json("node", "drain", 2))["is_spool_empty"]
    archive_directory = next((WORK_DIRECTORY / "archive").iterdir())
    _, output, _ = await cluster.run_command("timeline", "turns", timeline, "--archive", archive_directory, requires_success=False)
    archived_count = output.count('"addAmount"')
    return not is_spool_empty or archived_count == CALL_COUNT, (
        f"expected archived_count={CALL_COUNT} after a drain that reports is_spool_empty=True; got archived_count={archived_count}, "
        f"is_spool_empty={is_spool_empty}, spool_file_count={len(list(spool_directory.glob('*.spool')))}")


run_script(check_product)
