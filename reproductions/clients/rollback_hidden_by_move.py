"""A follower of one vat gets every new turn or an error after a rollback of all nodes, also if the rollback has undone a move of the vat.

--control restarts the nodes on their current data.
"""
from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script
from rollback_hidden_by_absent_node import check_deposits, copy_directories, read_deposits


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE, node_count=6) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        request = {"timelines": [cluster.locate_object(account)["timeline"]]}
        copy_directories(cluster, "data", "copy", list(cluster.processes))
        cluster.wait_until_healthy()
        cluster.move_object(account, [4, 5, 6])
        _, cursor, _ = read_deposits(cluster, account, 1, 5, request)
        copy_directories(cluster, "copy", "unused" if IS_CONTROL else "data", list(cluster.processes))
        cluster.wait_until_healthy()
        return check_deposits(cluster, account, {**request, "cursor": cursor})


run_script(check_promise)
