"""While the timeouts of a backlog are reported, no new task of the queue becomes ready. The control's tasks have a later timeout."""
import asyncio
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
export class Order extends Persistent { count = 0; handleTaskOutcome(id: string, outcome: unknown) { this.count++; } }
export default class Shop extends Persistent {
  createQueue() { return create(TaskQueue<number, number>, [], { newVat: true }); }
  createOrder() { return create(Order, [], { newVat: true }); }
  async enqueueTasks(queue: Ref<TaskQueue<number, number>>, orders: Ref<Order>[], timeoutMs: number) {
    for (let index = 0; index < 1000; index++) await queue.enqueueTask(index, { replyTo: orders[index % orders.length], timeoutMs });
  }
}
"""
BATCH_COUNT = 15


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        orders = [await cluster.fetch_result(cluster.root, "createOrder") for _ in range(30)]
        claim_tasks = lambda: cluster.fetch_result(queue, "claimTasks", 64, 600_000)
        start_time = monotonic()
        for _ in range(BATCH_COUNT):
            await cluster.fetch_result(cluster.root, "enqueueTasks", queue, orders, 600_000 if IS_CONTROL else 15_000)
        last_timeout, claimed_count = monotonic() + 15, 0
        while claimed_count < BATCH_COUNT * 1000:
            claimed_count += len((await claim_tasks())["tasks"])
            assert monotonic() < start_time + 60, "the backlog was not claimed within timeout=60 s"
        max_delay = 0
        while monotonic() < last_timeout + 2:
            enqueue_time = monotonic()
            await cluster.fetch_result(queue, "enqueueTask", 1)
            while not (await claim_tasks())["tasks"] and monotonic() < enqueue_time + 60:
                await asyncio.sleep(0.05)
            max_delay = max(max_delay, monotonic() - enqueue_time)
            await asyncio.sleep(0.2)
    return max_delay < 3, f"expected each new task to be ready within 3 s; got max_delay={max_delay:.1f} s"


run_script(check_product)
