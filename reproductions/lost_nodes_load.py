"""Kills two random nodes under the load of backup_load.py, and requires that no healthy timeline keeps an old lock.

Every other round also restarts the remaining nodes. Arguments: NODE_COUNT ROUND_COUNT.
"""
import asyncio
import random
import sys

from backup_load import SOURCE, Load
from harness import create_cluster, run_script


async def check_product():
    cluster, problems = await create_cluster(SOURCE, int(sys.argv[1])), []
    load, node_ids = Load(cluster), list(cluster.processes)
    await load.create_cells()
    for round_index in range(int(sys.argv[2])):
        load.start_clients(48)
        await asyncio.sleep(random.uniform(1, 2))
        lost_ids = random.sample(node_ids, 2)
        stopped_ids = node_ids if round_index % 2 else lost_ids
        cluster.stop_nodes(stopped_ids)
        load.is_running = False
        for node_id in set(stopped_ids) - set(lost_ids):
            cluster.start_node(node_id)
        await asyncio.sleep(6)
        ages = {node["id"]: node["transactions"]["oldest_prepare_age_ms"] for node in (await cluster.read_json("status"))["nodes"] if node["transactions"]}
        print(f"round_index={round_index} lost_ids={lost_ids} ages={ages}")
        assert len(ages) == len(node_ids) - 2, f"a running node has no report: ages={ages}"
        if max(ages.values()) > 3000:
            problems.append(f"lost_ids={lost_ids} ages={ages}")
        for node_id in lost_ids:
            cluster.start_node(node_id)
        await load.stop_clients()
        assert await cluster.wait_until_healthy(60), "the cluster is not healthy after timeout=60 s"
    acknowledged_ids = {key for key, entry in load.history.items() if entry["reply"].status == 200}
    problems += (await load.check_cluster(cluster, acknowledged_ids))[0]
    return not problems, f"expected no problem in call_count={len(load.history)}; got {problems[:6]}"


run_script(check_product)
