"""A local variable that concurrent async functions assign must end with its value in 0.2.0, or the call must abort.

With --control each function is awaited where it is called.
"""
from harness import IS_CONTROL, run_script
from sequential_order import check_sequential_results

MEMBERS = """
  amounts: number[] = [];
  async findSlowest(peer: Ref<Peer>, isControl: boolean) {
    let slowest = 0;
    await runFinishingInReverse(peer, isControl, (amount) => { slowest = amount; this.amounts.push(amount); });
    return slowest;
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"findSlowest": 3 if IS_CONTROL else 1}))
