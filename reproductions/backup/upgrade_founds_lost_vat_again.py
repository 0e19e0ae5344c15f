"""Two volumes of a vat are unmounted under 0.1.0. After the upgrade, their empty disks must not count as its founding disks."""
import asyncio
import signal

from harness import BINARY, IS_CONTROL, OLD_BINARY, SMALL_SOURCE, create_cluster, run_script

ACCOUNT_COUNT = 8
DIRECTORY_NODE_IDS = {1, 2, 3, 4, 5}


async def upgrade_with_lost_vat():
    """Returns (cluster, account, its replicas). The first two replicas run on empty directories."""
    cluster = await create_cluster(SMALL_SOURCE, 7, binary=OLD_BINARY)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(ACCOUNT_COUNT)]
    placements = [(account, (await cluster.locate_object(account))["replicas"]) for account in accounts]
    account, node_ids = min(placements, key=lambda placement: len(DIRECTORY_NODE_IDS & set(placement[1])))
    assert await cluster.fetch_result(account, "addAmount", 400, request_id="deposit") == 500
    await asyncio.sleep(1)
    if IS_CONTROL:
        await cluster.upgrade_binary()
        await asyncio.sleep(1)
    exchange_directories(cluster, node_ids[:2])
    await asyncio.sleep(4)
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    cluster.binary = BINARY
    for node_id in cluster.processes:
        cluster.start_node(node_id)
    await asyncio.sleep(5)
    assert (await cluster.read_json("status"))["lost_timelines"], "no timeline is lost after the upgrade"
    return cluster, account, node_ids


def exchange_directories(cluster, node_ids):
    """Restarts node_ids on empty data directories, or on the original ones if they run on empty ones."""
    cluster.stop_nodes(node_ids, signal.SIGTERM)
    for node_id in node_ids:
        directory = cluster.get_node_directory(node_id)
        if (directory / "original").exists():
            (directory / "data").rename(directory / "replacement")
            (directory / "original").rename(directory / "data")
        else:
            (directory / "data").rename(directory / "original")
        cluster.start_node(node_id)


async def describe_account(cluster, account):
    reply = await cluster.send_until_final(account, "getBalance", endpoint="query", total_timeout=8)
    outcome = await cluster.post_request("outcome", {"ref": account["$ref"], "id": "deposit", "timeout_ms": 3000})
    return reply.code or reply.result, outcome.body.get("outcome") if outcome.status == 200 else None


async def check_product():
    cluster, account, node_ids = await upgrade_with_lost_vat()
    exchange_directories(cluster, node_ids[2:])
    await asyncio.sleep(5)
    lost_timelines, missing_state = (await cluster.read_json("status"))["lost_timelines"], await describe_account(cluster, account)
    for node_id in node_ids:
        exchange_directories(cluster, [node_id])
        await asyncio.sleep(4)
    returned_state = await describe_account(cluster, account)
    return (missing_state == ("timeline_unavailable", None) and returned_state == (500, "committed"),
            f"expected timeline_unavailable without the volumes, then (500, committed); got {missing_state} with lost_timelines={lost_timelines}, then {returned_state}")


if __name__ == "__main__":
    run_script(check_product)
