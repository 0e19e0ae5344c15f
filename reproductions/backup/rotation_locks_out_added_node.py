"""Runs `node add` and `rotate certificates` together. If both succeed, expects the new node to be reachable."""
import asyncio
import json
import random

from harness import IS_CONTROL, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(None)
    for node_id in range(4, 10 if IS_CONTROL else 20):
        async def add_node():
            await cluster.run_command("node", "add", "--no-start", "--id", node_id)
            cluster.start_node(node_id)
        # Both commands wait for the lock of this one, and then run in either order.
        first_rotation = asyncio.create_task(cluster.run_command("rotate", "cluster-key", *["--finish"] * (node_id % 2)))
        await asyncio.sleep(0.02)
        addition = asyncio.create_task(add_node())
        await (addition if IS_CONTROL else asyncio.sleep(random.uniform(0.02, 0.15)))
        while (result := await cluster.run_command("rotate", "certificates", requires_success=False))[0]:
            assert "do not answer" in result[1] + result[2], result
        await asyncio.gather(first_rotation, addition)
        assert not json.loads(result[1])["excluded_nodes"]
        for _ in range(20):
            exit_code, output, errors = await cluster.run_command("logs", "--node", node_id, requires_success=False)
            if "invalid peer certificate" in output + errors:
                return False, f"expected node={node_id} to have the new certificate; got {' '.join((output + errors).split())[:250]}"
            if exit_code == 0:
                break
        await cluster.run_command("node", "drain", node_id)
        cluster.stop_nodes([node_id])
    return True, "every added node has the new certificate"


run_script(check_product)
