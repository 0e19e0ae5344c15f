"""The archive must have the turns that a single host committed before the volume was first mounted.

A rename stands for the mount. --control applies the remedy, and copies the hidden files to the volume.
"""
import shutil
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script

CONFIGURATION = '[storage]\ncheckpoint_interval = "200ms"\n[archive]\nlocation = "$DIRECTORY/volume"\nupload_interval = "200ms"\n'


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=1, configuration=CONFIGURATION) as cluster:
        account, mount_point = cluster.fetch_result(cluster.root, "openAccount"), cluster.directory / "volume"
        cluster.fetch_result(account, "deposit", 1)
        time.sleep(3)
        archive_directory = next(mount_point.iterdir())
        hidden_directory = mount_point.rename(cluster.directory / "hidden")
        shutil.copytree(hidden_directory, mount_point, dirs_exist_ok=True) if IS_CONTROL else mount_point.mkdir(exist_ok=True)
        cluster.fetch_result(account, "deposit", 1)
        time.sleep(5)
        result = cluster.run_command("timeline", "turns", cluster.locate_object(account)["timeline"], "--archive", archive_directory)
        archived_count = result.stdout.count('"deposit"')
        return archived_count == 2, f"expected archived_count=2 after the mount, got {archived_count}"


run_script(check_promise)
