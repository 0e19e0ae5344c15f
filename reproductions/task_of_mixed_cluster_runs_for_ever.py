"""A task that a node of 0.4.0 enqueues with the new bundle does not protect its `replyMethod`. After a deploy renames that, the task runs for ever.

Needs VATLINE_V4_BINARY. The control enqueues the task after the upgrade, so the deploy is refused.
"""
import asyncio
import os
import signal

from harness import BINARY, IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, getRef, type Ref } from "vatline";
import { TaskQueue, type TaskOutcome } from "vatline/tasks";
export default class Shop extends Persistent {
  createQueue() { return create(TaskQueue<string, string>, []); }
  chargeCard(queue: Ref<TaskQueue<string, string>>) { return queue.enqueueTask("card", { replyTo: getRef(this), replyMethod: "METHOD" }); }
  METHOD(taskId: string, outcome: TaskOutcome<string>) {}
}
"""
FIRST_SOURCE, SECOND_SOURCE = (TEMPLATE.replace("METHOD", name) for name in ("handleCharge", "handlePayment"))


async def upgrade_node(cluster, node_id):
    cluster.stop_nodes([node_id], signal.SIGTERM)
    cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(60)


async def check_product():
    async with start_cluster(FIRST_SOURCE, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        cluster.binary = BINARY
        await upgrade_node(cluster, 1)
        await cluster.deploy_source(FIRST_SOURCE)
        await cluster.move_object(cluster.root, [2, 3, 1])
        if not IS_CONTROL:
            await cluster.fetch_result(cluster.root, "chargeCard", queue)
        for node_id in (2, 3):
            await upgrade_node(cluster, node_id)
        await cluster.run_command("upgrade", "finalize")
        await cluster.deploy_source(FIRST_SOURCE)
        if IS_CONTROL:
            await cluster.fetch_result(cluster.root, "chargeCard", queue)
        exit_code = (await cluster.deploy_source(SECOND_SOURCE, requires_success=False))[0]
        reports = []
        for _ in range(3):
            await asyncio.sleep(1)
            for task in (await cluster.fetch_result(queue, "claimTasks", 64, 200))["tasks"]:
                report = {"id": task["id"], "attempt": task["attempt"], "outcome": {"status": "succeeded", "value": "receipt"}}
                reports.append(await cluster.send_until_final(queue, "reportTasks", [report]))
        assert reports, "no task was claimed"
        task_count = await cluster.fetch_result(queue, "getTaskCount")
    return task_count == 0, (f"expected a refused deploy or a dead letter, and a finished task; got deploy_exit_code={exit_code} "
                             f"attempt_count={len(reports)} task_count={task_count}: {reports[-1]}")


run_script(check_product)
