"""Concurrent async functions that each enqueue a task abort as a race on a private field of the queue, for as long as it has never had a task.

With --upgrade, release 0.4.0 (VATLINE_V4_BINARY) first commits the same call, and its tasks finish. The control enqueues and cancels one task first.
"""
import asyncio
import os
import sys

from harness import BINARY, IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
export class Customer extends Persistent { getAddress() { return "ada@example.com"; } }
export default class Shop extends Persistent {
  invoiceCount = 0;
  createCustomer() { return create(Customer, []); }
  createQueue() { return create(TaskQueue<{ invoiceNumber: number; address: string }, string>, []); }
  async sendInvoices(queue: Ref<TaskQueue>, orders: { customer: Ref<Customer>; address?: string }[]) {
    await Promise.all(orders.map(async (order) => {
      const invoiceNumber = ++this.invoiceCount;
      await queue.enqueueTask({ invoiceNumber, address: order.address ?? (await order.customer.getAddress()) });
    }));
  }
}
"""
IS_UPGRADE = "--upgrade" in sys.argv


async def check_product():
    async with start_cluster(SOURCE, node_count=1, binary=os.environ["VATLINE_V4_BINARY"] if IS_UPGRADE else BINARY) as cluster:
        queue, customer = [await cluster.fetch_result(cluster.root, method) for method in ("createQueue", "createCustomer")]
        orders = [{"customer": customer}, {"customer": customer, "address": "bob@example.com"}]
        if IS_UPGRADE:
            await cluster.fetch_result(cluster.root, "sendInvoices", queue, orders)
            await asyncio.sleep(0.5)
            tasks = (await cluster.fetch_result(queue, "claimTasks", 64, 60000))["tasks"]
            await cluster.fetch_result(queue, "reportTasks", [{"id": task["id"], "attempt": 1, "outcome": {"status": "succeeded", "value": ""}} for task in tasks])
            await cluster.upgrade_binary()
            await cluster.run_command("upgrade", "finalize")
            await cluster.deploy_source(SOURCE)
        if IS_CONTROL:
            await cluster.fetch_result(queue, "cancelTask", await cluster.fetch_result(queue, "enqueueTask", {"invoiceNumber": 0, "address": ""}))
        replies = [await cluster.send_until_final(cluster.root, "sendInvoices", queue, orders) for _ in range(3)]
    return all(reply.status == 200 for reply in replies), f"expected 3 commits; got statuses={[reply.status for reply in replies]}: {replies[-1]}"


run_script(check_product)
