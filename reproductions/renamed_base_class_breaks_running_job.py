"""A deploy renames the base class over which a job is running. It is accepted, and the job never calls the remaining objects."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, startJob, type Ref } from "vatline";
export class BASE extends Persistent {
  visitCount = 0;
  sendStatement() { this.visitCount++; }
  getVisitCount() { return this.visitCount; }
}
export class SavingsAccount extends BASE {}
export default class Bank extends Persistent {
  accounts: Ref<SavingsAccount>[] = [];
  async createAccounts() { for (let index = 0; index < 20; index++) this.accounts.push(await create(SavingsAccount, [])); }
  closeMonth() { return startJob(this, BASE, "sendStatement", [], { maxPerSecond: 4 }); }
  listVisitCounts() { return Promise.all(this.accounts.map((account) => account.getVisitCount())); }
}
"""


async def check_product():
    async with start_cluster(TEMPLATE.replace("BASE", "Account")) as cluster:
        await cluster.fetch_result(cluster.root, "createAccounts")
        job = await cluster.fetch_result(cluster.root, "closeMonth")
        await asyncio.sleep(1)
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE.replace("BASE", "Account" if IS_CONTROL else "BankAccount"), requires_success=False)
        await cluster.run_command("job", "status", job["$ref"], "--wait", requires_success=False, timeout=15)
        progress = await cluster.fetch_result(job, "getProgress")
        visited_count = sum(await cluster.fetch_result(cluster.root, "listVisitCounts"))
    return visited_count == 20, f"expected visited_count=20; got visited_count={visited_count}, progress={progress} and exit_code={exit_code} {errors.strip()}"


run_script(check_product)
