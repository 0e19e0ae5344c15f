"""A job of release 0.4.0 has no reservation until its next step. The two deploys that the refusal recommends exchange its arguments.

Needs VATLINE_V4_BINARY. The control waits for a step of the job between the two deploys.
"""
import asyncio
import os

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, startJob, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 1000;
  points = 0;
  closeMonth(%s) { this.balance -= fee; this.points += bonusPoints; }
  getBalance() { return this.balance; }
}
export default class Bank extends Persistent {
  accounts: Ref<Account>[] = [];
  async createAccounts() { for (let index = 0; index < 4; index++) this.accounts.push(await create(Account, [])); }
  closeMonth() { return startJob(this, Account, "closeMonth", [%s], { maxPerSecond: 0.1 }); }
  listBalances() { return Promise.all(this.accounts.map((account) => account.getBalance())); }
}
"""
OLD_SOURCE = TEMPLATE % ("fee: number, bonusPoints: number", "3, 500")
NEW_SOURCE = TEMPLATE % ("bonusPoints: number, fee: number", "500, 3")


async def wait_for_visit(cluster, job):
    get_count = lambda: cluster.fetch_result(job, "getProgress", endpoint="query")
    progress = await get_count()
    for _ in range(150):
        if await get_count() != progress:
            return
        await asyncio.sleep(0.1)
    raise AssertionError("the job has made no visit within timeout=15 s")


async def check_product():
    async with start_cluster(OLD_SOURCE, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        await cluster.fetch_result(cluster.root, "createAccounts")
        job = await cluster.fetch_result(cluster.root, "closeMonth")
        await asyncio.sleep(0.5)
        await cluster.upgrade_binary()
        await cluster.run_command("upgrade", "finalize")
        await wait_for_visit(cluster, job)
        print("first attempt:", await cluster.deploy_source(NEW_SOURCE, requires_success=False))
        await cluster.deploy_source(OLD_SOURCE)
        if IS_CONTROL:
            await wait_for_visit(cluster, job)
        exit_code, _, _ = await cluster.deploy_source(NEW_SOURCE, requires_success=False)
        await wait_for_visit(cluster, job)
        balances = await cluster.fetch_result(cluster.root, "listBalances")
    return set(balances) <= {997, 1000}, f"expected a refused deploy or fee=3 for each account; got exit_code={exit_code}, balances={balances}"


run_script(check_product)
