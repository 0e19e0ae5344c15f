"""A salvage must take each lost timeline from its most recent surviving replica.

Node 1 fails, and node 4 replaces it. Later nodes 2 and 3 are lost. As backup.md says, the operator first starts the disk of node 1.
Node 4 has every commit, so the salvage must have them too, or fail. The command asks a random reachable seed first. To fix that
choice, client.json is the copy from before `node add`. With --current-seeds it is the current one, and about 1 run in 4 fails.
With --control, node 1 stays down, and client.json is current.
"""
import asyncio
import sys
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

CONFIGURATION = '[placement]\nrepair_delay = "2s"\n'


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 3, CONFIGURATION)
    older = await source.fetch_result(source.root, "openAccount")
    await asyncio.sleep(1)
    original_seeds = (source.directory / "client.json").read_text()
    source.stop_nodes([1])
    await source.run_command("node", "add", "--no-start")
    with open(source.get_node_directory(4) / "node.toml", "a") as file:
        file.write("\n" + CONFIGURATION)
    source.start_node(4)
    deadline = monotonic() + 40
    while (await source.read_json("status"))["nodes"][0]["replica_count"]:
        assert monotonic() < deadline, "node=1 still has replicas after timeout=40 s"
        await asyncio.sleep(0.2)
    for _ in range(40):
        newer = await source.fetch_result(source.root, "openAccount")
    for account in (older, newer):
        await source.fetch_result(account, "addAmount", 50)
    assert await source.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    await asyncio.sleep(1)
    timeline_count = (await source.read_json("status"))["timeline_count"]

    source.stop_nodes([2, 3])
    if not IS_CONTROL:
        source.start_node(1)
        if "--current-seeds" not in sys.argv:
            (source.directory / "client.json").write_text(original_seeds)
    await asyncio.sleep(8)
    exit_code, output, errors = await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", requires_success=False)
    if exit_code:
        return not IS_CONTROL, f"the salvage was refused: {(errors + output)[-300:]!r}"
    source.remove_cluster()

    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 3, "--accept-salvage")
    replies = [await restored.send_until_final(account, "getBalance") for account in (older, newer)]
    balances = [reply.code or reply.result for reply in replies]
    return balances == [150, 150], (
        f"expected timeline_count={timeline_count} and balances=[150, 150], as node=4 has them; "
        f"got timeline_count={restored.restore_summary['timeline_count']} and balances={balances}")


run_script(check_product)
