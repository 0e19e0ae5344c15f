"""A follower of 17 vats gets every new turn or an error after a rollback of all nodes, also once those that issued its witnesses are drained.

The rollback undoes the moves to nodes 4 to 6. --control follows 16 vats.
"""
from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script, wait_until
from rollback_hidden_by_absent_node import check_deposits, copy_directories


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE, node_count=6) as cluster:
        accounts = [cluster.fetch_result(cluster.root, "openAccount") for _ in range(16 if IS_CONTROL else 17)]
        for account in accounts:
            cluster.move_object(account, [1, 2, 3])
        # The end of the record has the digests of the longest timelines.
        for account in accounts[1:] * 10:
            cluster.fetch_result(account, "deposit", 1)
        request = {"timelines": [cluster.locate_object(account)["timeline"] for account in accounts]}
        copy_directories(cluster, "data", "copy", list(cluster.processes))
        cluster.wait_until_healthy()
        for account in accounts:
            cluster.move_object(account, [4, 5, 6])
        for _ in range(5):
            cluster.fetch_result(accounts[0], "deposit", 1)
        cursor = {}

        def fetch_end_cursor() -> bool:
            cursor.update(cluster.post_request("record", {**request, "skip_to_end": True})[1].get("cursor", {}))
            return sorted(cursor.get("witnesses", {})) == ["4", "5", "6"]

        wait_until(fetch_end_cursor, 60, "the end had witnesses of nodes 4 to 6 only")
        copy_directories(cluster, "copy", "data", list(cluster.processes))
        cluster.wait_until_healthy()
        for node_id in (4, 5, 6):
            cluster.run_json("node", "drain", node_id)
            cluster.stop_node(node_id)
        return check_deposits(cluster, accounts[0], {**request, "cursor": cursor})


run_script(check_promise)
