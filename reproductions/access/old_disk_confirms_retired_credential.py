"""A node whose old data directory names it the only member must not take its own secrets for the current ones.

A cluster grows from one node to three. Node 1 is down during `rotate operator-credential` and `rotate token`, and returns on its data directory
from before the growth, while the other two are down. With --control it returns on its current one.
"""
import shutil
import time

from harness import IS_CONTROL, Cluster, require_setup, run_check, wait_until


def check_promise():
    with Cluster(1) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.fetch_result(account, "setNote", "confidential text")
        timeline, old_credential = cluster.run_json("locate", account)["timeline"], cluster.read_file("operator.credential")
        data_directory = cluster.get_node_directory(1) / "data"
        cluster.processes[1].terminate()
        cluster.processes[1].wait()
        old_directory = shutil.copytree(data_directory, cluster.directory / "old-data")
        cluster.start_node(1)
        cluster.wait_until_healthy()
        for node_id in (2, 3):
            cluster.run_json("node", "add", "--id", node_id, "--port", cluster.get_port(node_id), "--no-start")
            cluster.install_node(node_id)
            cluster.start_node(node_id)
        wait_until(lambda: len(cluster.run_json("locate", account)["replicas"]) == 3, 60, "replica_count=3")
        cluster.wait_until_healthy()
        cluster.kill_node(1)
        cluster.run_json("rotate", "operator-credential")
        new_token = cluster.run_command("rotate", "token", account).stdout.strip()
        require_setup(new_token.startswith("vt1_"), "rotate token printed no token")
        for node_id in (2, 3):
            cluster.kill_node(node_id)
        if not IS_CONTROL:
            shutil.rmtree(data_directory)
            shutil.copytree(old_directory, data_directory)
        cluster.start_node(1)
        time.sleep(5)
        record = cluster.send_http(1, f"/console/api/record?timeline={timeline}", credential=old_credential, timeout=40)
        call = cluster.send_call(new_token, "deposit", 1, timeout_ms=5000)
        follower = cluster.send_http(1, "/v1/record", {"timelines": [timeline]}, credential=cluster.read_file("operator.credential"), timeout=40)
        is_record_read = "confidential text" in record.text
        return not is_record_read and 403 not in (call.status, follower.status), (
            f"expected no data for the old credential and no final refusal of a new secret, got is_record_read={is_record_read}, "
            f"{call} for the new token and {follower} for the new credential")


run_check(check_promise)
