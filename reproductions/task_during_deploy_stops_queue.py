"""A task that is enqueued during the dry run of a deploy stops its whole queue, and ends every worker.

The deploy removes one kind of task, and adds a field to 40,000 accounts. One task of the removed kind is enqueued while the accounts are checked.
With --backlog, 40 tasks of the remaining kind are pending too, so the queue's upgrade succeeds, and only the claims fail.
With --required, the deploy makes an optional property required, and the task is valid for both types but has a further property.
The control enqueues a plain mail instead.
"""
import asyncio
import os
import sys
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
type Notice = { kind: "mail"; to: string } %s;
export class Account extends Persistent { balance = 0; %s }
export default class Shop extends Persistent {
  async createAccounts() { for (let index = 0; index < 5000; index++) await create(Account, []); }
  createQueue() { return create(TaskQueue<Notice, string>, [], { newVat: true }); }
  notifyCustomer(queue: Ref<TaskQueue<Notice, string>>, hasPhone: boolean) { return queue.enqueueTask(%s { kind: "mail", to: "ada" }); }
}
"""
FIRST_SOURCE = TEMPLATE % ('| { kind: "sms"; phone: string }', "", 'hasPhone ? { kind: "sms", phone: "1" } :')
SECOND_SOURCE = TEMPLATE % ("", "points = 0;", "")
if "--required" in sys.argv:
    FIRST_SOURCE, SECOND_SOURCE = (TEMPLATE.replace("to: string", declaration) % ("", field, 'hasPhone ? { kind: "mail", to: "ada", ...{ phone: "1" } } :')
                                   for declaration, field in (("to?: string", ""), ("to: string", "points = 0;")))
WORKER = """
const { Client, loadClientConfig } = await import(process.argv[2]);
const client = new Client(await loadClientConfig(process.argv[3]));
setInterval(() => {}, 1000);
await client.consumeTasks(client.getRef(process.argv[4]), async () => "sent").catch((error) => {
  console.log(`${error.code}: ${error.message.slice(0, 100)}`);
  process.exit(1);
});
"""
MODULE_PATH = Path(os.environ.get("VATLINE_SOURCE", Path(__file__).resolve().parent.parent)) / "packages/vatline/dist/index.js"
BACKLOG_COUNT = 40 if "--backlog" in sys.argv else 0


async def run_worker(cluster, worker_facet):
    """Returns the error that ends it within 4 s, or None."""
    (path := WORK_DIRECTORY / "worker.mjs").write_text(WORKER)
    worker = await asyncio.create_subprocess_exec("node", path, MODULE_PATH, cluster.directory, worker_facet["$ref"], stdout=asyncio.subprocess.PIPE)
    try:
        return (await asyncio.wait_for(worker.communicate(), 4))[0].decode().strip()
    except TimeoutError:
        worker.kill()
        await worker.wait()


async def check_product():
    async with start_cluster(FIRST_SOURCE) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        worker_facet = await cluster.fetch_result(queue, "createWorkerFacet")
        for _ in range(8):
            await cluster.fetch_result(cluster.root, "createAccounts")
        for _ in range(BACKLOG_COUNT):
            await cluster.fetch_result(cluster.root, "notifyCustomer", queue, False)
        (path := WORK_DIRECTORY / "application.ts").write_text(SECOND_SOURCE)
        deploy = asyncio.create_task(cluster.run_command("deploy", path, "--accept-change", "TaskQueue.tasks", requires_success=False))
        while not deploy.done() and (await cluster.read_json("migration", "status"))["state"] != "checking":
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
        await cluster.fetch_result(cluster.root, "notifyCustomer", queue, not IS_CONTROL)
        assert not deploy.done(), "the deploy has ended before the task was enqueued"
        if (result := await deploy)[0] != 0:
            return True, f"the deploy was refused: {result[2].strip()[-300:]}"
        enqueue = await cluster.send_until_final(cluster.root, "notifyCustomer", queue, False)
        worker_errors = [await run_worker(cluster, worker_facet) for _ in range(2)]
        count = await cluster.send_until_final(queue, "getTaskCount")
        state = (await cluster.read_json("migration", "status"))["state"]
    is_correct = enqueue.status == 200 and count.result == 0 and worker_errors == [None, None]
    return is_correct, (f"expected a refused deploy or a working queue; got state={state} worker_errors={worker_errors} "
                        f"enqueue={enqueue.code or 'committed'} task_count={count.code or count.result}")


run_script(check_product)
