"""A transfer from an account to itself changes two copies of one entry. The debit is silently lost if both copies also get one equal change."""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Bank extends Persistent {
  accounts = new PersistentMap<string, { balance: number; updatedAt: number; revision: number }>();
  openAccount(name: string) { this.accounts.set(name, { balance: 100, updatedAt: 0, revision: 0 }); }
  async transfer(fromName: string, toName: string, amount: number, setsTime: boolean) {
    const from = (await this.accounts.get(fromName))!;
    const to = (await this.accounts.get(toName))!;
    from.balance -= amount;
    to.balance += amount;
    if (setsTime) from.updatedAt = to.updatedAt = Date.now();
    this.accounts.set(fromName, { ...from, revision: from.revision + 1 });
    this.accounts.set(toName, { ...to, revision: to.revision + 1 });
  }
  async getBalance(name: string) { return (await this.accounts.get(name))!.balance; }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        await cluster.fetch_result(cluster.root, "openAccount", "ann")
        reply = await cluster.send_until_final(cluster.root, "transfer", "ann", "ann", 30, not IS_CONTROL)
        balance = await cluster.fetch_result(cluster.root, "getBalance", "ann")
    return balance == 100, f"expected invalid_value or balance=100; got balance={balance} after {reply}"


run_script(check_product)
