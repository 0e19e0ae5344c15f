"""A rollback undoes the drain of node 3. That member never gets the rotation, commits the replaced token and blocks the current one.

--control omits the drain.
"""
import asyncio
import re
import signal

from harness import ACCOUNTS_SOURCE, IS_CONTROL, create_cluster, run_script, run_shell

NODE_IDS = (1, 2, 3)


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3)
    old_token = await cluster.create_account([3, 1, 2])
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in NODE_IDS:
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
        cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    if not IS_CONTROL:
        await cluster.run_command(*cluster.build_add_command())
        cluster.start_node(4)
        await asyncio.sleep(2)
        await cluster.run_command("node", "drain", 3)
    cluster.stop_nodes([3])
    output = (await cluster.run_command("rotate", "token", old_token["$ref"]))[1]
    new_token = {"$ref": re.findall(r'"([^" ]{40,})"', output)[-1]}

    cluster.stop_nodes(None, signal.SIGTERM)
    cluster.processes.pop(4, None)
    for node_id in NODE_IDS:
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
    cluster.start_node(1)
    cluster.start_node(2)
    await asyncio.sleep(3)
    await cluster.run_command("node", "accept-rollback", "--without", 3)
    cluster.start_node(3)
    await asyncio.sleep(12)

    old_statuses, new_statuses = [[(await cluster.send_call(token, "addAmount", 1, node_id=node_id, timeout=3)).status for node_id in NODE_IDS]
                                  for token in (old_token, new_token)]
    print("rotate token:", (await cluster.run_command("rotate", "token", new_token["$ref"], requires_success=False))[2].strip())
    return old_statuses == [403] * 3 and new_statuses == [200] * 3, (
        f"expected status=403 for the replaced token and status=200 for the current one through each node; got {old_statuses} and {new_statuses}")


run_script(check_product)
