"""The outcome of a tried call must be that of the sequential order, or the transaction must abort.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  credit = 0;
  paid = 0;
  stock = new Counter(0, { min: 0 });
  async refillAndCharge(peer: Ref<Peer>, isSequential: boolean) {
    await runAll(isSequential, [
      async () => { await peer.getBalance(); this.credit += 5; },
      async () => { if (this.credit < 5) throw new Error("declined"); this.credit -= 5; },
    ]);
  }
  async payAndVerify(peer: Ref<Peer>, isSequential: boolean) {
    await runAll(isSequential, [1, 2].map((cents) => async () => { const { paid } = this; await peer.getBalance(); this.paid = paid + cents; }));
    if (this.paid !== 3) throw new Error("underpaid");
  }
  addStock(count: number) { this.stock.add(count); }
  async tryEarlyFailure(peer: Ref<Peer>, isSequential: boolean) { return (await tryCall(getRef(this)).refillAndCharge(peer, isSequential)).ok; }
  async tryLostUpdate(peer: Ref<Peer>, isSequential: boolean) { return (await tryCall(getRef(this)).payAndVerify(peer, isSequential)).ok; }
  async tryBoundedCounter(peer: Ref<Peer>, isSequential: boolean) {
    return await runAll(isSequential, [
      async () => { await peer.getBalance(); return (await tryCall(getRef(this)).addStock(-1)).ok; },
      async () => (await tryCall(getRef(this)).addStock(1)).ok,
    ]);
  }"""
EXPECTED = {"tryEarlyFailure": True, "tryLostUpdate": True, "tryBoundedCounter": [False, True]}

run_script(lambda: check_sequential_results(MEMBERS, EXPECTED))
