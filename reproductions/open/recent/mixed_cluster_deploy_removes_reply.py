"""During a rolling upgrade, a deploy removes the reply method of an unfinished task whose queue has a leader of release 0.4.0.

The directory's leader has the new release. Needs VATLINE_V4_BINARY. In the control, the queue's leader has the new release too.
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


async def check_product():
    async with start_cluster(FIRST_SOURCE, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        await cluster.fetch_result(cluster.root, "chargeCard", queue)
        cluster.binary = BINARY
        for node_id in (1, 2):
            cluster.stop_nodes([node_id], signal.SIGTERM)
            cluster.start_node(node_id)
            assert await cluster.wait_until_healthy(20)
        await cluster.move_object(0, [1, 2, 3])
        await cluster.move_object(queue, [2, 1, 3] if IS_CONTROL else [3, 1, 2])
        exit_code, _, errors = await cluster.deploy_source(SECOND_SOURCE, requires_success=False)
        print(errors.strip())
        await asyncio.sleep(0.5)
        [task] = (await cluster.fetch_result(queue, "claimTasks", 64, 60000))["tasks"]
        reply = await cluster.send_until_final(queue, "reportTasks", [{"id": task["id"], "attempt": 1, "outcome": {"status": "succeeded", "value": "receipt"}}])
    return exit_code != 0 and reply.status == 200, f"expected a refused deploy and a committed report; got deploy_exit_code={exit_code} and {reply}"


run_script(check_product)
