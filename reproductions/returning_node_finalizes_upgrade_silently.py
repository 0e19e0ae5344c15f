"""A rollback undoes `upgrade finalize`. An omitted node returns and raises every node's stored version, while `upgrade status` still offers the way back.

--control empties the omitted node's disk. It needs VATLINE_V4_BINARY.
"""
import asyncio
import os
import signal

from harness import ACCOUNTS_SOURCE, IS_CONTROL, create_cluster, run_script, run_shell

PREVIOUS_BINARY = os.environ["VATLINE_V4_BINARY"]


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, binary=PREVIOUS_BINARY)
    await cluster.upgrade_binary()
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for node_id in (1, 2):
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
    await cluster.start_nodes(3)
    await cluster.run_command("upgrade", "finalize")
    await asyncio.sleep(1)

    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for node_id in (1, 2):
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    await cluster.run_command("node", "accept-rollback", "--without", 3)
    if IS_CONTROL:
        run_shell(f"rm -r {get_data_directory(3)}")
    cluster.start_node(3)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    status = await cluster.read_json("upgrade", "status")
    if not status["is_pending"]:
        return True, "the status says that the upgrade is finalized"

    cluster.binary = PREVIOUS_BINARY
    cluster.stop_nodes([1], signal.SIGTERM)
    cluster.start_node(1)
    await asyncio.sleep(3)
    return 1 in cluster.list_running_ids(), (f"expected node=1 to run on 0.4.0 with cluster_version={status['cluster_version']} and is_pending=true; "
                                             f"got: {(cluster.get_node_directory(1) / 'node.log').read_text().splitlines()[-1][-200:]}")


run_script(check_product)
