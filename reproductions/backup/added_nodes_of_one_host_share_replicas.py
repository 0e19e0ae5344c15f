"""The nodes that `node add` puts on one host must share a failure domain, as its help says and as `cluster init` does.

A cluster of three hosts gets a fourth with three nodes. Then that one host is lost, and every vat must keep its majority.
With --control, each `node add` names the failure domain.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, Cluster, run_script

FOUNDING_HOSTS = "127.0.0.1,127.0.0.2,127.0.0.3"
ADDED_HOST = "127.0.0.4"
ADDED_NODE_COUNT = 3


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", FOUNDING_HOSTS, "--base-port", cluster.base_port)
    await cluster.start_nodes(3)
    await cluster.deploy_source(SMALL_SOURCE)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount", node_id=1) for _ in range(30)]
    added_ids = set()
    for _ in range(ADDED_NODE_COUNT):
        node_id = (await cluster.read_json("node", "add", "--host", ADDED_HOST, "--no-start", *["--failure-domain", ADDED_HOST] * IS_CONTROL))["id"]
        cluster.start_node(node_id)
        added_ids.add(node_id)
        deadline = monotonic() + 30
        while any(node["state"] != "active" for node in (await cluster.read_json("status"))["nodes"]):
            assert monotonic() < deadline, f"node={node_id} is not active after timeout=30 s"
            await asyncio.sleep(0.1)
        assert await cluster.wait_until_healthy(40), "the moves have not ended after timeout=40 s"
    print("failure domains:", [node.get("member", node)["failure_domain"] for node in (await cluster.read_json("status"))["nodes"]])
    replica_counts = [len(added_ids & set((await cluster.locate_object(account))["replicas"])) for account in accounts]

    cluster.stop_nodes(added_ids)
    replies = await asyncio.gather(*(cluster.send_until_final(account, "addAmount", 1, total_timeout=6, node_id=1) for account in accounts))
    failed_count = sum(reply.status != 200 for reply in replies)
    return failed_count == 0 and max(replica_counts) <= 1, (
        f"expected at most 1 replica of each vat on host={ADDED_HOST}, and no unavailable vat after its loss; got {replica_counts.count(2)} vats "
        f"with 2 replicas and {replica_counts.count(3)} with all 3 there, and {failed_count} of {len(accounts)} unavailable")


run_script(check_product)
