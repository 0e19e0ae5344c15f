"""A call must succeed after a migration that records running balances next to a harmless local flag.

With --control the migration has no flag.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

MEMBERS = """
  balance = 0;
  balances: unknown[] = [];
  getBalances() { return this.balances; }"""
MIGRATION = """
  static version = 2;
  protected async migrate(fromVersion: number) {
    if (fromVersion < 2) {
      let hasChanged = false;
      this.balances = await runFinishingInReverse(await create(Peer, []), false, (amount) => {
        %s
        return this.balance += amount;
      });
    }
  }""" % ("" if IS_CONTROL else "hasChanged = true;")


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        cluster.deploy_source(SOURCE % (MEMBERS + MIGRATION))
        reply = cluster.call_method(cluster.root, "getBalances")
        return reply.result in ([1, 3, 6], [6, 5, 3]), f"expected [1, 3, 6] or [6, 5, 3], got {reply}"


run_script(check_promise)
