"""Node 3 is drained and a token is rotated. All founders return to their copies, and `node accept-rollback` runs with a copy of the
cluster directory from before the rotation. It accepts the disks of nodes 1 and 2, and then fails at node 3.

--control uses the latest cluster directory. --salvage then follows the error's advice, and sends the replaced token to node 3.
--without omits node 3 from the rollback, starts it afterwards, and sends it the replaced token.
--release-0.4 runs VATLINE_V4_BINARY.
"""
import asyncio
import os
import shutil
import signal
import sys

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script, run_shell

FOUNDER_IDS = (1, 2, 3)


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, binary=os.environ["VATLINE_V4_BINARY"] if "--release-0.4" in sys.argv else BINARY)
    account = await cluster.create_account([3, 1, 2])
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(None, signal.SIGTERM)
    shutil.copytree(cluster.directory, outdated_directory := WORK_DIRECTORY / "outdated", ignore=shutil.ignore_patterns("data"))
    for node_id in FOUNDER_IDS:
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
        cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    await cluster.run_command(*cluster.build_add_command())
    cluster.start_node(4)
    await asyncio.sleep(2)
    await cluster.run_command("node", "drain", 3)
    cluster.stop_nodes([3])
    await cluster.run_command("rotate", "token", account["$ref"])

    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in FOUNDER_IDS:
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
        cluster.start_node(node_id)
    if omits_node := "--without" in sys.argv:
        cluster.stop_nodes([3])
    await asyncio.sleep(4)
    directory = cluster.directory if IS_CONTROL else outdated_directory
    accept_rollback = lambda: run_program(cluster.binary, "node", "accept-rollback", "--cluster", directory, *["--without", "3"] * omits_node)
    exit_code, _, errors = await accept_rollback()
    print(f"exit_code={exit_code}", errors.partition("error: ")[2])
    trusted_ids = [node["id"] for node in (await cluster.get_status())["nodes"] if node["disk"] == "trusted"]
    if omits_node:
        cluster.start_node(3)
    elif "--salvage" not in sys.argv:
        return exit_code == 0 or not trusted_ids, f"expected an acceptance or no changed disk; got exit_code={exit_code} trusted_ids={trusted_ids}"

    if exit_code:
        await run_program(cluster.binary, "node", "allow-salvage", "--config", cluster.get_node_directory(3))
        print("after allow-salvage:", (await accept_rollback())[:2])
    await asyncio.sleep(5)
    replies = [await cluster.send_until_final(account, "addAmount", 1, node_id=node_id, total_timeout=5) for node_id in FOUNDER_IDS]
    statuses = [reply.status for reply in replies]
    return 200 not in statuses, f"expected each node to refuse the replaced token; got statuses={statuses}"


run_script(check_product)
