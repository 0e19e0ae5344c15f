"""A cluster with three hosts or more must have no majority on one host, also if it was founded on one host.

Three nodes found a cluster on one host, and three further hosts are added.
With --control, all six nodes found the cluster.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, run_script

FIRST_HOST_NODE_IDS = {1, 2, 3}
HOSTS = [f"127.0.0.{number}" for number in (1, 1, 1, 2, 3, 4)]
FOUNDER_COUNT = 6 if IS_CONTROL else 3


async def check_product():
    cluster = Cluster()
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("\n".join(HOSTS[:FOUNDER_COUNT]))
    await cluster.run_command("cluster", "init", "--hosts-file", hosts_path, "--base-port", cluster.base_port)
    await cluster.start_nodes(FOUNDER_COUNT)
    await cluster.deploy_source(SMALL_SOURCE)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount", node_id=1) for _ in range(12)]
    for host in HOSTS[FOUNDER_COUNT:]:
        cluster.start_node((await cluster.read_json("node", "add", "--host", host, "--no-start"))["id"])
    deadline = monotonic() + 30
    while True:
        await asyncio.sleep(2)
        majority_count = sum([len(FIRST_HOST_NODE_IDS & set((await cluster.locate_object(account))["replicas"])) > 1 for account in accounts])
        if majority_count == 0 or monotonic() > deadline:
            break
    assert all(node["state"] == "active" for node in (await cluster.read_json("status"))["nodes"]), "an added node is not active"
    assert await cluster.wait_until_healthy(10), "the moves have not ended"
    return majority_count == 0, f"expected no vat with a majority on the first of 4 hosts; got {majority_count} of {len(accounts)}"


run_script(check_product)
