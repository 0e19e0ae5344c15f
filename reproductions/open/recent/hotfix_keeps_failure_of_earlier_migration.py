#!/usr/bin/env python3
"""A call uses two accounts whose migration throws, one of them slowly. A hotfix corrects it while the call waits for the slow upgrade. No node fails.

With the code of the hotfix, the call must not get the exception that only the earlier code has.
In the control, the hotfix precedes the call. ENDPOINT=query sends queries, and PAUSES=0 omits `migration pause`.
"""
import asyncio
import os

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

SOURCE = """
import { Persistent, create, tryCall, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 5;
  constructor(public iterationCount: number) { super(); }
  /* MIGRATION */
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  lastReport: string[] = [];
  createAccount(iterationCount: number) { return create(Account, [iterationCount], { newVat: true }); }
  runLoop(iterationCount: number) { for (let index = 0; index < iterationCount; index++); }
  async computeReport(accounts: Ref<Account>[]) {
    const report = ["code=CODE_NAME"];
    for (const account of accounts) {
      const outcome = await tryCall(account).getBalance();
      report.push(outcome.ok ? `balance=${outcome.value}` : outcome.error.message);
    }
    return report;
  }
  async storeReport(accounts: Ref<Account>[]) { this.lastReport = await this.computeReport(accounts); return this.lastReport; }
  getLastReport() { return this.lastReport; }
}
"""
ENDPOINT, PAUSES, MIGRATION_SECONDS = os.environ.get("ENDPOINT", "call"), os.environ.get("PAUSES", "1") == "1", 1.2
MESSAGE = "exception of the faulty migration"
CORRECT_BODY = "const iterationCount = this.iterationCount; for (let index = 0; index < iterationCount; index++); this.balance += 1;"
VALID_RESULTS = [["code=hotfix", "balance=6", "balance=6"], ["code=faulty", MESSAGE, MESSAGE]]


def build_source(code_name, body):
    migration = f"static version = 2;\n  protected migrate(fromVersion: number) {{ {body} }}" if body else ""
    return SOURCE.replace("/* MIGRATION */", migration).replace("CODE_NAME", code_name)


async def check_product():
    cluster = await create_cluster(build_source("first", None), 3)

    async def deploy_code(code_name, body, *options):
        (path := WORK_DIRECTORY / "application.ts").write_text(build_source(code_name, body))
        await cluster.run_command("deploy", path, "--check-limit", 0, *options)

    loop_seconds = min([(await cluster.send_call(cluster.root, "runLoop", 10_000_000)).latency for _ in range(3)])
    accounts = [await cluster.fetch_result(cluster.root, "createAccount", count) for count in (0, int(10_000_000 * MIGRATION_SECONDS / loop_seconds))]
    method = "storeReport" if ENDPOINT == "call" else "computeReport"
    send_report = lambda: cluster.send_call(cluster.root, method, accounts, endpoint=ENDPOINT, timeout=30)
    await deploy_code("faulty", f'{CORRECT_BODY} if (this.balance > 0) throw new Error("{MESSAGE}");')
    if PAUSES:
        await cluster.run_command("migration", "pause")
    await asyncio.sleep(2 * MIGRATION_SECONDS)
    reply = await send_report()
    assert reply.result == VALID_RESULTS[1], f"the migration has not failed: {reply}"
    if IS_CONTROL:
        await deploy_code("hotfix", CORRECT_BODY, "--hotfix")
    report = asyncio.create_task(send_report())
    if not IS_CONTROL:
        # The slow upgrade takes the last MIGRATION_SECONDS of the call.
        await asyncio.sleep(max(0.1, reply.latency - 0.6 * MIGRATION_SECONDS))
        await deploy_code("hotfix", CORRECT_BODY, "--hotfix")
        assert not report.done(), f"the call has ended before the hotfix: {report.result()}"
    reply = await report
    stored = await cluster.fetch_result(cluster.root, "getLastReport")
    print("a later request:", (await send_report()).result)
    return reply.result in VALID_RESULTS, f"expected the results of one deploy; got {reply.result or reply}; stored={stored}"


run_script(check_product)
