"""A drain must not remove a running node whose record it has not copied.

The only replica of a vat has moved off node 2, which keeps the vat's first turns. That node is paused for the first 15 s of its drain.
--control pauses no node.
"""
import threading

from harness import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=2, configuration='[storage]\ncheckpoint_interval = "200ms"') as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [2])
        cursor = cluster.post_request("record", {"skip_to_end": True})[1]["cursor"]
        cluster.fetch_result(account, "deposit", 1)
        time.sleep(2)
        for timeline in range(cluster.run_json("status")["timeline_count"]):
            cluster.run_json("timeline", "move", timeline, "--to", 1)
        if not IS_CONTROL:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        (timer := threading.Timer(15, cluster.processes[2].send_signal, [signal.SIGCONT])).start()
        result = cluster.run_json("node", "drain", 2)
        timer.join()
        _, body = cluster.post_request("record", {"cursor": cursor, "wait_ms": 5000}, node_id=1)
    methods = [turn["method"] for turn in body.get("turns", [])]
    return methods == ["deposit"], f"expected methods=['deposit'], got methods={methods} error={body.get('error')} after drain={result}"


run_script(check_promise)
