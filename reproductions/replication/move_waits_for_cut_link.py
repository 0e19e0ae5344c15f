"""O10: a move ends, or fails with its cause, while the link between the timeline's leader and a destination is cut.

The script runs in a network namespace of its own, and needs root, `ip` and `nft`. --control cuts no link.
"""
import os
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

    require_value([name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster.start_node = start_node
    cluster.create_cluster(6)
    cluster.move_timeline(1, [1, 3, 4])
    require_value(wait_until(lambda: cluster.locate_object(1)["leader"] == 1, 20), "wrong leader")
    if not IS_CONTROL:
        rules = "".join(f"meta skgid {FIRST_GROUP_ID + sender} th dport {cluster.get_port(recipient)} meta mark set 1; " for sender, recipient in [(1, 2), (2, 1)])
        subprocess.run(["nft", f"add table inet faults {{ chain output {{ type filter hook output priority 0; {rules}}}; "
                               "chain input { type filter hook input priority 0; meta mark 1 drop; }; }"], check=True)
    time.sleep(4)

    exit_code, _, _ = cluster.try_command("timeline", "move", 1, "--to", "1,3,2", timeout=70)
    return exit_code is not None, f"expected the move to end or to fail; got exit_code={exit_code} (None: still running after 70 s)"


if "--in-namespace" not in sys.argv:
    if subprocess.run(["unshare", "-n", "true"]).returncode != 0:
        print("expected to create a network namespace; got a refusal")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--in-namespace"])
run_script(check_promise)
