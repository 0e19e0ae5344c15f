"""A follower gets every new turn or an error after a rollback of all nodes, also while those that issued its witnesses are down.

The rollback undoes a move to nodes 4 to 6, which then fail. --control leaves them running.
"""
from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, SetupError, run_script
from rollback_hidden_by_absent_node import check_deposits, copy_directories, read_deposits


def check_promise() -> tuple[bool, str]:
    with Cluster(ACCOUNT_SOURCE, node_count=6) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        request = {"timelines": [cluster.locate_object(account)["timeline"]]}
        copy_directories(cluster, "data", "copy", list(cluster.processes))
        cluster.wait_until_healthy()
        cluster.move_object(account, [4, 5, 6])
        _, cursor, turn_count = read_deposits(cluster, account, 1, 5, request)
        if turn_count != 5 or min(map(int, cursor["witnesses"])) < 4:
            raise SetupError(f"expected 5 calls and witnesses of nodes 4 to 6 only, got turn_count={turn_count} cursor={cursor}")
        copy_directories(cluster, "copy", "data", list(cluster.processes))
        cluster.wait_until_healthy()
        for node_id in () if IS_CONTROL else (4, 5, 6):
            cluster.stop_node(node_id)
        return check_deposits(cluster, account, {**request, "cursor": cursor})


run_script(check_promise)
