"""`vatline record --id ID --since TIME` must fail if the record lacks turns that may be after TIME, and list every call otherwise.

Two accounts use one id, and the first call expires on all nodes. --control adds an archive. So does --isolated-seed, which also
cuts node 1 off before the first call.
"""
import base64
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, enter_network_namespace, run_script

HAS_ISOLATED_SEED = "--isolated-seed" in sys.argv
CONFIGURATION = '[storage]\ncheckpoint_interval = "200ms"\n[replication]\nhistory_bytes = 1048576\n[record]\nmax_bytes = 1048576\n'
ARCHIVE_CONFIGURATION = '[archive]\nlocation = "$DIRECTORY/archive"\nupload_interval = "200ms"\n'
SOURCE = """import { Persistent, create } from "vatline";
export class Account extends Persistent {
  note = "";
  setNote(note: string) { this.note = note; }
}
export default class Bank extends Persistent {
  openAccount() { return create(Account, []); }
}"""


def check_promise():
    configuration = CONFIGURATION + ARCHIVE_CONFIGURATION * (IS_CONTROL or HAS_ISOLATED_SEED)
    with Cluster(SOURCE, configuration=configuration, has_groups=True) as cluster:
        def search_calls(_):
            result = cluster.run_command("record", "--id", "order-1", "--since", "1h", "--json")
            print(result.stderr[:300], end="")
            return result.returncode, result.stdout.count('"setNote"')

        cluster.move_object(cluster.root, [2, 3, 1])
        first_account, second_account = (cluster.fetch_result(cluster.root, "openAccount") for _ in range(2))
        if HAS_ISOLATED_SEED and not IS_CONTROL:
            cluster.isolate_node(1)
        cluster.fetch_result(first_account, "setNote", "first", id="order-1", node_id=2)
        for _ in range(150):
            cluster.fetch_result(second_account, "setNote", base64.b64encode(os.urandom(50_000)).decode(), node_id=2)
            time.sleep(0.03)
        cluster.fetch_result(second_account, "setNote", "second", id="order-1", node_id=2)
        with ThreadPoolExecutor(4) as executor:
            results = set(executor.map(search_calls, range(12)))
    is_correct = results == {(0, 2)} if IS_CONTROL else all(exit_status or call_count == 2 for exit_status, call_count in results)
    return is_correct, f"expected 2 calls or a failure, got (exit_status, call_count)={sorted(results)}"


enter_network_namespace()
run_script(check_promise)
