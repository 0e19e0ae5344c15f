"""An old copy of a disk does not complete the majority of a leader that its original has helped to depose.

Node 4 joins the cluster after node 3's data directory was copied. While the machine of the leader, node 1, is suspended, nodes 3 and 4 commit.
Node 4 is then suspended, node 3 returns on the copy, and node 1 resumes. --control restarts node 3 on its current data.
--query reads instead of writing. It needs `nft` and a private network namespace.
"""
import shutil
import signal
import socket
import subprocess
import sys
import time
from harness import BINARY, IS_CONTROL, require_value, run_script, wait_until

FIRST_GROUP_ID = 60000


def check_promise(cluster):
    def start_node(node_id):
        """The group id of the process lets nftables recognize the sender of a packet."""
        directory = cluster.get_node_directory(node_id)
        with open(directory / "node.log", "a") as log:
            cluster.processes[node_id] = subprocess.Popen([BINARY, "node", "--config", directory / "node.toml"], stdin=subprocess.DEVNULL,
                                                          stdout=log, stderr=log, group=FIRST_GROUP_ID + node_id)

    def suspend_machine(node_id):
        """Pauses node_id and drops its packets, instead of those of the previous node."""
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        port = cluster.get_port(node_id)
        rules = "".join(f"{match} meta mark set 1; " for match in (f"meta skgid {FIRST_GROUP_ID + node_id}", f"th dport {port}", f"th sport {port}"))
        subprocess.run(["nft", "add table inet faults; delete table inet faults; "
                               f"add table inet faults {{ chain output {{ type filter hook output priority 0; {rules}}}; "
                               "chain input { type filter hook input priority 0; meta mark 1 drop; }; }"], check=True)

    require_value([name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private")
    cluster.start_node = start_node
    cluster.create_cluster(3, '[placement]\nrepair_delay = "1h"')
    store = cluster.create_store()
    timeline = cluster.locate_object(store)["timeline"]
    for moved_timeline in (0, timeline):
        cluster.move_timeline(moved_timeline, [1, 2, 3])
    cluster.stop_node(3)
    data_directory = cluster.get_data_directory(3)
    copy_directory = shutil.copytree(data_directory, cluster.directory / "copy")
    cluster.add_node(4)
    cluster.move_timeline(timeline, [1, 4, 3])
    require_value(wait_until(lambda: cluster.locate_object(store)["leader"] == 1, 20), "node_id=1 does not lead")
    time.sleep(1)

    cluster.kill_node(2)
    suspend_machine(1)
    cluster.start_node(3)
    assert cluster.fetch_result(store, "incrementCount", node_id=4) == 1
    time.sleep(1)

    cluster.kill_node(3)
    suspend_machine(4)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    for node_id in (2, 3):
        cluster.start_node(node_id)
    time.sleep(1.5)
    cluster.processes[1].send_signal(signal.SIGCONT)
    method, endpoint, expected = ("getCount", "query", 1) if "--query" in sys.argv else ("incrementCount", "call", 2)
    options = {"endpoint": endpoint, "node_id": 1, "request_id": "last"}
    status, body = cluster.send_until_final(store, method, total_timeout=8, **options)
    if status != 200:
        subprocess.run(["nft", "delete table inet faults"], check=True)
        cluster.processes[4].send_signal(signal.SIGCONT)
        status, body = cluster.send_until_final(store, method, total_timeout=40, **options)
    return body.get("result") == expected, f"expected count={expected}; got status={status} count={body.get('result')}"


run_script(check_promise)
