"""After all nodes have returned to copies from one stop, a follower gets every new turn or an error, also while a node is down.

Node 3 does not run between the copy and the rollback, and node 2 fails after it. --control restarts the nodes on their current data.
"""
import shutil
import signal

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script, wait_until


def copy_directories(cluster: Cluster, source_name: str, destination_name: str, started_ids: list[int]) -> None:
    for process in cluster.processes.values():
        process.send_signal(signal.SIGTERM)
    for node_id, process in cluster.processes.items():
        process.wait()
        directory = cluster.get_node_directory(node_id)
        shutil.rmtree(directory / destination_name, ignore_errors=True)
        shutil.copytree(directory / source_name, directory / destination_name)
    for node_id in started_ids:
        cluster.start_node(node_id)
    for node_id in started_ids:
        wait_until(lambda: cluster.post_request("record", {}, node_id)[0] == 200, 60, f"node_id={node_id} served the record")


def read_deposits(cluster: Cluster, account: str, amount: int, call_count: int, request: dict) -> tuple[int, dict, int]:
    """Makes call_count deposits, reads the record, and returns the status, the cursor and the number of those deposits in it."""
    for _ in range(call_count):
        cluster.fetch_result(account, "deposit", amount)
    turn_count = 0
    while True:
        status, body = cluster.post_request("record", {**request, "wait_ms": 2000})
        if not body.get("turns"):
            return status, request.get("cursor"), turn_count
        turn_count += sum(turn.get("arguments") == [amount] for turn in body["turns"])
        request = {**request, "cursor": body["cursor"]}


def check_deposits(cluster: Cluster, account: str, request: dict) -> tuple[bool, str]:
    status, _, turn_count = read_deposits(cluster, account, 2, 10, request)
    return (status, turn_count) in ((200, 10), (400, 0), (503, 0)), f"expected 10 calls or only an error, got {turn_count} with status={status}"


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cursor = cluster.post_request("record", {"skip_to_end": True})[1]["cursor"]
        copy_directories(cluster, "data", "copy", [1, 2])
        _, cursor, _ = read_deposits(cluster, account, 1, 5, {"cursor": cursor})
        copy_directories(cluster, "copy", "unused" if IS_CONTROL else "data", [1, 2, 3])
        cluster.wait_until_healthy()
        cluster.stop_node(2)
        return check_deposits(cluster, account, {"cursor": cursor})


if __name__ == "__main__":
    run_script(check_promise)
