"""A `node add` that says that it cannot add its node must leave no member, and one that cannot tell must be repeatable.

The operator's network fails just after the command has announced the node. --control has no fault.
"""
from request_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        proxies = RequestProxies(cluster)
        proxies.min_request_bytes, proxies.run_fault = 150, None if IS_CONTROL else lambda _: proxies.can_respond.clear()
        arguments = ["node", "add", "--no-start"]
        result = cluster.run_command(*arguments)
        proxies.can_respond.set()
        if proxies.run_fault:
            raise SetupError("no response was delayed")
        print(result.stderr)
        time.sleep(3)
        if result.returncode != 0:
            cluster.run_json(*arguments)
        member_ids = [node["id"] for node in cluster.run_json("status")["nodes"]]
        listed_ids = [node["id"] for node in json.loads((cluster.cluster_directory / "cluster.json").read_text())["nodes"]]
        cluster.configure_node(listed_ids[-1])
        cluster.start_node(listed_ids[-1])
        time.sleep(5)
        status = cluster.post_request("record", {"skip_to_end": True}, node_id=1)[0]
    return (member_ids, status) == (listed_ids, 200) and "cannot add" not in result.stderr, (
        f"expected member_ids={listed_ids} and record_status=200, got member_ids={member_ids} and record_status={status}")


run_script(check_promise)
