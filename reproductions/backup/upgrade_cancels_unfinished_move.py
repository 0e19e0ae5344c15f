"""O10: an unfinished `timeline move` continues after the restart of all nodes for an upgrade.

A cluster of VATLINE_PREVIOUS_BINARY, which must be release 0.2.0, grows from 3 to 6 nodes. A move to the added nodes is unfinished
when all nodes stop. --control starts the cluster with VATLINE_BINARY, so the restart is no upgrade.
"""
import asyncio

import os

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(SMALL_SOURCE, 3, binary=BINARY if IS_CONTROL else os.environ["VATLINE_PREVIOUS_BINARY"])
    account = await cluster.fetch_result(cluster.root, "openAccount")
    for node_id in (4, 5, 6):
        await cluster.run_command("node", "add", "--no-start")
        cluster.start_node(node_id)
    await asyncio.sleep(4)
    assert await cluster.wait_until_healthy(40)
    timeline = await cluster.move_object(account, [1, 2, 3])
    cluster.stop_nodes([4, 5])
    await cluster.run_command("timeline", "move", timeline, "--to", "4,5,6", timeout=3, requires_success=False)
    assert (await cluster.locate_object(account)).get("moving_to") == [4, 5, 6]
    cluster.stop_nodes()
    cluster.binary = BINARY
    # Without nodes 1 and 2 the move cannot end before the destinations have registered their disks.
    for node_ids in ((3, 4, 5, 6), (1, 2)):
        for node_id in node_ids:
            cluster.start_node(node_id)
        await asyncio.sleep(5)
    assert await cluster.wait_until_healthy(40)
    await asyncio.sleep(3)
    location = await cluster.locate_object(account)
    return sorted(location["replicas"]) == [4, 5, 6], f"expected replicas=[4, 5, 6]; got {location}"


run_script(check_product)
