"""A host without the archive's volume must keep its turns in the spools, also if it has a majority of the nodes.

The first host has 3 of 5 nodes, and mounts the volume after the calls. A symbolic link stands for the mount. --control mounts it before.
"""
import time

from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script

CONFIGURATION = '[storage]\ncheckpoint_interval = "200ms"\n[archive]\nlocation = "$DIRECTORY/{}"\nupload_interval = "200ms"\n'
CALL_COUNT = 10


class TwoHostCluster(Cluster):
    def run_json(self, *arguments, **options):
        if arguments[:2] == ("cluster", "init"):
            (path := self.directory / "hosts").write_text(f"127.0.0.1:{self.base_port} nodes=3\n127.0.0.2:{self.base_port + 6} nodes=2\n")
            arguments = "cluster", "init", "--hosts-file", path
            for name in ("volume", "mount-point"):
                (self.directory / name).mkdir()
            if IS_CONTROL:
                self.mount_volume()
        return super().run_json(*arguments, **options)

    def configure_node(self, node_id):
        self.configuration = CONFIGURATION.format("mount-point" if node_id <= 3 else "volume")
        super().configure_node(node_id)

    def mount_volume(self):
        (self.directory / "mount-point").rename(self.directory / "hidden")
        (self.directory / "mount-point").symlink_to("volume")


def check_promise():
    with TwoHostCluster(ACCOUNT_SOURCE, node_count=5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount", node_id=1)
        cluster.move_object(account, [1, 2, 3])
        for _ in range(CALL_COUNT):
            cluster.fetch_result(account, "deposit", 1, node_id=1)
        time.sleep(5)
        if not IS_CONTROL:
            cluster.mount_volume()
        time.sleep(10)
        archive_directory = next((cluster.directory / "volume").iterdir())
        result = cluster.run_command("timeline", "turns", cluster.locate_object(account)["timeline"], "--archive", archive_directory)
        archived_count = result.stdout.count('"deposit"')
        return archived_count == CALL_COUNT, f"expected archived_count={CALL_COUNT} after the mount, got {archived_count}"


run_script(check_promise)
