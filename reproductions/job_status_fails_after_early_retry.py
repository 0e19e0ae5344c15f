"""The retry of a job's dead letter can be counted before the failure, so failedCount is -1 and `job run --wait` fails."""
import asyncio
import base64
import json
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, destroy } from "vatline";
export class Receipt extends Persistent {}
export class Account extends Persistent {
  isBlocked = true;
  closeAccount() { destroy(this); }
  unblockAccount() { this.isBlocked = false; }
  sendStatement() { if (this.isBlocked) throw new Error("the account is blocked"); }
}
export default class Bank extends Persistent {
  createAccount() { return create(Account, []); }
  async createReceipts(count: number) { for (let index = 0; index < count; index++) await create(Receipt, []); }
}
"""
RECEIPT_COUNT = 200_000


async def create_early_account(cluster):
    """Returns an account whose random id precedes those of most receipts. A job lists objects by id."""
    for _ in range(200):
        account = await cluster.fetch_result(cluster.root, "createAccount")
        if base64.urlsafe_b64decode(account["$ref"][4:8])[2] < 64:
            return account
        await cluster.fetch_result(account, "closeAccount")
    raise AssertionError("no account has a low id")


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        for _ in range(RECEIPT_COUNT // 5000):
            await cluster.fetch_result(cluster.root, "createReceipts", 5000)
        account = await create_early_account(cluster)
        job = {"$ref": (await cluster.read_json("job", "run", "Account", "sendStatement"))["job"]}
        deadline, letters = monotonic() + 40, []
        while not letters:
            assert monotonic() < deadline, "the job has left no dead letter"
            letters = await cluster.read_json("dead-letters", "list", "--timeline", 1)
        waiting = asyncio.create_task(cluster.run_command("job", "status", job["$ref"], "--wait", requires_success=False))
        if IS_CONTROL:
            await waiting
        await cluster.fetch_result(account, "unblockAccount")
        await cluster.run_command("dead-letters", "retry", 1, letters[0]["id"])
        reports = []
        while not reports or reports[-1] != {"status": "finished", "succeededCount": 1, "failedCount": 0}:
            assert monotonic() < deadline, f"the job has progress={reports[-1]}"
            reports.append(await cluster.fetch_result(job, "getProgress", endpoint="query"))
        exit_code, _, errors = await waiting
    lowest = min(reports, key=lambda report: report["failedCount"])
    assert IS_CONTROL or reports[0]["status"] == "running", "the job has finished before the retry"
    return lowest["failedCount"] >= 0, (
        f"expected failedCount of at least 0; got progress={json.dumps(lowest)}, and `job status --wait` has exit_code={exit_code}: {errors.strip().splitlines()[-1:]}")


run_script(check_product)
