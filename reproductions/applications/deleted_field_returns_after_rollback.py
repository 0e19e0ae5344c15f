"""A deleted field returns after a rollback.

With --control the object is not called during the rollback.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
OLD_SOURCE = "export class Item extends Persistent { name = ''; getName() { return this.name; } }"
NEW_SOURCE = """export class Item extends Persistent {
  name = ""; credit?: number = 100; %s
  redeem() { const credit = this.credit ?? 0; delete this.credit; return credit; }
}"""


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(NEW_SOURCE % "" + ROOT_SOURCE)
        cluster.fetch_result(item, "redeem")
        cluster.deploy_source(OLD_SOURCE + ROOT_SOURCE)
        if not IS_CONTROL:
            cluster.fetch_result(item, "getName")
        cluster.deploy_source(NEW_SOURCE % "static version = 2; protected migrate() { this.credit = this.credit; }" + ROOT_SOURCE)
        reply = cluster.call_method(item, "redeem")
        return reply.result == 0, f"expected credit=0, got {reply}"


run_script(check_promise)
