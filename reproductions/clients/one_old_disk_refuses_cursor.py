"""A follower's cursor stays valid if one node of three returns on an old disk, also while the other two are still down.

--control starts that node on its current disk.
"""
import json
import shutil
import signal
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script

PROGRAM = """const client = new vatline.Client(config, { operatorCredential, timeoutMs: 3000 });
const batches = client.followRecord({ cursor: JSON.parse(process.argv[2]) });
console.log(await batches.next().then(() => "turns", (error) => error.code));
process.exit();"""


def read_record(cluster: Cluster, cursor: dict) -> list[str]:
    """Returns the results of the TypeScript client and of HTTP."""
    status, body = cluster.post_request("record", {"cursor": cursor, "wait_ms": 3000})
    return [cluster.run_javascript(PROGRAM, json.dumps(cursor)).strip(), "turns" if status == 200 else body["error"]["code"]]


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE) as cluster:
        account, data_directory = cluster.fetch_result(cluster.root, "openAccount"), cluster.get_node_directory(1) / "data"
        cluster.stop_node(1, signal.SIGTERM)
        old_directory = shutil.copytree(data_directory, cluster.directory / "old-data")
        cluster.start_node(1)
        cluster.wait_until_healthy()
        cursor = cluster.post_request("record", {"skip_to_end": True})[1]["cursor"]
        cluster.fetch_result(account, "deposit", 1)
        for node_id in (1, 2, 3):
            cluster.stop_node(node_id)
        if not IS_CONTROL:
            shutil.rmtree(data_directory)
            shutil.copytree(old_directory, data_directory)
        cluster.start_node(1)
        time.sleep(3)
        during = read_record(cluster, cursor)
        for node_id in (2, 3):
            cluster.start_node(node_id)
        cluster.wait_until_healthy()
        after = read_record(cluster, cursor)
    return (during, after) == (["timeline_unavailable"] * 2, ["turns"] * 2), (
        f"expected timeline_unavailable and then turns, got {during} and then {after}")


run_script(check_promise)
