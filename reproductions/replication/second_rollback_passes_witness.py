"""B1: a rollback of the data volume is detected although the node has meanwhile started on a still older snapshot.

A commit is on nodes 1 and 2. Node 2 starts alone on an old snapshot of its volume, and then with node 3 on a newer one, which
also lacks the commit. Nothing touches `log-witness`. It needs root for a loop device. --control omits the start on the old snapshot.
"""
import subprocess
import time
from harness import IS_CONTROL, require_value, run_script, wait_until


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def check_promise(cluster):
    node_ids = cluster.write_configuration(3)
    data_directory, image = cluster.get_data_directory(2), cluster.directory / "volume.img"

    def copy_image(source, destination):
        run_program("umount", data_directory)
        run_program("cp", "--sparse=always", source, destination)
        run_program("mount", "-o", "loop", image, data_directory)

    run_program("mkfs.ext4", "-q", "-m0", "-b4096", image, "100M")
    data_directory.mkdir(exist_ok=True)
    run_program("mount", "-o", "loop", image, data_directory)
    cluster.cleanups.append(lambda: subprocess.run(["umount", data_directory]))
    for node_id in node_ids:
        cluster.start_node(node_id)
    cluster.deploy_application()
    store = cluster.create_store()
    cluster.require_healthy()
    cluster.stop_node(3)
    snapshots = [cluster.directory / name for name in ("older.img", "newer.img")]
    for snapshot in snapshots:
        cluster.stop_node(2)
        copy_image(image, snapshot)
        cluster.start_node(2)
        for _ in range(50):
            expected = cluster.fetch_result(store, "incrementCount")
    cluster.kill_node(1)
    cluster.kill_node(2)

    if not IS_CONTROL:
        copy_image(snapshots[0], image)
        cluster.start_node(2)
        require_value(wait_until(lambda: cluster.send_request(2, "/health")[0] == 200, 20), "node 2 has not started")
        time.sleep(1)
        cluster.stop_node(2)
    copy_image(snapshots[1], image)
    cluster.start_node(2)
    cluster.start_node(3)
    _, early_body = cluster.send_until_final(store, "getCount", total_timeout=8)
    cluster.start_node(1)
    time.sleep(3)
    _, body = cluster.send_until_final(store, "getCount")
    return early_body.get("result", expected) == expected and body.get("result") == expected, (
        f"expected count={expected}, or a refusal until node 1 returns; got count={early_body.get('result')} before and "
        f"count={body.get('result')} after its return")


run_script(check_promise)
