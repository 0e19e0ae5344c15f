"""Concurrent async functions that have no race, and that 0.2.0 commits, must commit.

With --control the functions finish in the order in which they were called.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

MEMBERS = """
  paid = 0;
  balances: number[] = [];
  receiveNotice(_key: string) {}
  async payInBatches(peer: Ref<Peer>, isControl: boolean) {
    let batch: number[] = [];
    const flushBatch = async () => {
      const amounts = batch;
      batch = [];
      for (const cents of amounts) await peer.deposit(cents);
      this.balances.push(this.paid += amounts.length);
    };
    const flushes: Promise<void>[] = [];
    for (const cents of [1, 2, 3]) if (batch.push(cents) === 2 && !isControl) flushes.push(flushBatch());
    await Promise.all([...flushes, flushBatch()]);
  }
  async sendRandomKeys(peer: Ref<Peer>, isControl: boolean) {
    await Promise.all(["ada", "bob"].map(async (name) => {
      if (name === "ada" && !isControl) await peer.getBalance();
      send(getRef(this)).receiveNotice(`${name}-${crypto.randomUUID()}`);
    }));
  }
  async sendWithJitter(peer: Ref<Peer>, isControl: boolean) {
    await Promise.all([1, 2].map(async (days) => {
      if (days === 1 && !isControl) await peer.getBalance();
      send(getRef(this), { delayMs: Math.floor((days + Math.random()) * 86_400_000) }).receiveNotice("");
    }));
  }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        peer = cluster.fetch_result(cluster.root, "createPeer")
        codes = {method: cluster.call_method(cluster.root, method, peer, IS_CONTROL).code for method in ("payInBatches", "sendRandomKeys", "sendWithJitter")}
        return not any(codes.values()), f"expected no error, got codes={codes}"


run_script(check_promise)
