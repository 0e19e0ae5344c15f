"""Concurrent async functions that share a local cache or maximum must commit their ids and balances.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  lastId = 0;
  issueIds(peer: Ref<Peer>, isControl: boolean) {
    const rates = new Map<string, number>();
    return runFinishingInReverse(peer, isControl, async () => {
      if (!rates.has("euro")) rates.set("euro", await peer.getBalance());
      return ++this.lastId;
    });
  }
  balance = 0;
  async postAmounts(peer: Ref<Peer>, isControl: boolean) {
    let maximum = 0;
    const balances = await runFinishingInReverse(peer, isControl, (amount) => {
      if (amount > maximum) maximum = amount;
      return this.balance += amount;
    });
    return [balances, maximum];
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"issueIds": [1, 2, 3], "postAmounts": [[1, 3, 6], 3]}, allows_abort=False))
