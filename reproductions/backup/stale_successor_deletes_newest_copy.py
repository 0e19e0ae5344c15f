"""A returned node must not delete its removed replica because a successor has an older one.

A vat has five replicas, on nodes 3 to 7. Node 3 stops, a call commits, and node 4 stops. The vat moves from node 4 to node 8.
Nodes 5 to 8 are lost, and the operator starts nodes 3 and 4 on their own disks, as backup.md says. Only node 4 has the commit.
With --control, node 3 stays down.
"""
import asyncio
import signal

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 8)
    await source.run_command("timeline", "move", 0, "--to", "1,2,5,6,7")
    account = await source.fetch_result(source.root, "openAccount")
    await source.move_object(account, [5, 3, 4, 6, 7])
    await asyncio.sleep(1)
    source.stop_nodes([3], signal.SIGTERM)
    await source.fetch_result(account, "addAmount", 50)
    await asyncio.sleep(1)
    source.stop_nodes([4], signal.SIGTERM)
    await source.move_object(account, [5, 3, 6, 7, 8])
    await asyncio.sleep(1)
    source.stop_nodes([5, 6, 7, 8])
    for node_id in [4] if IS_CONTROL else [3, 4]:
        source.start_node(node_id)
    await asyncio.sleep(6)
    await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", "--omit-missing-timelines")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    reply = await restored.send_until_final(account, "getBalance")
    return reply.result == 150, f"expected balance=150 from the disk of node=4; got {reply.code or reply.result}"


run_script(check_product)
