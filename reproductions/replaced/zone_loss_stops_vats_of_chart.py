"""Installs as many pods as the chart accepts, placed by its rendered rules, and fails one zone at a time. It needs `helm`.

--control has three pods in three zones only.
"""
import asyncio
import os

from container_layout import DEPLOY_DIRECTORY, ContainerCluster
from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, run_program, run_script

ANTI_AFFINITY = "podAntiAffinity: requiredDuringSchedulingIgnoredDuringExecution: - topologyKey: topology.kubernetes.io/zone"


async def place_pods(pod_count, zone_count):
    """Returns the zone of each pod that a scheduler may start, or None if the chart refuses the values."""
    exit_code, output, errors = await run_program(os.environ.get("HELM", "helm"), "template", "db", DEPLOY_DIRECTORY / "chart",
                                                  "--set", f"image=vatline,nodeCount={pod_count},domainCount={zone_count}")
    if exit_code:
        assert "exceeds domainCount" in errors, errors
        return None
    if ANTI_AFFINITY in " ".join(output.split()):
        assert pod_count <= zone_count, "a pod stays pending"
        return {index + 1: index for index in range(pod_count)}
    return {index + 1: index * zone_count // pod_count for index in range(pod_count)}


async def count_unavailable_vats(zones):
    cluster = ContainerCluster()
    (hosts_path := WORK_DIRECTORY / "hosts.txt").write_text("".join(f"{cluster.get_address(node_id)}\n" for node_id in zones))
    await cluster.run_command("cluster", "init", "--hosts-file", hosts_path)
    await cluster.start_nodes(len(zones))
    await cluster.deploy_source(ACCOUNTS_SOURCE)
    accounts, counts = [await cluster.create_account() for _ in range(24)], []
    for zone in sorted(set(zones.values())):
        node_ids = [node_id for node_id in zones if zones[node_id] == zone]
        cluster.stop_nodes(node_ids)
        replies = await asyncio.gather(*(cluster.send_until_final(account, "addAmount", 1, total_timeout=6, timeout=2) for account in accounts))
        counts.append(sum(reply.status != 200 for reply in replies))
        for node_id in node_ids:
            cluster.start_node(node_id)
        assert await cluster.wait_until_healthy(30), "the cluster is not healthy after timeout=30 s"
    cluster.stop_nodes()
    return counts


async def check_product():
    counts = {}
    for pod_count, zone_count in [(3, 3)] + [(6, 3), (6, 6)] * (not IS_CONTROL):
        if zones := await place_pods(pod_count, zone_count):
            counts[f"{pod_count} pods in {zone_count} zones"] = await count_unavailable_vats(zones)
    assert counts, "the chart refuses every installation"
    return not any(map(any, counts.values())), f"expected 0 unavailable vats of 24 after the loss of any zone; got {counts}"


run_script(check_product)
