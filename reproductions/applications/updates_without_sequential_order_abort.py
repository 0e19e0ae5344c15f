"""Concurrent functions whose updates commute must commit, also if the functions cannot run in sequence.

With --control the constant is declared first, and no function waits for the others.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

DECLARATION = "const fee = 5;"
MEMBERS = """
  total = 0;
  async payInCallbacks(peer: Ref<Peer>) {
    %s
    const payments = [1, 2, 3].map((cents) => {
      this.total += cents;
      return peer.deposit(cents).then(() => { this.total += fee; });
    });
    %s
    await Promise.all(payments);
    return this.total;
  }
  async payAfterBarrier(peer: Ref<Peer>) {
    const barrier = Promise.withResolvers<void>();
    this.total = 0;
    await Promise.all([1, 2, 3].map(async (cents) => {
      this.total += cents;
      await peer.deposit(cents);
      if (%s) barrier.resolve();
      await barrier.promise;
      this.total += 5;
    }));
    return this.total;
  }""" % ((DECLARATION, "", "true") if IS_CONTROL else ("", DECLARATION, "cents === 3"))


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        peer = cluster.fetch_result(cluster.root, "createPeer")
        replies = [cluster.call_method(cluster.root, method, peer) for method in ("payInCallbacks", "payAfterBarrier")]
        results = [reply.code or reply.result for reply in replies]
        return results == [21, 21], f"expected [21, 21], got {results}"


run_script(check_promise)
