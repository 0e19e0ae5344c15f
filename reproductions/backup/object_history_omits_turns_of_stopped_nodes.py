"""Reads an object's history after a move, while its former nodes are stopped. Expects every call, or a failure."""
import asyncio
import json

from harness import IS_CONTROL, SMALL_SOURCE, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(SMALL_SOURCE, 9, '[storage]\ncheckpoint_interval = "1s"\n')
    account = await cluster.fetch_result(cluster.root, "openAccount")
    first_ids = (await cluster.locate_object(account))["replicas"]
    for _ in range(20):
        await cluster.fetch_result(account, "addAmount", 1)
    await asyncio.sleep(3)
    await cluster.move_object(account, [node_id for node_id in cluster.processes if node_id not in first_ids][:3])
    await cluster.fetch_result(account, "addAmount", 1)
    if not IS_CONTROL:
        cluster.stop_nodes(first_ids)
    exit_code, output, errors = await cluster.run_command("record", account["$ref"], requires_success=False)
    print(errors.strip())
    if exit_code:
        return not IS_CONTROL, f"the search failed with exit_code={exit_code}"
    call_count = sum(turn["method"] == "addAmount" for turn in json.loads(output))
    return call_count == 21, f"expected call_count=21 or a failure; got call_count={call_count} and exit_code=0"


run_script(check_product)
