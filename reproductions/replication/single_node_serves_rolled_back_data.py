"""B1: the only node of a cluster does not serve a data directory that, by its own witness, lacks acknowledged commits.

The data is moved to a new volume. At a later start that volume is not mounted, so the node finds the files from before the move.
--control starts on the new volume.
"""
import shutil
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(1)
    store = cluster.create_store()
    data_directory, old_volume, new_volume = cluster.get_data_directory(1), cluster.directory / "old", cluster.directory / "new"
    cluster.stop_node(1)
    shutil.copytree(data_directory.rename(old_volume), data_directory)
    cluster.start_node(1)
    cluster.fetch_result(store, "incrementCount", request_id="first")
    cluster.stop_node(1)

    data_directory.rename(new_volume)
    mounted_volume = new_volume if IS_CONTROL else old_volume
    mounted_volume.rename(data_directory)
    cluster.start_node(1)
    _, body = cluster.send_until_final(store, "getCount", total_timeout=8)
    _, outcome = cluster.send_request(1, "/v1/outcome", {"ref": store, "id": "first", "timeout_ms": 3000})
    print(*[line for line in cluster.read_log(1).splitlines() if "witness" in line], sep="\n")
    cluster.stop_node(1)

    data_directory.rename(mounted_volume)
    new_volume.rename(data_directory)
    cluster.start_node(1)
    count = cluster.fetch_result(store, "getCount")

    # The remedy that the refusal names.
    cluster.stop_node(1)
    data_directory.rename(new_volume)
    old_volume.rename(data_directory)
    next((cluster.get_node_directory(1) / "log-witness").iterdir()).unlink()
    cluster.start_node(1)
    if (accepted_count := cluster.fetch_result(store, "getCount")) != 0:
        return False, f"expected count=0 after the deletion of the witness; got count={accepted_count}"
    return body.get("result", 1) == 1 and outcome.get("outcome") != "aborted" and count == 1, (
        f"expected count=1 or a refusal; got count={body.get('result')} outcome={outcome.get('outcome')}, and count={count} on the new volume")


run_script(check_promise)
