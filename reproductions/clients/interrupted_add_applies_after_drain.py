"""A node that `node drain` has reported as removed must not become a member afterwards.

The node that receives the announcement of `node add` is paused, and the waiting command is interrupted. The operator drains the new
node, as a repeated `node add` advises, and then the paused node resumes. --control resumes it before the drain.
"""
from request_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        proxies = RequestProxies(cluster)
        proxies.interrupt_command(150, "node", "add", "--no-start")
        if IS_CONTROL:
            proxies.resume_node()
            time.sleep(3)
        print(cluster.run_json("node", "drain", 4))
        if not IS_CONTROL:
            proxies.resume_node()
        time.sleep(5)
        member_ids = [node["id"] for node in cluster.run_json("status")["nodes"] if node["state"] != "removed"]
        status = cluster.post_request("record", {"skip_to_end": True}, node_id=1)[0]
    return (member_ids, status) == ([1, 2, 3], 200), (
        f"expected member_ids=[1, 2, 3] and record_status=200, got member_ids={member_ids} and record_status={status}")


run_script(check_promise)
