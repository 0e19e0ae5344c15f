"""A map lookup returns a queued write that a call has already replaced.

With --control the call is direct.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
SOURCE = """export class Item extends Persistent {
  totals = new PersistentMap<string, number>();
  async open() { if (!await this.totals.has("ada")) this.totals.set("ada", 1); }
  async credit(amount: number) { this.totals.set("ada", (await this.totals.get("ada") ?? 0) + amount); }
  async run() { await Promise.all([this.open(), %s.credit(10), this.credit(100)]); return await this.totals.get("ada"); }
}""" % ("this" if IS_CONTROL else "getRef(this)")


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE + ROOT_SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        reply = cluster.call_method(item, "run")
        return reply.result == 111 or reply.code == "unawaited_call", f"expected total=111 or an abort, got {reply}"


run_script(check_promise)
