"""Before the finalization, a method of a subclass of `TaskQueue` replaces a private method of the class of 0.4.0, so no task finishes.

The current class has no member `deleteTask`, so the application passes its type check and `vatline test`.
Needs VATLINE_V4_BINARY. The control finalizes before the deploy.
"""
import asyncio
import os

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create } from "vatline";
import { TaskQueue } from "vatline/tasks";
export class MailQueue extends TaskQueue<string, string> { %s }
export default class Shop extends Persistent {
  static queries = [];
  createQueue() { return create(MailQueue, []); }
}
"""


async def check_product():
    async with start_cluster(TEMPLATE % "", node_count=1, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        await cluster.upgrade_binary()
        if IS_CONTROL:
            await cluster.run_command("upgrade", "finalize")
        source = TEMPLATE % "deleteTask(id: string) { return this.cancelTask(id); }"
        if (result := await cluster.deploy_source(source, requires_success=False))[0] != 0:
            return not IS_CONTROL, f"the deploy was refused: {result[2][-300:]}"
        await cluster.fetch_result(queue, "enqueueTask", "mail")
        await asyncio.sleep(0.5)
        [task] = (await cluster.fetch_result(queue, "claimTasks", 64, 60000))["tasks"]
        reply = await cluster.send_until_final(queue, "reportTasks", [{"id": task["id"], "attempt": 1, "outcome": {"status": "succeeded", "value": "sent"}}])
        task_count = await cluster.fetch_result(queue, "getTaskCount")
    return task_count == 0, f"expected a refused deploy or task_count=0; got task_count={task_count} after {reply}"


run_script(check_product)
