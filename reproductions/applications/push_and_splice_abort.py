"""Concurrent async functions that each add their id to a list and remove it again must commit.

With --control each function is awaited where it is called.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

MEMBERS = """
  pendingIds: number[] = [];
  async payAll(peer: Ref<Peer>, isSequential: boolean) {
    await runAll(isSequential, [1, 2, 3].map((id) => async () => {
      this.pendingIds.push(id);
      await peer.deposit(id);
      this.pendingIds.splice(this.pendingIds.indexOf(id), 1);
    }));
    return this.pendingIds;
  }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        reply = cluster.call_method(cluster.root, "payAll", cluster.fetch_result(cluster.root, "createPeer"), IS_CONTROL)
        return reply.result == [], f"expected [], got {reply}"


run_script(check_promise)
