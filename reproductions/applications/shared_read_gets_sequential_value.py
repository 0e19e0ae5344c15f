"""A function that only reads a local variable must get JavaScript's value or abort, also if the writer has run the same read.

With --control the writer does not run that read.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

READS = {"getter": "getFee()", "method": "pricing.getFee()", "conditional": "(fee > 0 ? 5 : 0)"}
METHOD = """
  async %s(peer: Ref<Peer>, isControl: boolean) {
    let fee = 0;
    const getFee = () => fee, pricing = { fee: 0, getFee() { return this.fee; } };
    this.charges = [];
    await runFinishingInReverse(peer, false, (amount) => {
      this.charges.push(100 * amount + (isControl && amount === 3 ? 0 : %s));
      if (amount === 3) { fee = 5; pricing.fee = 5; }
    });
    await peer.deposit(this.charges.reduce((sum, charge) => sum + charge));
  }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % ("charges: number[] = [];" + "".join(METHOD % item for item in READS.items())))
        results = {}
        for method in READS:
            peer = cluster.fetch_result(cluster.root, "createPeer")
            results[method] = cluster.call_method(cluster.root, method, peer, IS_CONTROL).code or cluster.fetch_result(peer, "getBalance")
        return set(results.values()) <= {610, "unawaited_call"}, f"expected balance=610 or unawaited_call, got {results}"


run_script(check_promise)
