"""A node that moves to the host of another node must share its default failure domain.

A cluster has four hosts with one node each. Node 4 moves to the host of node 3. With --control, it moves to a fifth host.
"""
import asyncio
import signal
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, Cluster, run_script


async def check_product():
    cluster, hosts = Cluster(), {node_id: f"127.0.0.{node_id}" for node_id in range(1, 5)}
    await cluster.run_command("cluster", "init", "--hosts", ",".join(hosts.values()), "--base-port", cluster.base_port)
    await cluster.start_nodes(len(hosts))
    await cluster.deploy_source(SMALL_SOURCE)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount", node_id=1) for _ in range(12)]
    cluster.stop_nodes([4], signal.SIGTERM)
    hosts[4] = "127.0.0.5" if IS_CONTROL else hosts[3]
    await cluster.run_command("node", "set-address", 4, f"{hosts[4]}:{cluster.base_port + 2}")
    cluster.start_node(4)
    deadline = monotonic() + 20
    while True:
        await asyncio.sleep(2)
        replica_sets = [(await cluster.locate_object(account))["replicas"] for account in accounts]
        majority_count = sum(len({hosts[node_id] for node_id in replicas}) < 3 for replicas in replica_sets)
        if majority_count == 0 or monotonic() > deadline:
            break
    assert await cluster.wait_until_healthy(10), "the cluster is not healthy after the change of address"
    return majority_count == 0, f"expected no vat with a majority on one host; got {majority_count} of {len(accounts)}"


run_script(check_product)
