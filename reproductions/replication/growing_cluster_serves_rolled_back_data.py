"""B1: a node with the only replica of a vat does not serve data that its witness proves old, although the cluster has three members.

Nodes 2 and 3 are added to a single node, and do not run yet. Node 1 commits, is rolled back, and then all three start.
--control starts node 1 on its current data.
"""
import shutil
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(1)
    store = cluster.create_store()
    for node_id in (2, 3):
        cluster.run_command("node", "add", "--id", node_id, "--port", cluster.get_port(node_id), "--no-start")
        cluster.configure_node(node_id)
    data_directory, old_volume, new_volume = cluster.get_data_directory(1), cluster.directory / "old", cluster.directory / "new"
    cluster.stop_node(1)
    shutil.copytree(data_directory, old_volume)
    cluster.start_node(1)
    cluster.fetch_result(store, "incrementCount", request_id="first")
    cluster.stop_node(1)

    data_directory.rename(new_volume)
    mounted_volume = new_volume if IS_CONTROL else old_volume
    mounted_volume.rename(data_directory)
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    _, body = cluster.send_until_final(store, "getCount", total_timeout=10, node_id=1)
    _, outcome = cluster.send_request(1, "/v1/outcome", {"ref": store, "id": "first", "timeout_ms": 3000})
    print(*[line for line in cluster.read_log(1).splitlines() if "witness" in line], sep="\n")
    if body.get("result", 1) != 1 or outcome.get("outcome") == "aborted":
        return False, f"expected count=1 or a refusal; got count={body.get('result')} outcome={outcome.get('outcome')}"

    cluster.stop_node(1)
    data_directory.rename(mounted_volume)
    new_volume.rename(data_directory)
    cluster.start_node(1)
    count = cluster.fetch_result(store, "getCount")
    return count == 1, f"expected count=1 on the current data; got count={count}"


run_script(check_promise)
