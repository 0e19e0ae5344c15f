#!/usr/bin/env python3
"""Slow queries read an account in another vat, while a deploy migrates that account and a second deploy follows. No node fails.

Each query must return the balance. The control omits the second deploy.
"""
import asyncio
import collections
import os

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 5;
  /* ACCOUNT_MEMBER */
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  static queries = ["computeReport"];
  /* ROOT_MEMBER */
  createAccount() { return create(Account, [], { newVat: true }); }
  async computeReport(account: Ref<Account>, iterationCount: number) {
    const balance = await account.getBalance();
    for (let index = 0; index < iterationCount; index++);
    return balance;
  }
}
"""
ENDPOINT, SECOND_DEPLOY, QUERY_SECONDS = os.environ.get("ENDPOINT", "query"), os.environ.get("SECOND_DEPLOY", "code"), 1.5


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    account = await cluster.fetch_result(cluster.root, "createAccount")
    await cluster.move_object(cluster.root, [1, 2, 3])
    await cluster.move_object(account, [2, 3, 1])
    send_report = lambda iteration_count: cluster.send_call(cluster.root, "computeReport", account, iteration_count, endpoint=ENDPOINT, timeout=30)
    iteration_count = int(10_000_000 * QUERY_SECONDS / min([(await send_report(10_000_000)).latency for _ in range(3)]))
    fields, methods, replies = "", "", []
    for round_index in range(4):
        report = asyncio.create_task(send_report(iteration_count))
        await asyncio.sleep(0.1)
        fields += f"field{round_index} = 0; "
        await cluster.deploy_source(SOURCE.replace("/* ACCOUNT_MEMBER */", fields).replace("/* ROOT_MEMBER */", methods))
        if not IS_CONTROL:
            methods += f"getNumber{round_index}() {{ return 1; }} "
            fields += f"second{round_index} = 0; " * (SECOND_DEPLOY == "field")
            await cluster.deploy_source(SOURCE.replace("/* ACCOUNT_MEMBER */", fields).replace("/* ROOT_MEMBER */", methods))
        if not report.done():
            replies.append(await report)
        await asyncio.sleep(0.5)
    assert replies, "each query has ended before the deploys"
    failures = [reply for reply in replies if reply.result != 5]
    print("a later query:", await send_report(0))
    return not failures, (f"expected balance=5 from {len(replies)} queries; got {dict(collections.Counter(reply.code or 'result' for reply in replies))}"
                          + (f", such as {failures[0]}" if failures else ""))


run_script(check_product)
