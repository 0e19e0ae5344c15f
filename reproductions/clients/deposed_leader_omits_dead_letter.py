"""`vatline dead-letters list` must be complete or fail, also if an isolated leader has not noticed its successor.

The successor commits a dead letter and is killed. The old leader has a high `missed_heartbeat_count`, so it keeps its role. --control restarts it.
"""
import time

from harness import IS_CONTROL, Cluster, enter_network_namespace, run_script, wait_until

SOURCE = """import { Persistent, create, send } from "vatline";
export class Shop extends Persistent {
  sellLicense() { send(this).payRoyalty(); }
  payRoyalty() { throw new Error("the payee is blocked"); }
}
export default class Market extends Persistent {
  async openShop() { return await create(Shop, [], { newVat: true }); }
}"""


def check_promise():
    with Cluster(SOURCE, node_count=5, has_groups=True) as cluster:
        def count_letters():
            """Returns None if the command fails."""
            result = cluster.run_command("dead-letters", "list")
            return result.stdout.count("the payee is blocked") if result.returncode == 0 else None

        cluster.stop_node(3)
        with open(cluster.get_node_directory(3) / "node.toml", "a") as configuration:
            configuration.write("[replication]\nmissed_heartbeat_count = 200\n")
        cluster.start_node(3)
        cluster.wait_until_healthy()
        shop = cluster.fetch_result(cluster.root, "openShop")
        cluster.move_object(shop, [3, 4, 5])
        timeline = cluster.locate_object(shop)["timeline"]
        # No other timeline may lose its majority, since that alone fails the command.
        for other in range(cluster.run_json("status")["timeline_count"]):
            if other != timeline:
                cluster.move_object(other, [1, 2, 5])
        time.sleep(2)
        cluster.isolate_node(3)
        cluster.fetch_result(shop, "sellLicense", id="sale-1", node_id=1)
        wait_until(count_letters, 30, "the successor had listed the letter")
        cluster.stop_node(cluster.locate_object(shop)["leader"])
        if IS_CONTROL:
            cluster.stop_node(3)
            cluster.start_node(3)
        count = count_letters()
        return count != 0, f"expected 1 letter or a failure, got count={count}"


enter_network_namespace()
run_script(check_promise)
