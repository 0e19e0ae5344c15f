"""B1: after an accepted rollback, a single node does not serve the abandoned data, which lacks the later commits.

The operator returns to an old copy, deletes the witness and accepts the rollback. The node commits. At a later start, the
abandoned volume is mounted again. --control keeps the accepted volume.
"""
import shutil
from harness import IS_CONTROL, require_value, run_script, wait_until


def check_promise(cluster):
    cluster.create_cluster(1)
    store, other_store = cluster.create_store(), cluster.create_store()
    data_directory, accepted_volume, abandoned_volume = cluster.get_data_directory(1), cluster.directory / "accepted", cluster.directory / "abandoned"
    cluster.stop_node(1)
    shutil.copytree(data_directory, accepted_volume)
    cluster.start_node(1)
    for _ in range(200):
        cluster.fetch_result(other_store, "incrementCount")
    cluster.stop_node(1)

    data_directory.rename(abandoned_volume)
    accepted_volume.rename(data_directory)
    next((cluster.get_node_directory(1) / "log-witness").iterdir()).unlink()
    cluster.start_node(1)
    require_value(wait_until(lambda: cluster.try_command("node", "accept-rollback")[0] == 0, 30), "accept-rollback failed")
    cluster.fetch_result(store, "incrementCount", request_id="first")
    cluster.stop_node(1)

    if not IS_CONTROL:
        data_directory.rename(accepted_volume)
        abandoned_volume.rename(data_directory)
    cluster.start_node(1)
    _, body = cluster.send_until_final(store, "getCount", total_timeout=8)
    _, outcome = cluster.send_request(1, "/v1/outcome", {"ref": store, "id": "first", "timeout_ms": 3000})
    print(*[line for line in cluster.read_log(1).splitlines() if "witness" in line], sep="\n")
    return body.get("result", 1) == 1 and outcome.get("outcome") != "aborted", (
        f"expected count=1 or a refusal; got count={body.get('result')} outcome={outcome.get('outcome')}")


run_script(check_promise)
