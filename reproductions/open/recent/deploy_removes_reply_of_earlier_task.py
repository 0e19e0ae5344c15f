"""A deploy removes the reply method of an unfinished task that release 0.4.0 has stored. Its result becomes a dead letter.

Needs VATLINE_V4_BINARY. The control enqueues the task after the upgrade, so the deploy is refused.
"""
import asyncio
import os

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, getRef, type Ref } from "vatline";
import { TaskQueue, type TaskOutcome } from "vatline/tasks";
export default class Shop extends Persistent {
  outcomeCount = 0;
  createQueue() { return create(TaskQueue<string, string>, []); }
  chargeCard(queue: Ref<TaskQueue<string, string>>) { return queue.enqueueTask("card", { replyTo: getRef(this), replyMethod: "METHOD" }); }
  METHOD(taskId: string, outcome: TaskOutcome<string>) { this.outcomeCount += 1; }
  getOutcomeCount() { return this.outcomeCount; }
}
"""
FIRST_SOURCE, SECOND_SOURCE = (TEMPLATE.replace("METHOD", name) for name in ("handleCharge", "handlePayment"))


async def check_product():
    async with start_cluster(FIRST_SOURCE, node_count=1, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        if not IS_CONTROL:
            await cluster.fetch_result(cluster.root, "chargeCard", queue)
        await cluster.upgrade_binary()
        await cluster.run_command("upgrade", "finalize")
        await cluster.deploy_source(FIRST_SOURCE)
        if IS_CONTROL:
            await cluster.fetch_result(cluster.root, "chargeCard", queue)
        exit_code = (await cluster.deploy_source(SECOND_SOURCE, requires_success=False))[0]
        await asyncio.sleep(0.5)
        [task] = (await cluster.fetch_result(queue, "claimTasks", 64, 60000))["tasks"]
        await cluster.fetch_result(queue, "reportTasks", [{"id": task["id"], "attempt": 1, "outcome": {"status": "succeeded", "value": "receipt"}}])
        await asyncio.sleep(1)
        outcome_count = await cluster.fetch_result(cluster.root, "getOutcomeCount")
        methods = [letter["method"] for letter in await cluster.read_json("dead-letters", "list")]
    return outcome_count == 1, f"expected a refused deploy and 1 outcome; got deploy_exit_code={exit_code} outcome_count={outcome_count} dead_letters={methods}"


run_script(check_product)
