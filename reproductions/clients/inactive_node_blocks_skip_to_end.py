"""A stopped node that the directory will never declare dead must not block `skip_to_end`.

Node 4 is dead, and its drain is interrupted. --joining instead adds a node that never starts. --control finishes the drain.
"""
from harness import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=4, configuration='[placement]\nrepair_delay = "3s"') as cluster:
        get_state = lambda: cluster.run_json("status")["nodes"][-1]["state"]
        skip_to_end = lambda: cluster.post_request("record", {"skip_to_end": True}, node_id=1)
        if "--joining" in sys.argv:
            cluster.run_json("node", "add", "--no-start")
        else:
            cluster.processes[4].send_signal(signal.SIGSTOP)
            wait_until(lambda: get_state() == "dead" and skip_to_end()[0] == 200, 60, "node 4 was dead")
            drain = subprocess.Popen([BINARY, "node", "drain", "4", "--cluster", cluster.cluster_directory])
            cluster.other_processes.append(drain)
            if not IS_CONTROL:
                wait_until(lambda: get_state() == "draining", 30, "the drain had begun")
                drain.terminate()
            drain.wait()
        deadline = time.monotonic() + 20
        while (reply := skip_to_end())[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        if not IS_CONTROL and get_state() not in ("draining", "joining"):
            raise SetupError("the drain ended before its interruption")
    return reply[0] == 200, f"expected status=200, got status={reply[0]} error={reply[1].get('error')}"


run_script(check_promise)
