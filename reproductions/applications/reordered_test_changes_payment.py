"""A payment whose amount depends on a reordered update must be that of the sequential order, or abort.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  stage = 0;
  playCount = 0;
  royalties = { ada: 0, bob: 0 };
  async payOnce(peer: Ref<Peer>, isSequential: boolean) {
    const getPrice = async () => { const cents = this.stage++ < 2 ? 100 : 0; await peer.getBalance(); this.stage++; return cents; };
    for (const cents of await runAll(isSequential, [getPrice, getPrice])) await peer.deposit(cents);
    return await peer.getBalance();
  }
  async payByTier(peer: Ref<Peer>, isSequential: boolean) {
    const playTwice = (artist: "ada" | "bob") => async () => {
      for (let index = 0; index < 2; index++) { this.royalties[artist] += this.playCount++ < 2 ? 10 : 5; await peer.getBalance(); }
    };
    await runAll(isSequential, [playTwice("ada"), playTwice("bob")]);
    return this.royalties;
  }"""

run_script(lambda: check_sequential_results(MEMBERS, {"payOnce": 100, "payByTier": {"ada": 20, "bob": 10}}))
