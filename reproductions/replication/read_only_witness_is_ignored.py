"""B1: a rollback is detected from a witness that the node can read and cannot write.

A single node starts on old data while `log-witness` is mounted read-only, which needs root. --control leaves it writable.
"""
import shutil
import subprocess
from harness import IS_CONTROL, run_script


def check_promise(cluster):
    cluster.create_cluster(1)
    store = cluster.create_store()
    data_directory, old_volume, new_volume = cluster.get_data_directory(1), cluster.directory / "old", cluster.directory / "new"
    cluster.stop_node(1)
    shutil.copytree(data_directory, old_volume)
    cluster.start_node(1)
    cluster.fetch_result(store, "incrementCount")
    cluster.stop_node(1)

    data_directory.rename(new_volume)
    old_volume.rename(data_directory)
    if not IS_CONTROL:
        witness_directory = cluster.get_node_directory(1) / "log-witness"
        subprocess.run(["mount", "-o", "bind,ro", witness_directory, witness_directory], check=True)
        cluster.cleanups.append(lambda: subprocess.run(["umount", witness_directory]))
    cluster.start_node(1)
    _, body = cluster.send_until_final(store, "getCount", total_timeout=8)
    cluster.stop_node(1)

    data_directory.rename(old_volume)
    new_volume.rename(data_directory)
    cluster.start_node(1)
    count = cluster.fetch_result(store, "getCount")
    print(*[line for line in cluster.read_log(1).splitlines() if "witness" in line], sep="\n")
    return body.get("result", 1) == 1 and count == 1, (
        f"expected count=1 or a refusal; got count={body.get('result')}, and count={count} on the current data")


run_script(check_promise)
