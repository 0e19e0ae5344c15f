"""B6: calls that create vats keep committing while the directory has no majority.

--control leaves the directory its majority.
"""
from harness import IS_CONTROL, run_script

VAT_COUNT = 20


def check_promise(cluster):
    cluster.create_cluster(9)
    cluster.move_timeline(0, [5, 6, 7, 8, 9])
    cluster.move_timeline(1, [1, 2, 3])
    for node_id in (8, 9) if IS_CONTROL else (7, 8, 9):
        cluster.kill_node(node_id)
    for created_count in range(VAT_COUNT):
        status, body = cluster.send_until_final(cluster.root, "createStore", 3, node_id=1, total_timeout=20)
        if status != 200:
            return False, f"expected {VAT_COUNT} new vats; got {created_count}, and then status={status} {body}"
    return True, ""


run_script(check_promise)
