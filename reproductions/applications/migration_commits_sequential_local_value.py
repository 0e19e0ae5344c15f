"""A race on a local variable within `migrate` must give the values of JavaScript or abort.

With --control an ordinary call runs the same code.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

MEMBERS = """
  balance = 0;
  balances: number[] = [];
  async postFees() {
    let net = 0;
    this.balances = await runFinishingInReverse(await create(Peer, []), false, (amount) => {
      if (amount > 1) net += 10 * amount; else net -= amount;
      return this.balance += net;
    }) as number[];
    return this.balance;
  }
  getBalance() { return this.balance; }"""
MIGRATION = """
  static version = 2;
  protected async migrate(fromVersion: number) { if (fromVersion < 2) await this.postFees(); }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        if not IS_CONTROL:
            cluster.deploy_source(SOURCE % (MEMBERS + MIGRATION))
        reply = cluster.call_method(cluster.root, "postFees") if IS_CONTROL else cluster.call_method(cluster.root, "getBalance", endpoint="query")
        result = reply.code or reply.result
        return result in (129, "unawaited_call"), f"expected 129 or unawaited_call, got {result}"


run_script(check_promise)
