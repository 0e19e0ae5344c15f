"""A program whose use of local variables has one outcome in JavaScript must commit that outcome, or abort.

With --control the functions finish in the order in which they were called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  statements: { name: string; share: number; currency?: string }[] = [];
  bids: { cents: number; hasWon: boolean }[] = [];
  async #approve(peer: Ref<Peer>, isSlow: boolean) {
    await peer.getBalance();
    if (isSlow) await peer.getBalance();
  }
  async takeShares(peer: Ref<Peer>, isControl: boolean) {
    const shares = [60, 35, 5];
    const payments = ["ada", "bob"].map(async (name) => {
      const share = shares.shift() ?? 0;
      await this.#approve(peer, name === "ada" && !isControl);
      this.statements.push({ name, share, currency });
    });
    const currency = "EUR", fee = shares.shift() ?? 0;
    await Promise.all(payments);
    this.statements.push({ name: "fee", share: fee });
    return Object.fromEntries(this.statements.map(({ name, share }) => [name, share]));
  }
  async sortShares(peer: Ref<Peer>, isControl: boolean) {
    const shares = [40, 60];
    this.statements = [];
    const payments = ["ada", "bob"].map(async (name, index) => {
      await this.#approve(peer, name === "ada" && !isControl);
      this.statements.push({ name, share: shares[index] });
    });
    shares.sort((first, second) => second - first);
    await Promise.all(payments);
    return Object.fromEntries(this.statements.map(({ name, share }) => [name, share]));
  }
  async closeAuction(peer: Ref<Peer>, isControl: boolean) {
    let highest = 0;
    await Promise.all([20, 30, 10].map(async (cents) => {
      highest = Math.max(highest, cents);
      await this.#approve(peer, cents === 20 && !isControl);
      this.bids.push({ cents, hasWon: cents === highest });
    }));
    return Object.fromEntries(this.bids.map(({ cents, hasWon }) => [cents, hasWon]));
  }"""
EXPECTED = {"takeShares": {"ada": 60, "bob": 35, "fee": 5}, "sortShares": {"ada": 60, "bob": 40},
            "closeAuction": {"10": False, "20": False, "30": True}}

run_script(lambda: check_sequential_results(MEMBERS, EXPECTED))
