"""Node 4 has diverged replicas. A restart of the healthy node 1 with 2 shards leaves timelines without a leader for good.

--control restarts it with 1 shard.
"""
import asyncio
import signal

from diverged_cluster import create_diverged_cluster, send_to_all
from harness import IS_CONTROL, run_script


async def check_product():
    cluster, boxes = await create_diverged_cluster()
    await asyncio.to_thread(cluster.stop_nodes, [1], signal.SIGTERM)
    cluster.node_environments[1] = {"VATLINE_SHARDS": 1 if IS_CONTROL else 2}
    cluster.start_node(1)
    await asyncio.sleep(15)
    failed_count = (await send_to_all(cluster, boxes, "getTotal", endpoint="query", total_timeout=3, timeout=3)).count(None)
    leaderless_counts = []
    # A running move has no leader for a moment, so the median counts.
    for _ in range(40):
        status = await cluster.get_status()
        leaderless_counts.append(status["leaderless_timeline_count"])
        await asyncio.sleep(0.5)
    leaderless_count = sorted(leaderless_counts)[20]
    return failed_count == leaderless_count == 0, (f"expected that the majority continues; got leaderless_count={leaderless_count}, failed_count={failed_count} "
                                                   f"and moving_timeline_count={status['moving_timeline_count']} with all nodes running")


run_script(check_product)
