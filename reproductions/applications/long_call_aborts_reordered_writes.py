"""A call within the limits must commit its ids, although its traced replay exceeds them.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  lastId = 0;
  issueIds(peer: Ref<Peer>, isControl: boolean) {
    const rows: object[] = [];
    return runFinishingInReverse(peer, isControl, () => {
      for (let index = 0; index < 400000; index++) rows.push({ index, columns: [index] });
      return ++this.lastId;
    });
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"issueIds": [1, 2, 3]}, allows_abort=False))
