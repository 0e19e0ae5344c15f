"""A task queue is destroyed with an unfinished task. Its reservation remains for 100 years, and refuses each change of the reply method."""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, destroy, getRef, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
export class TenantQueue extends TaskQueue<number, number> {
  deleteQueue() { destroy(this); }
}
export default class Shop extends Persistent {
  createQueue() { return create(TenantQueue, [], { newVat: true }); }
  enqueueCharge(queue: Ref<TenantQueue>) { return queue.enqueueTask(1, { replyTo: getRef<Shop>(this), replyMethod: "METHOD" }); }
  METHOD(id: string, outcome: unknown) {}
}
"""


async def check_product():
    async with start_cluster(TEMPLATE.replace("METHOD", "handleCharge")) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        task_id = await cluster.fetch_result(cluster.root, "enqueueCharge", queue)
        await asyncio.sleep(0.2)
        if IS_CONTROL:
            assert await cluster.fetch_result(queue, "cancelTask", task_id)
        await cluster.fetch_result(queue, "deleteQueue")
        await asyncio.sleep(3)
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE.replace("METHOD", "handlePayment"), requires_success=False)
    return exit_code == 0, f"expected an accepted deploy, because no task exists; got exit_code={exit_code} {errors.strip()}"


run_script(check_product)
