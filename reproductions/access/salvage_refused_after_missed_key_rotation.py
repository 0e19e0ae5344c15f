"""The last surviving node was down during `rotate cluster-key`. --control omits the rotation, and --finish completes it."""
import sys
import time

from harness import IS_CONTROL, Cluster, run_check, wait_until


def check_promise():
    with Cluster(3) as cluster:
        cluster.fetch_result(cluster.fetch_result(cluster.root, "openAccount"), "deposit", 5)
        cluster.wait_until_healthy()
        time.sleep(1)
        cluster.kill_node(3)
        if not IS_CONTROL:
            cluster.run_json("rotate", "cluster-key")
        if "--finish" in sys.argv:
            cluster.run_json("rotate", "cluster-key", "--finish")
        for node_id in (1, 2):
            cluster.kill_node(node_id)
        cluster.start_node(3)
        wait_until(lambda: cluster.send_http(3, "/health").status == 200, 30, "the start of node 3")
        process = cluster.run_command("backup", cluster.directory / "salvage", "--salvage")
        return process.returncode == 0, f"expected a salvage, got exit_code={process.returncode} {process.stderr.strip()[-300:]!r}"


run_check(check_promise)
