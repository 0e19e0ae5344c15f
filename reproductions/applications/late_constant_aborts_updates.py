"""Concurrent async functions whose updates commute must commit, also if they use a constant that is declared after their start.

With --control the constant is declared first.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

DECLARATION = "const fee = 5;"
MEMBERS = """
  total = 0;
  async payAll(peer: Ref<Peer>) {
    %s
    const payments = [1, 2, 3].map(async (cents) => {
      this.total += cents;
      await peer.deposit(cents);
      this.total += fee;
    });
    %s
    await Promise.all(payments);
    return this.total;
  }""" % ((DECLARATION, "") if IS_CONTROL else ("", DECLARATION))


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        reply = cluster.call_method(cluster.root, "payAll", cluster.fetch_result(cluster.root, "createPeer"))
        return reply.result == 21, f"expected 21, got {reply}"


run_script(check_promise)
