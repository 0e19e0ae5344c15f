"""After a rollback, a stale nested property reaches the newer code.

With --control the step includes version 2.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
OLD_SOURCE = """export class Item extends Persistent {
  static version = %d; price: { cents: number } = { cents: 5 };
  pay() { this.price.cents++; }
}"""
NEW_SOURCE = """export class Item extends Persistent {
  static version = %d; price: { cents: number; mills?: number } = { cents: 5, mills: 50 }; currency = "";
  protected migrate(from: number) { this.currency = "USD"; if (from < %d) this.price.mills = 10 * this.price.cents; }
  getMills() { return this.price.mills; }
}"""


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE % 1 + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(NEW_SOURCE % (2, 2) + ROOT_SOURCE)
        cluster.fetch_result(item, "getMills")
        cluster.deploy_source(OLD_SOURCE % 2 + ROOT_SOURCE)
        expected = 60 if cluster.call_method(item, "pay").is_committed else 50
        if message := cluster.try_deploy(NEW_SOURCE % (3, 3 if IS_CONTROL else 2) + ROOT_SOURCE):
            return "stale" in message, f"the deploy was refused: {message}"
        reply = cluster.call_method(item, "getMills")
        return reply.result == expected or reply.code == "invalid_value", f"expected mills={expected}, a refusal or an abort, got {reply}"


run_script(check_promise)
