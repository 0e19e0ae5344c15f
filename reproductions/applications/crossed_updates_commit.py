"""Concurrent async functions that each update two locations once must match the sequential order, or abort.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  ada = 100;
  bob = 100;
  isClosed = false;
  pool = 0;
  async sweepAccounts(peer: Ref<Peer>, isSequential: boolean) {
    const sweep = (source: "ada" | "bob", target: "ada" | "bob") => async () => {
      const cents = this[source];
      this[source] -= cents;
      await peer.getBalance();
      this[target] += cents;
    };
    await runAll(isSequential, [sweep("ada", "bob"), sweep("bob", "ada")]);
    return [this.ada, this.bob];
  }
  async closePool(peer: Ref<Peer>, isSequential: boolean) {
    const contribute = async () => { if (this.isClosed) return; await peer.getBalance(); this.pool += 100; };
    const close = async () => { const cents = this.pool; this.isClosed = true; this.pool -= cents; await peer.deposit(cents); };
    await runAll(isSequential, [contribute, close]);
    return [this.pool, await peer.getBalance()];
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"sweepAccounts": [200, 0], "closePool": [0, 100]}))
