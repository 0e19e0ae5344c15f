"""The end of the record must not precede an acknowledged call because a paused leader has not noticed its successor.

The other two replicas restart with the vat's links cut, and the old leader resumes just before the requests. --control restarts it too.
"""
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ACCOUNT_SOURCE, BASE_GROUP_ID, IS_CONTROL, Cluster, enter_network_namespace, run_script, set_packet_rules, wait_until

REPLICA_IDS = [3, 4, 5]
REQUEST_DELAYS = [index / 50 for index in range(50)]


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=5, configuration='[storage]\ncheckpoint_interval = "1h"', has_groups=True) as cluster:
        def find_end(delay=0):
            time.sleep(delay)
            status, body = cluster.post_request("record", {"timelines": [timeline], "skip_to_end": True}, 1)
            return body["cursor"]["positions"].get(str(timeline), 0) if status == 200 else None

        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, REPLICA_IDS)
        timeline = cluster.locate_object(account)["timeline"]
        wait_until(find_end, 20, "the record had an end")
        time.sleep(2)
        cluster.processes[3].send_signal(signal.SIGSTOP)
        cluster.isolate_node(3)
        cluster.fetch_result(account, "deposit", 1, id="deposit-1", node_id=1)
        expected_end = wait_until(find_end, 30, "the successor had confirmed the end")
        restarted_ids = REPLICA_IDS if IS_CONTROL else REPLICA_IDS[1:]
        for node_id in restarted_ids:
            cluster.stop_node(node_id)
        set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop"
                           for sender, recipient in itertools.permutations(REPLICA_IDS, 2)))
        for node_id in restarted_ids:
            cluster.start_node(node_id)
        time.sleep(8)
        cluster.processes[3].send_signal(signal.SIGCONT)
        with ThreadPoolExecutor(len(REQUEST_DELAYS)) as executor:
            ends = set(executor.map(find_end, REQUEST_DELAYS))
        return ends <= {None, expected_end}, f"expected a failure or end={expected_end}, got ends={ends}"


enter_network_namespace()
run_script(check_promise)
