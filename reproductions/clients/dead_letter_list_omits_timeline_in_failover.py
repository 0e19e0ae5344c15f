"""`vatline dead-letters list` must list a committed dead letter or fail, also if it starts just after its leader has paused.

--control starts the command after the election.
--partition cuts all links between the nodes instead, so that the timeline has no leader while every node answers the command.
"""
from harness import *

SOURCE = """import { Persistent, getRef, send } from "vatline";
export default class Shop extends Persistent {
  order() { send(getRef(this)).payRoyalty(); }
  payRoyalty() { throw new Error("the payee is blocked"); }
}"""
IS_PARTITION = "--partition" in sys.argv


def check_promise():
    with Cluster(SOURCE, has_groups=IS_PARTITION) as cluster:
        cluster.move_object(cluster.root, [3, 2, 1])
        cluster.fetch_result(cluster.root, "order")
        timeline = cluster.locate_object(cluster.root)["timeline"]
        wait_until(lambda: cluster.run_json("dead-letters", "list", "--timeline", timeline), 10, "the dead letter was committed")
        if IS_PARTITION and not IS_CONTROL:
            set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop"
                               for sender in cluster.processes for recipient in cluster.processes if sender != recipient))
        else:
            cluster.processes[cluster.locate_object(cluster.root)["leader"]].send_signal(signal.SIGSTOP)
        if IS_CONTROL or IS_PARTITION:
            time.sleep(3)
        result = cluster.run_command("dead-letters", "list")
        return result.returncode != 0 or "payRoyalty" in result.stdout, (
            f"expected the dead letter or an error, got exit_status={result.returncode} stdout={result.stdout[-80:]!r} stderr={result.stderr!r}")


if IS_PARTITION:
    enter_network_namespace()
run_script(check_promise)
