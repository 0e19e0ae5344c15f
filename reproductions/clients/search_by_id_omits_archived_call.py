"""`vatline record --id ID --since TIME` must list a call that only the archive has, also if a node has another call with that id.

Two accounts use one id, and the nodes' records expire in between. --control names the first account.
"""
import base64
import os

from harness import IS_CONTROL, Cluster, run_script, wait_until

CONFIGURATION = """[storage]
checkpoint_interval = "200ms"
[replication]
history_bytes = 1048576
[record]
max_bytes = 1048576
[archive]
location = "$DIRECTORY/archive"
upload_interval = "200ms"
"""
SOURCE = """import { Persistent, create } from "vatline";
export class Account extends Persistent {
  note = "";
  setNote(note: string) { this.note = note; }
}
export default class Bank extends Persistent {
  openAccount() { return create(Account, []); }
}"""


def check_promise():
    with Cluster(SOURCE, configuration=CONFIGURATION) as cluster:
        def expire_first_call():
            for _ in range(20):
                cluster.fetch_result(second_account, "setNote", base64.b64encode(os.urandom(50_000)).decode())
            timeline = cluster.locate_object(cluster.root)["timeline"]
            outputs = [cluster.run_command("timeline", "turns", timeline, "--node", node_id) for node_id in cluster.processes]
            return all(output.returncode == 0 and "order-1" not in output.stdout for output in outputs)

        first_account, second_account = (cluster.fetch_result(cluster.root, "openAccount") for _ in range(2))
        cluster.fetch_result(first_account, "setNote", "first", id="order-1")
        wait_until(expire_first_call, 90, "the first call had expired on every node")
        wait_until(lambda: cluster.run_command("record", first_account, "--id", "order-1").returncode == 0, 60, "the archive had the first call")
        cluster.fetch_result(second_account, "setNote", "second", id="order-1")
        calls = cluster.run_json("record", *[first_account] * IS_CONTROL, "--id", "order-1", "--since", "1h")
    notes = [call["arguments"][0] for call in calls]
    expected = ["first"] if IS_CONTROL else ["first", "second"]
    return notes == expected, f"expected notes={expected}, got notes={notes} with exit_status=0"


run_script(check_promise)
