"""A follower gets every turn after its cursor, or an error, also after all nodes have returned to copies from one stop.

--control restarts the nodes on their current data.
"""
from harness import IS_CONTROL, SMALL_SOURCE, create_cluster, run_script
from rolled_back_cluster_loses_archived_turns import add_amounts, copy_data_directories


async def check_product() -> tuple[bool, str]:
    cluster = await create_cluster(SMALL_SOURCE)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    await copy_data_directories(cluster, "data", "copy")
    await add_amounts(cluster, account, [1] * 5)
    cursor = (await cluster.post_request("record", {"skip_to_end": True})).body["cursor"]
    await copy_data_directories(cluster, "copy", "unused" if IS_CONTROL else "data")
    await add_amounts(cluster, account, [2] * 10)
    reply = await cluster.post_request("record", {"cursor": cursor, "wait_ms": 10000})
    assert reply.status in (200, 400), str(reply)
    turn_count = sum(turn.get("arguments") == [2] for turn in reply.body.get("turns", []))
    return reply.status == 400 or turn_count == 10, f"expected the last 10 calls or status=400; got {turn_count} with status={reply.status}"


run_script(check_product)
