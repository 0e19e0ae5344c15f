"""`migrate` reads a method in place of an optional field that is undefined.

With --control the method has another name.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
OLD_SOURCE = "export class Item extends Persistent { isSold?: boolean; }"
NEW_SOURCE = """export class Item extends Persistent {
  static version = 2; status = "free";
  protected migrate() { const old = this as any; this.status = old.isSold ? "sold" : "free"; delete old.isSold; }
  %s() { return this.status === "sold"; }
  getStatus() { return this.status; }
}""" % ("hasBuyer" if IS_CONTROL else "isSold")


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(NEW_SOURCE + ROOT_SOURCE)
        reply = cluster.call_method(item, "getStatus")
        return reply.result == "free", f"expected status=free, got {reply}"


run_script(check_promise)
