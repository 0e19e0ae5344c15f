"""`vatline dead-letters list` must be complete or fail, also if its seed has missed the addition of a node.

Node 1 is cut off from its peers, and the commands reach every node. The operator adds node 4, and new vats get dead letters.
Each command starts at a random seed, so several run. --control isolates no node.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

SOURCE = """import { Persistent, create, send } from "vatline";
export class Shop extends Persistent {
  payRoyalty() { throw new Error("the payee is blocked"); }
}
export default class Market extends Persistent {
  async openShop() { send(await create(Shop, [], { newVat: true })).payRoyalty(); }
}"""
LETTER_COUNT = 100
COMMAND_COUNT = 32


def check_promise():
    with Cluster(SOURCE, has_groups=True) as cluster:
        def add_node():
            return cluster.run_command("node", "add", "--no-start", "--id", 4, "--port", cluster.get_peer_port(4)).returncode == 0

        def count_letters(_=None):
            """Returns None if the command fails or warns."""
            result = cluster.run_command("dead-letters", "list", "--limit", 2 * LETTER_COUNT, "--json")
            return len(json.loads(result.stdout)) if result.returncode == 0 and not result.stderr else None

        if not IS_CONTROL:
            pairs = [pair for node_id in (2, 3, 4) for pair in ((1, node_id), (node_id, 1))]
            set_packet_rules(*(f"meta mark {BASE_GROUP_ID + sender} th dport {cluster.get_peer_port(recipient)} drop" for sender, recipient in pairs))
            time.sleep(2)
        wait_until(add_node, 90, "node 4 was announced")
        cluster.configure_node(4)
        cluster.start_node(4)
        time.sleep(3)
        for index in range(LETTER_COUNT):
            cluster.fetch_result(cluster.root, "openShop", node_id=2, id=f"shop-{index}")
        wait_until(lambda: count_letters() == LETTER_COUNT, 90, "one list had every letter")
        with ThreadPoolExecutor(8) as executor:
            counts = list(executor.map(count_letters, range(COMMAND_COUNT)))
    wrong_counts = [count for count in counts if count not in (None, LETTER_COUNT)]
    return not wrong_counts, f"expected {LETTER_COUNT} letters or a failure from each of {COMMAND_COUNT} commands, got wrong_counts={wrong_counts}"


enter_network_namespace()
run_script(check_promise)
