"""A correct step that depends on the version and on a stored value aborts every call.

With --control the two conditions are nested.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
OLD_SOURCE = "export class Item extends Persistent { isMember = false; percent = 5; }"
NEW_SOURCE = """export class Item extends Persistent {
  static version = 2; isMember = false; rate = 0;
  protected migrate(from: number) { if (from < 2 %s this.isMember) this.rate = (this as any).percent / 100; }
  getRate() { return this.rate; }
}""" % (") if (" if IS_CONTROL else "&&")


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(NEW_SOURCE + ROOT_SOURCE)
        reply = cluster.call_method(item, "getRate")
        return reply.result == 0, f"expected rate=0, got {reply}"


run_script(check_promise)
