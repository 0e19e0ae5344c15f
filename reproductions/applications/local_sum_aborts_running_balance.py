"""A running balance must commit next to a local sum that two statements update.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  balance = 0;
  async postAmounts(peer: Ref<Peer>, isControl: boolean) {
    let net = 0;
    const balances = await runFinishingInReverse(peer, isControl, (amount) => {
      if (amount > 1) net += amount; else net -= amount;
      return this.balance += amount;
    });
    return [balances, net];
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"postAmounts": [[1, 3, 6], 4]}, allows_abort=False))
