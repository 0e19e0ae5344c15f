"""Nodes 2 and 3 are replaced, and the operator's credential is rotated. All founders then return to their copies, and
`node accept-rollback` fails, whether the drained nodes run or `--without` names them.

--control rotates a token instead. --release-0.4 runs VATLINE_V4_BINARY.
"""
import asyncio
import os
import shutil
import signal
import sys

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, create_cluster, run_script, run_shell

FOUNDER_IDS, DRAINED_IDS = (1, 2, 3), (2, 3)


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, binary=os.environ["VATLINE_V4_BINARY"] if "--release-0.4" in sys.argv else BINARY)
    account = await cluster.create_account()
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in FOUNDER_IDS:
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
        cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    for node_id in DRAINED_IDS:
        await cluster.run_command(*(add_command := cluster.build_add_command()))
        cluster.start_node(add_command[3])
        await asyncio.sleep(2)
        await cluster.run_command("node", "drain", node_id)
        cluster.stop_nodes([node_id])
    await cluster.run_command("rotate", *(["token", account["$ref"]] if IS_CONTROL else ["operator-credential"]))

    async def accept_rollback(label, *options):
        await asyncio.sleep(5)
        exit_code, _, output = await cluster.run_command("node", "accept-rollback", *options, requires_success=False)
        print(f"{label}: exit_code={exit_code}", output.partition("error: ")[2].partition("\n")[0])
        return exit_code == 0

    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in FOUNDER_IDS:
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
        cluster.start_node(node_id)
    is_accepted = await accept_rollback("all nodes run")
    if not is_accepted:
        cluster.stop_nodes(DRAINED_IDS)
        is_accepted = await accept_rollback("without the drained nodes", "--without", "2,3")
    if not is_accepted:
        for node_id in DRAINED_IDS:
            shutil.copy(cluster.get_node_directory(1) / "secrets-1.json", cluster.get_node_directory(node_id) / f"secrets-{node_id}.json")
            cluster.start_node(node_id)
        await accept_rollback("with copies of secrets-1.json")
    return is_accepted, f"expected an accepted rollback; got is_accepted={is_accepted}"


run_script(check_product)
