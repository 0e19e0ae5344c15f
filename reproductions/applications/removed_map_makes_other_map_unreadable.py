"""Removing one map makes the enum flags in an unrelated map unreadable.

With --control the map stays.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
SOURCE = """enum Access { Read = 1, Write = 2 }
export class Item extends Persistent {
  %s grants = new PersistentMap<string, Access>();
  grant() { this.grants.set("ada", Access.Read | Access.Write); }
  async getAccess() { return await this.grants.get("ada"); }
}"""
OLD_SOURCE = SOURCE % "notes = new PersistentMap<string, string>();"


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(OLD_SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.fetch_result(item, "grant")
        cluster.deploy_source((OLD_SOURCE if IS_CONTROL else SOURCE % "") + ROOT_SOURCE)
        reply = cluster.call_method(item, "getAccess")
        return reply.result == 3, f"expected access=3, got {reply}"


run_script(check_promise)
