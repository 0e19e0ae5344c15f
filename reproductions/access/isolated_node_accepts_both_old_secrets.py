"""A node that has missed rotations must serve no data to the old credential, even with the old cluster key.

Node 3 of three is cut off while both are rotated. A copy of the cluster directory from before then reaches only that node.
With --control the rotations precede the partition.
"""
import os
import shutil
import time

from harness import BASE_GROUP_ID, IS_CONTROL, Cluster, enter_network_namespace, run_check, set_drop_rules


def check_promise():
    with Cluster() as cluster:
        cluster.fetch_result(cluster.fetch_result(cluster.root, "openAccount"), "setNote", "confidential text")
        old_directory = shutil.copytree(cluster.cluster_directory, cluster.directory / "old-cluster")
        peer_rules = [cluster.build_match([BASE_GROUP_ID + 1, BASE_GROUP_ID + 2], [3]), cluster.build_match([BASE_GROUP_ID + 3], [1, 2])]
        time.sleep(1)
        if not IS_CONTROL:
            set_drop_rules([*peer_rules, cluster.build_match([os.getgid()], [3])])
            time.sleep(3)
        for arguments in (["operator-credential"], ["cluster-key"], ["cluster-key", "--finish"]):
            cluster.run_json("rotate", *arguments)
        set_drop_rules([*peer_rules, cluster.build_match([os.getgid()], [1, 2])])
        process = cluster.run_command("backup", cluster.directory / "backup", "--salvage", cluster_directory=old_directory, timeout=120)
        has_data = any(b"confidential text" in path.read_bytes() for path in (cluster.directory / "backup").rglob("*") if path.is_file())
        return process.returncode != 0 and not has_data, (
            f"expected no salvage with the old secrets, got exit_code={process.returncode} has_data={has_data} stderr={process.stderr[:120]!r}")


enter_network_namespace()
run_check(check_promise)
