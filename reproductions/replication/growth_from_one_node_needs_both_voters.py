"""O7, B1: a vat that grows from 1 to 3 replicas stays available with its original node and one other.

Node 2 is paused while node 3 joins. Node 3 then fails, and node 2 resumes. With --control, the growth ends before that failure.
"""
import signal
import time
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(1)
    store = cluster.create_store()
    cluster.add_node(2)
    cluster.run_command("node", "add", "--id", 3, "--port", cluster.get_port(3), "--no-start", "--failure-domain", "added3")
    cluster.configure_node(3)
    cluster.processes[2].send_signal(signal.SIGSTOP)
    cluster.start_node(3)
    time.sleep(8)
    cluster.fetch_result(store, "incrementCount", node_id=1)
    print("location:", cluster.locate_object(store))
    if IS_CONTROL:
        cluster.processes[2].send_signal(signal.SIGCONT)
        cluster.require_healthy()
    cluster.kill_node(3)
    cluster.processes[2].send_signal(signal.SIGCONT)
    status, _ = cluster.send_until_final(store, "incrementCount", node_id=1)
    return status == 200, f"expected status=200 with nodes 1 and 2; got status={status}, {cluster.summarize_status()}"


run_script(check_promise)
