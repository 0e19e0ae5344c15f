"""A drain must not remove a running node whose record it has not copied.

The only replica of a vat has moved off node 2, which keeps the vat's first turns. That node is paused for the first 15 s of its drain.
--control pauses no node. With --silent the node is down for the whole drain, and its record is then copied as docs/cluster-management.md says.
"""
import threading

from harness import *


def copy_record_files(cluster: Cluster) -> None:
    cluster.stop_node(1, signal.SIGTERM)
    for path in (cluster.get_node_directory(2) / "data/record").glob("*/*.turns"):
        shutil.copy(path, cluster.get_node_directory(1) / f"data/record/{path.parent.name}/{path.stem}-2.turns")
    cluster.start_node(1)
    cluster.wait_until_healthy()


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=2, configuration='[storage]\ncheckpoint_interval = "200ms"') as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [2])
        cursor = cluster.post_request("record", {"skip_to_end": True})[1]["cursor"]
        cluster.fetch_result(account, "deposit", 1)
        time.sleep(2)
        for timeline in range(cluster.run_json("status")["timeline_count"]):
            cluster.run_json("timeline", "move", timeline, "--to", 1)
        if "--silent" in sys.argv:
            cluster.processes[2].kill()
        elif not IS_CONTROL:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        (timer := threading.Timer(15, cluster.processes[2].send_signal, [signal.SIGCONT])).start()
        result = cluster.run_json("node", "drain", 2)
        timer.join()
        if "--silent" in sys.argv:
            print("before the copy:", cluster.post_request("record", {"cursor": cursor}, node_id=1))
            copy_record_files(cluster)
        _, body = cluster.post_request("record", {"cursor": cursor, "wait_ms": 5000}, node_id=1)
    methods = [turn["method"] for turn in body.get("turns", [])]
    return methods == ["deposit"], f"expected methods=['deposit'], got methods={methods} error={body.get('error')} after drain={result}"


run_script(check_promise)
