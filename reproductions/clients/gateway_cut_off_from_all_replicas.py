"""A gateway or a client that reaches no replica of a healthy vat must commit through another node.

Node 6 and the TypeScript client are cut off from nodes 1 to 3, and reach nodes 4 and 5. --control cuts only their links to node 1.
"""
from harness import *

CALL_COUNT = 8
PROGRAM = f"""const account = new vatline.Client(config).getRef(process.argv[2]);
for (let index = 0; index < {CALL_COUNT}; index++) {{
  console.log(await account.deposit(1).then(() => "committed", (error) => error.code));
  await new Promise((resolve) => setTimeout(resolve, 1000));
}}"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=6, has_groups=True) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        pairs = [pair for node_id in ([1] if IS_CONTROL else [1, 2, 3]) for pair in ((6, node_id), (node_id, 6), (0, node_id))]
        set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop" for sender, recipient in pairs))
        process, statuses = cluster.start_javascript(PROGRAM, account, group=BASE_GROUP_ID), []
        for _ in range(CALL_COUNT):
            statuses.append(cluster.post_request("call", {"ref": account, "method": "deposit", "args": [1]}, node_id=6)[0])
            time.sleep(1)
        results = process.communicate(timeout=120)[0].split()
    # The first calls can end before the client has found a node that answers.
    return set(statuses[2:]) == {200} and set(results[2:]) == {"committed"}, (
        f"expected commits from the third call on, got statuses={statuses} and results={results}")


enter_network_namespace()
run_script(check_promise)
