"""Concurrent async functions must match the sequential order or abort, also in values that are no sums.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  queue: string[] = [];
  owner = "";
  stage = 0;
  invoices: { cents: number }[] = [];
  async pushInOrder(peer: Ref<Peer>, isSequential: boolean) {
    await runAll(isSequential, [async () => { await peer.getBalance(); this.queue.push("ada"); }, async () => { this.queue.push("bob"); }]);
    return this.queue;
  }
  async assignInOrder(peer: Ref<Peer>, isSequential: boolean) {
    await runAll(isSequential, [async () => { await peer.getBalance(); this.owner = "ada"; }, async () => { this.owner = "bob"; }]);
    return this.owner;
  }
  async storeInvoices(peer: Ref<Peer>, isSequential: boolean) {
    const createInvoice = async () => { const cents = this.stage++ < 2 ? 100 : 0; await peer.getBalance(); this.stage++; return { cents }; };
    return this.invoices = await runAll(isSequential, [createInvoice, createInvoice]);
  }"""
EXPECTED = {"pushInOrder": ["ada", "bob"], "assignInOrder": "bob", "storeInvoices": [{"cents": 100}, {"cents": 0}]}

run_script(lambda: check_sequential_results(MEMBERS, EXPECTED))
