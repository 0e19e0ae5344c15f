"""A deploy adds an optional parameter to a running job's method, and the next one renames it. That is accepted, and the queued visits become dead letters."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, startJob, type Ref } from "vatline";
export class Account extends Persistent {
  visitCount = 0;
  closeMonth(fee: number%s) {
    for (let index = 0; index < 500_000; index++) fee = (fee * 31 + index) %% 1000;
    this.visitCount++;
  }
  getVisitCount() { return this.visitCount; }
}
export default class Bank extends Persistent {
  accounts: Ref<Account>[] = [];
  async createAccounts(count: number) { while (count--) this.accounts.push(await create(Account, [])); }
  closeMonth() { return startJob(this, Account, "closeMonth", [3]); }
  listVisitCounts() { return Promise.all(this.accounts.map((account) => account.getVisitCount())); }
}
"""
ACCOUNT_COUNT = 600


async def check_product():
    async with start_cluster(TEMPLATE % "") as cluster:
        await cluster.fetch_result(cluster.root, "createAccounts", ACCOUNT_COUNT)
        job = await cluster.fetch_result(cluster.root, "closeMonth")
        get_progress = lambda: cluster.fetch_result(job, "getProgress", endpoint="query")
        await cluster.deploy_source(TEMPLATE % ", note?: string")
        progress = await get_progress()
        assert progress["status"] == "running", "the job has ended before the deploy"
        while await get_progress() == progress:
            await asyncio.sleep(0.05)
        exit_code, _, _ = await cluster.deploy_source(TEMPLATE % (", note?: string" if IS_CONTROL else ", comment?: string"), requires_success=False)
        assert (await get_progress())["status"] == "running", "the job has ended before the second deploy"
        await cluster.run_command("job", "status", job["$ref"], "--wait", requires_success=False, timeout=45)
        progress = await get_progress()
        visited_count = sum(await cluster.fetch_result(cluster.root, "listVisitCounts"))
        print(" ".join((await cluster.run_command("dead-letters", "list", requires_success=False))[1].split())[:700])
    return visited_count == ACCOUNT_COUNT, f"expected visited_count={ACCOUNT_COUNT}; got visited_count={visited_count}, progress={progress} and exit_code={exit_code}"


run_script(check_product)
