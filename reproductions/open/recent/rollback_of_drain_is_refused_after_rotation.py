"""Node 3 is replaced and a token is rotated. All three founders then return to their copies, and `node accept-rollback` fails for as
long as node 3 runs.

--control omits the rotation. --certificates replaces nodes 2 and 3 and rotates the certificates, so `--without` is no remedy either.
--release-0.4 runs VATLINE_V4_BINARY.
"""
import asyncio
import os
import signal
import sys

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, create_cluster, run_program, run_script, run_shell

FOUNDER_IDS = (1, 2, 3)
ROTATES_CERTIFICATES = "--certificates" in sys.argv


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, binary=os.environ["VATLINE_V4_BINARY"] if "--release-0.4" in sys.argv else BINARY)
    account, other_account = await cluster.create_account(), await cluster.create_account()
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in FOUNDER_IDS:
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
        cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    for node_id in (2, 3) if ROTATES_CERTIFICATES else (3,):
        await cluster.run_command(*(add_command := cluster.build_add_command()))
        cluster.start_node(add_command[3])
        await asyncio.sleep(2)
        await cluster.run_command("node", "drain", node_id)
        cluster.stop_nodes([node_id])
    if not IS_CONTROL:
        await cluster.run_command("rotate", *(["certificates"] if ROTATES_CERTIFICATES else ["token", other_account["$ref"]]))

    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in FOUNDER_IDS:
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
        cluster.start_node(node_id)
    errors = []
    for _ in range(3):
        await asyncio.sleep(5)
        exit_code, _, output = await cluster.run_command("node", "accept-rollback", requires_success=False)
        if exit_code == 0:
            break
        errors.append(output.partition("error: ")[2].splitlines()[0])
    if exit_code and ROTATES_CERTIFICATES:
        print("with --without:", (await cluster.run_command("node", "accept-rollback", "--without", "2,3", requires_success=False))[2][-400:])
    elif exit_code:
        await run_program(cluster.binary, "node", "allow-salvage", "--config", cluster.get_node_directory(3))
        print("after allow-salvage:", (await cluster.run_command("node", "accept-rollback", requires_success=False))[::2])
    replies = [await cluster.send_until_final(account, "addAmount", 1, node_id=node_id, total_timeout=5) for node_id in FOUNDER_IDS]
    print("statuses of calls:", [reply.status for reply in replies])
    return exit_code == 0, f"expected an accepted rollback; got failure_count={len(errors)}: {errors[-1:]}"


run_script(check_product)
