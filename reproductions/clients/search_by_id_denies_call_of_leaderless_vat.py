"""`vatline record --id` without an object must not deny an acknowledged call whose vat has no leader.

The vat's nodes restart with the links between them cut. --control names the object, so that the search confirms the vat's end.
"""
import itertools
import time

from harness import ACCOUNT_SOURCE, BASE_GROUP_ID, IS_CONTROL, Cluster, enter_network_namespace, run_script, set_packet_rules, wait_until

REPLICA_IDS = [3, 4, 5]


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=5, configuration='[storage]\ncheckpoint_interval = "1h"', has_groups=True) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, REPLICA_IDS)
        time.sleep(2)
        cluster.fetch_result(account, "deposit", 1, id="deposit-1", node_id=1)
        for node_id in REPLICA_IDS:
            cluster.processes[node_id].kill()
        set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop"
                           for sender, recipient in itertools.permutations(REPLICA_IDS, 2)))
        for node_id in REPLICA_IDS:
            cluster.processes[node_id].wait()
            cluster.start_node(node_id)
        time.sleep(8)
        result = cluster.run_command("record", *[account] * IS_CONTROL, "--id", "deposit-1")
        set_packet_rules()
        wait_until(lambda: cluster.run_command("record", "--id", "deposit-1").returncode == 0, 40, "the search found the call without a partition")
        return "has no call with this id" not in result.stderr, (
            f"expected the call or an incomplete search, got exit_status={result.returncode} stderr={' '.join(result.stderr.split())[:200]}")


enter_network_namespace()
run_script(check_promise)
