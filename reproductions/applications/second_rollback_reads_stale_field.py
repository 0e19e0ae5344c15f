"""A second rollback reads the field that the first left stale.

With --control the object is called between the rollbacks.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
OLD_SOURCE = "export class Item extends Persistent { static version = %d; cents = 5; pay() { this.cents++; } }"
NEW_SOURCE = """export class Item extends Persistent {
  static version = %d; cents = 5; mills = 50; %s
  protected migrate(from: number) { %s this.mills = 10 * this.cents; }
  getMills() { return this.mills; }
}"""


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE % 1 + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(NEW_SOURCE % (2, "", "if (from < 2)") + ROOT_SOURCE)
        cluster.fetch_result(item, "getMills")
        cluster.deploy_source(OLD_SOURCE % 2 + ROOT_SOURCE)
        expected = 60 if cluster.call_method(item, "pay").is_committed else 50
        cluster.deploy_source(NEW_SOURCE % (3, "fee = 0;", "if (from < 3)") + ROOT_SOURCE)
        if IS_CONTROL:
            cluster.fetch_result(item, "getMills")
        if message := cluster.try_deploy(NEW_SOURCE % (3, "", "if (from < 2)") + ROOT_SOURCE):
            return "stale" in message, f"the deploy was refused: {message}"
        reply = cluster.call_method(item, "getMills")
        return reply.result == expected or reply.code == "invalid_value", f"expected mills={expected}, a refusal or an abort, got {reply}"


run_script(check_promise)
