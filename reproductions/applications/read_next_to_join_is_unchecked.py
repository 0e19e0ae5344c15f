"""A read must see the writes that precede it in sequential order, also just before or after its function's caller resumes.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

MEMBERS = """
  price = 100;
  paid = 0;
  async readBetweenJoins(peer: Ref<Peer>, isSequential: boolean) {
    const payPeer = async (cents: number) => { await peer.deposit(cents); this.paid += cents; };
    const first = isSequential ? await payPeer(1) : payPeer(1), second = isSequential ? await payPeer(2) : payPeer(2);
    await first;
    const { paid } = this;
    await second;
    return paid;
  }
  async readBeforeJoin(peer: Ref<Peer>, isSequential: boolean) {
    const sellAndReprice = async () => {
      const [charged] = await runAll(isSequential, [async () => { await peer.getBalance(); return this.price; }, async () => this.price = 500]);
      return { charged, price: this.price };
    };
    return await runAll(isSequential, [sellAndReprice]);
  }"""
EXPECTED = {"readBetweenJoins": 3, "readBeforeJoin": [{"charged": 100, "price": 500}]}

run_script(lambda: check_sequential_results(MEMBERS, EXPECTED))
