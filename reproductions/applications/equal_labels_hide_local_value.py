"""A racing local value must be that of JavaScript or abort the call, also if a label omits it.

With --control the values enter the balance directly.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

EXPRESSIONS = {
    "postSmallRate": "Math.round(this.playCount++ * (net * 1e-9))",
    "postTemplate": 'Number(`${this.playCount++}:FEE`.replace(/\\w+/g, (word) => word === "FEE" ? String(net) : "id").slice(3))',
}
METHOD = """
  async %s(peer: Ref<Peer>) {
    let net = 0;
    this.balance = 0;
    const balances = await runFinishingInReverse(peer, false, (amount) => {
      if (amount > 1) net += 10 * amount; else net -= amount;
      const fee = %s;
      return this.balance += fee;
    });
    return [this.balance, balances];
  }"""


def check_promise():
    with Cluster(3) as cluster:
        methods = [METHOD % (name, "net" if IS_CONTROL else expression) for name, expression in EXPRESSIONS.items()]
        cluster.deploy_source(SOURCE % ("balance = 0; playCount = 1e9;" + "".join(methods)))
        peer = cluster.fetch_result(cluster.root, "createPeer")
        replies = {name: cluster.call_method(cluster.root, name, peer) for name in EXPRESSIONS}
        results = {name: reply.code or reply.result[0] for name, reply in replies.items()}
        return set(results.values()) <= {129, "unawaited_call"}, f"expected 129 or unawaited_call, got {results}"


run_script(check_promise)
