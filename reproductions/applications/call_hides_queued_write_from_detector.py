"""A call's write hides a missed map write from the race detector.

With --control there is no call through a reference.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
SOURCE = """export class Item extends Persistent {
  totals = new PersistentMap<string, number>();
  fail() { this.totals.set("ada", 1); throw new Error("refused"); }
  async reset() { this.totals.set("ada", 1000); }
  async credit(amount: number) { this.totals.set("ada", (await this.totals.get("ada") ?? 0) + amount); }
  async run() { await Promise.all([%s, this.credit(10), this.reset()]); return await this.totals.get("ada"); }
}""" % ("0" if IS_CONTROL else "tryCall(getRef(this)).fail()")


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        reply = cluster.call_method(item, "run")
        return reply.result in (1000, 1010) or reply.code == "unawaited_call", f"expected total>=1000 or an abort, got {reply}"


run_script(check_promise)
