"""Functions that fill a local cache must commit, also if a callback of `replace` returns their running balance.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  balance = 0;
  async fillTemplates(peer: Ref<Peer>, isControl: boolean) {
    const templates = new Map<string, string>();
    return await runFinishingInReverse(peer, isControl, (amount) => {
      if (!templates.has("receipt")) templates.set("receipt", "balance: #");
      const balance = this.balance += amount;
      return templates.get("receipt")!.replace("#", () => String(balance));
    });
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"fillTemplates": ["balance: 1", "balance: 3", "balance: 6"]}, allows_abort=False))
