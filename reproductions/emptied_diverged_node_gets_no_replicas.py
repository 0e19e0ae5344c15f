"""A node with diverged replicas restarts with an empty disk. It never gets those replicas again, and `status` names no cause.

--control empties the same node of a cluster without diverged replicas.
"""
import asyncio
import shutil

from diverged_cluster import CONFIGURATION, SOURCE, create_diverged_cluster, send_to_all
from harness import IS_CONTROL, create_cluster, run_script


async def check_product():
    if IS_CONTROL:
        cluster, node_id = await create_cluster(SOURCE, 3, CONFIGURATION), 3
        boxes = await cluster.fetch_result(cluster.root, "createBoxes", 60)
    else:
        (cluster, boxes), node_id = await create_diverged_cluster(), 4
    cluster.stop_nodes([node_id])
    shutil.rmtree(cluster.get_node_directory(node_id) / "data")
    cluster.start_node(node_id)
    await asyncio.sleep(3)
    await send_to_all(cluster, boxes, "addAmount", 1)
    is_healthy = await cluster.wait_until_healthy(20)
    status = await cluster.get_status()
    ready_status, _ = await cluster.send_http(node_id, "GET /ready", b"", 2)
    return is_healthy, (f"expected full replication; got under_replicated_count={len(status['under_replicated_timelines'])}, ready_status={ready_status}, "
                        f"disk={status['nodes'][2]['disk']} and diverged_timelines={status['nodes'][2]['diverged_timelines'][:5]}")


run_script(check_product)
