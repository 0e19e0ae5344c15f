"""A node with an outdated cluster map must not tell readers of the record that a vat does not exist.

Node 1 is cut off from its peers while vats are created, and clients reach every node. --control isolates no node.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

# Exceeds the spare timelines that node 1 knows.
VAT_COUNT = 100
COMMAND_COUNT = 12


def check_promise():
    with Cluster(ACCOUNT_SOURCE, has_groups=True) as cluster:
        if not IS_CONTROL:
            cluster.isolate_node(1)
            time.sleep(3)
        account = [cluster.fetch_result(cluster.root, "openAccount", node_id=2) for _ in range(VAT_COUNT)][-1]
        cluster.fetch_result(account, "deposit", 1, node_id=2)
        location = wait_until(lambda: cluster.run_command("locate", account, "--json").stdout, 60, "a seed had located the vat")
        status, body = cluster.post_request("record", {"timelines": [json.loads(location)["timeline"]]}, node_id=1)
        with ThreadPoolExecutor(COMMAND_COUNT) as executor:
            results = list(executor.map(lambda _: cluster.run_command("record", account), range(COMMAND_COUNT)))
    denial_count = sum("does not exist" in result.stderr for result in results)
    return status in (200, 503) and denial_count == 0, (
        f"expected status=200 or 503, got status={status} error={body.get('error')}, and denial_count={denial_count} of {COMMAND_COUNT} commands")


enter_network_namespace()
run_script(check_promise)
