"""A large call that is within the CPU limit must commit, also if its functions share a local cache.

With --control the functions use no cache. ITERATION_COUNT depends on the speed of the machine.
"""
import os
import time

from harness import IS_CONTROL, Cluster, run_script

ITERATION_COUNT = int(os.environ.get("ITERATION_COUNT", 250))
SOURCE = """
export class Payee extends Persistent {
  balance = 0;
  approve() {}
  deposit(cents: number) { this.balance += cents; }
}
export default class Root extends Persistent {
  payees = new PersistentList<Ref<Payee>>();
  ledger = new PersistentList<number[]>();
  total = 0; tax = 0; net = 0; fee = 0; profit = 0; reserve = 0; dividend = 0;
  async addPayees(count: number) { for (let index = 0; index < count; index++) await this.payees.append(await create(Payee, [])); }
  async payAll(iterationCount: number, isControl: boolean) {
    const rates = new Map<number, number>();
    await Promise.all((await this.payees.slice()).map(async (payee, index) => {
      if (index % 2 === 0) await payee.approve();
      await payee.deposit(1);
      if (!isControl && !rates.has(index % 3)) rates.set(index % 3, 1 + index % 3);
      let share = (rates.get(index % 3) ?? 1 + index % 3) + index;
      for (let step = 0; step < iterationCount; step++) share = (share * 31 + step) % 1009;
      await this.ledger.append([index, this.total += share]);
    }));
    this.tax = this.total / 5;
    this.net = this.total - this.tax;
    this.fee = this.net / 10;
    this.profit = this.net - this.fee;
    this.reserve = this.profit / 2;
    this.dividend = this.profit - this.reserve;
    return this.total;
  }
}"""


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE)
        for _ in range(4):
            cluster.fetch_result(cluster.root, "addPayees", 10_000)
        start_time = time.monotonic()
        reply = cluster.call_method(cluster.root, "payAll", ITERATION_COUNT, IS_CONTROL, timeout=120)
        abandoned_count = cluster.read_log(1).count("abandoning a thread")
        return reply.is_committed, f"expected a commit, got {reply} after {time.monotonic() - start_time:.0f} s, abandoned_count={abandoned_count}"


run_script(check_promise)
