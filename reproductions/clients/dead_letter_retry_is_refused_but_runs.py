"""A `vatline dead-letters retry` that is reported as refused must have no effect.

The followers are paused until the command has ended. --control pauses no node.
--short-pause resumes them after 1.2 s, while the command still runs. --discard discards the letter instead.
"""
import threading
from harness import *

SOURCE = """import { Persistent, getRef, send } from "vatline";
export default class Shop extends Persistent {
  isBlocked = true;
  paid = 0;
  order() { send(getRef(this)).payRoyalty(100); }
  payRoyalty(amount: number) { if (this.isBlocked) throw new Error("the payee is blocked"); this.paid += amount; }
  unblock() { this.isBlocked = false; }
  getPaid() { return this.paid; }
}"""


def check_promise():
    # The leader serves an operator only while it reaches the majority of some timeline, which nodes 4 and 5 provide.
    with Cluster(SOURCE, node_count=5) as cluster:
        def signal_followers(signal_number):
            for node_id in (2, 3):
                cluster.processes[node_id].send_signal(signal_number)

        def list_letters():
            return cluster.run_json("dead-letters", "list", "--timeline", timeline)

        cluster.move_object(cluster.root, [1, 2, 3])
        timeline = cluster.locate_object(cluster.root)["timeline"]
        cluster.fetch_result(cluster.root, "order")
        letter = wait_until(list_letters, 10, "the dead letter was committed")[0]
        cluster.fetch_result(cluster.root, "unblock")
        # With a paused seed, the command would reach the leader only after it has stepped down.
        config_path = cluster.cluster_directory / "client.json"
        config = json.loads(config_path.read_text())
        config_path.write_text(json.dumps({**config, "seeds": [seed for seed in config["seeds"] if seed["id"] == 1]}))
        if not IS_CONTROL:
            signal_followers(signal.SIGSTOP)
        if "--short-pause" in sys.argv:
            threading.Timer(1.2, signal_followers, [signal.SIGCONT]).start()
        result = cluster.run_command("dead-letters", "discard" if "--discard" in sys.argv else "retry", timeline, letter["id"])
        signal_followers(signal.SIGCONT)
        cluster.wait_until_healthy()
        time.sleep(2)
        letter_count, paid = len(list_letters()), cluster.fetch_result(cluster.root, "getPaid", endpoint="query")
        answer = (result.stderr or result.stdout).splitlines()[0]
        if letter_count != 0:
            raise SetupError(f"the leader did not propose the request: answer={answer!r}")
        return "refused" not in answer, f"expected success or a timeout, got {answer[:130]!r}, and later letter_count=0 paid={paid}"


run_script(check_promise)
