"""A task whose input contains a reference cannot be enqueued, and one that release 0.4.0 has stored stops its whole queue.

Needs VATLINE_V4_BINARY. The control passes a string instead of the reference.
"""
import asyncio
import os

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, getRef, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
type Mail = { text: string; order: Ref<Shop> | string };
export default class Shop extends Persistent {
  createQueue() { return create(TaskQueue<Mail, string>, [], { newVat: true }); }
  enqueueMail(queue: Ref<TaskQueue<Mail, string>>, hasReference: boolean) {
    return queue.enqueueTask({ text: "Thanks", order: hasReference ? getRef<Shop>(this) : "order-1" });
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        for has_reference in (not IS_CONTROL, False):
            await cluster.fetch_result(cluster.root, "enqueueMail", queue, has_reference)
        await cluster.upgrade_binary()
        await cluster.run_command("upgrade", "finalize")
        await cluster.deploy_source(SOURCE)
        await asyncio.sleep(0.5)
        claim = await cluster.send_until_final(queue, "claimTasks", 64, 60000)
        enqueue = await cluster.send_until_final(cluster.root, "enqueueMail", queue, not IS_CONTROL)
    is_correct = claim.status == 200 and len(claim.result["tasks"]) == 2 and enqueue.status == 200
    return is_correct, f"expected 2 claimed tasks and a new one; got claim: {claim}; enqueue: {enqueue}"


run_script(check_product)
