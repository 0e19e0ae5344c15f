"""A deploy removes the class of a pending task's destroyed `replyTo`. Each report that contains the task then aborts, so it runs for ever."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, destroy, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
%s
export default class Shop extends Persistent {
  createQueue() { return create(TaskQueue<number, string>, [], { newVat: true }); }
  %s
}
"""
ORDER_CLASS = "export class Order extends Persistent { handleTaskOutcome(id: string, outcome: unknown) {} deleteOrder() { destroy(this); } }"
ORDER_METHOD = "createOrder() { return create(Order, []); }"


async def check_product():
    async with start_cluster(TEMPLATE % (ORDER_CLASS, ORDER_METHOD)) as cluster:
        queue, order = [await cluster.fetch_result(cluster.root, method) for method in ("createQueue", "createOrder")]
        await cluster.fetch_result(queue, "enqueueTask", 1, {"replyTo": order})
        await cluster.fetch_result(queue, "enqueueTask", 2)
        await cluster.fetch_result(order, "deleteOrder")
        exit_code, _, _ = await cluster.deploy_source(TEMPLATE % (ORDER_CLASS if IS_CONTROL else "", ""), requires_success=False)
        run_count = 0
        for _ in range(4):
            await asyncio.sleep(0.5)
            if tasks := (await cluster.fetch_result(queue, "claimTasks", 10, 200))["tasks"]:
                run_count += len(tasks)
                reports = [{"id": task["id"], "attempt": task["attempt"], "outcome": {"status": "succeeded", "value": "paid"}} for task in tasks]
                reply = await cluster.send_until_final(queue, "reportTasks", reports)
        assert run_count, "no task was claimed"
        task_count = await cluster.fetch_result(queue, "getTaskCount")
    return task_count == 0, f"expected task_count=0; got task_count={task_count} after exit_code={exit_code} of the deploy, run_count={run_count} and {reply}"


run_script(check_product)
