"""Concurrent async functions must read from a local variable what they read in 0.2.0, or abort.

With --control the functions finish in the order in which they were called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  paid = 0;
  async #approve(peer: Ref<Peer>, callCount: number) {
    for (let index = 0; index < callCount; index++) await peer.getBalance();
  }
  async loadFeeLast(peer: Ref<Peer>, isControl: boolean) {
    let fee = 0;
    const payFee = async (callCount: number) => { await this.#approve(peer, callCount); this.paid += fee; };
    const loadFee = async () => { fee = 5 + await peer.getBalance(); };
    await Promise.all([payFee(isControl ? 2 : 3), payFee(2), loadFee()]);
    return this.paid;
  }
  fees: number[] = [];
  async logFees(peer: Ref<Peer>, isControl: boolean) {
    let fee = 0;
    const logFee = async (callCount: number) => { await this.#approve(peer, callCount); this.fees.push(fee); };
    const loadFee = async () => { fee = 5 + await peer.getBalance(); };
    await Promise.all([logFee(isControl ? 2 : 3), logFee(2), loadFee()]);
    return this.fees;
  }
  async reverseShares(peer: Ref<Peer>, isControl: boolean) {
    const shares = [40, 60];
    const payments = [isControl ? 1 : 2, 1].map(async (callCount, index) => {
      await this.#approve(peer, callCount);
      this.paid += shares[index];
      return shares[index];
    });
    shares.reverse();
    return await Promise.all(payments);
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"loadFeeLast": 10, "logFees": [5, 5], "reverseShares": [60, 40]}))
