"""Node 3 is down during `rotate token`, and node 2 later loses secrets-2.json. Without node 1, they must not accept the old token."""
import asyncio
import shutil
import signal

from harness import IS_CONTROL, SMALL_SOURCE, Cluster, create_cluster, run_script


def get_host_directory(cluster, node_id):
    """Returns a copy of the node's directory, so that a rotation reaches it only through the network."""
    if not (directory := cluster.directory / "hosts" / str(node_id)).exists():
        shutil.copytree(cluster.directory / "nodes" / str(node_id), directory)
    return directory


async def check_product():
    Cluster.get_node_directory = get_host_directory
    cluster = await create_cluster(SMALL_SOURCE, 3)
    old_reference = await cluster.fetch_result(cluster.root, "openAccount")
    await asyncio.sleep(1)
    cluster.stop_nodes([3], signal.SIGTERM)
    new_reference = {"$ref": (await cluster.read_json("rotate", "token", old_reference["$ref"]))["tokens"][0]}
    assert await cluster.fetch_result(new_reference, "addAmount", 400) == 500
    assert (await cluster.send_until_final(old_reference, "addAmount", -500)).code == "invalid_reference"
    cluster.stop_nodes([1, 2], signal.SIGTERM)
    if not IS_CONTROL:
        (cluster.get_node_directory(2) / "secrets-2.json").unlink()
    for node_id in (2, 3):
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    old_reply = await cluster.send_until_final(old_reference, "addAmount", -500, total_timeout=10)
    new_reply = await cluster.send_until_final(new_reference, "getBalance", endpoint="query", total_timeout=10)
    return (old_reply.status != 200 and new_reply.status != 403,
            f"expected no commit with the old token, and no 403 for the new one; got {old_reply}, and {new_reply}")


run_script(check_product)
