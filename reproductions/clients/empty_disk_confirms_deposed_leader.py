"""The end of the record must not precede an acknowledged call if a deposed leader answers, and no replica with a later term does.

The leader resumes just before the requests. One other replica is down, and one has an empty disk. --control keeps that disk.
"""
import itertools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ACCOUNT_SOURCE, BASE_GROUP_ID, IS_CONTROL, Cluster, enter_network_namespace, run_script, set_packet_rules, wait_until

REQUEST_DELAYS = [index / 20 for index in range(50)]


class SlowDetectorCluster(Cluster):
    def configure_node(self, node_id):
        """Node 3 keeps its role for longer than a gateway takes to reconnect."""
        self.configuration = "[replication]\nmissed_heartbeat_count = 200" * (node_id == 3)
        super().configure_node(node_id)


def check_promise():
    with SlowDetectorCluster(ACCOUNT_SOURCE, node_count=5, has_groups=True) as cluster:
        def find_end(delay=0, node_id=1):
            time.sleep(delay)
            status, body = cluster.post_request("record", {"timelines": [timeline], "skip_to_end": True}, node_id)
            return body["cursor"]["positions"].get(str(timeline), 0) if status == 200 else None

        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [3, 4, 5])
        timeline = cluster.locate_object(account)["timeline"]
        wait_until(find_end, 20, "the record had an end")
        time.sleep(2)
        cluster.processes[3].send_signal(signal.SIGSTOP)
        cluster.isolate_node(3)
        call = {"ref": account, "method": "deposit", "args": [1], "id": "deposit-1"}
        wait_until(lambda: cluster.post_request("call", call, 1)[0] == 200, 60, "the successor had committed a call")
        expected_end = wait_until(find_end, 30, "the successor had confirmed the end")
        for node_id in (4, 5):
            cluster.stop_node(node_id)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory(4) / "data")
        set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop"
                           for sender, recipient in [*itertools.permutations((3, 4, 5), 2), (1, 3), (3, 1), (3, 2)]))
        cluster.start_node(4)
        time.sleep(8)
        with ThreadPoolExecutor(len(REQUEST_DELAYS)) as executor:
            # Node 2 has not connected to the leader before, so it has no backoff, and its handshake is pending at the resumption.
            results = executor.map(find_end, REQUEST_DELAYS, itertools.repeat(2))
            time.sleep(0.1)
            cluster.processes[3].send_signal(signal.SIGCONT)
            ends = set(results)
        return ends <= {None, expected_end}, f"expected a failure or end={expected_end}, got ends={ends}"


enter_network_namespace()
run_script(check_promise)
