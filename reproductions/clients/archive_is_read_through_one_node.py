"""A follower must get archived turns while two of three nodes can read the archive.

Each node reaches the shared directory through a symbolic link of its own, and that of node 1 breaks. --control breaks that of node 3.
"""
from harness import *

SOURCE = """import { Persistent } from "vatline";
export default class Track extends Persistent {
  title = "";
  rename(title: string) { this.title = title; }
}"""


class ArchivedCluster(Cluster):
    def configure_node(self, node_id):
        (self.directory / "archive").mkdir(exist_ok=True)
        (self.directory / f"mount-{node_id}").symlink_to("archive")
        self.configuration = (f'[archive]\nlocation = "$DIRECTORY/mount-{node_id}"\nupload_interval = "1s"\n[record]\nmax_bytes = 0\n'
                              '[storage]\ncheckpoint_interval = "1s"\n[replication]\nhistory_bytes = 1048576\n')
        super().configure_node(node_id)


def check_promise():
    with ArchivedCluster(SOURCE) as cluster:
        timeline = cluster.locate_object(cluster.root)["timeline"]

        def is_first_turn_dropped():
            cluster.fetch_result(cluster.root, "rename", random.randbytes(50_000).hex())
            return all('"index":1,' not in cluster.run_command("timeline", "turns", timeline, "--node", node_id).stdout for node_id in cluster.processes)

        wait_until(is_first_turn_dropped, 60, "the nodes had dropped the first turn")
        time.sleep(4)
        result = cluster.run_command("timeline", "turns", timeline, "--archive", next((cluster.directory / "archive").iterdir()))
        if '"index":1,' not in result.stdout:
            raise SetupError(f"the archive lacks the first turn: stderr={result.stderr}")
        link = cluster.directory / f"mount-{3 if IS_CONTROL else 1}"
        link.unlink()
        link.symlink_to(link.name)
        status, body = cluster.post_request("record", {"limit": 1, "wait_ms": 10_000}, 2)
        return status == 200 and len(body["turns"]) == 1, f"expected the first turn, got status={status} error={body.get('error')}"


run_script(check_promise)
