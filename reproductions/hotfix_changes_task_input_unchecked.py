"""A hotfix changes the type of a queue's input, and nothing checks the unfinished tasks. A worker then gets the earlier type.

With --revert, a revert does the same, and each claim aborts. The control makes the change in an ordinary deploy.
"""
import asyncio
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
type Charge = { UNIT: number };
export class Account extends Persistent { balance = 1; MIGRATION }
export default class Shop extends Persistent {
  async createQueue() { await create(Account, []); return create(TaskQueue<Charge, string>, []); }
  enqueueCharge(queue: Ref<TaskQueue<Charge, string>>) { return queue.enqueueTask({ UNIT: 5 }); }
}
"""
FAULTY_MIGRATION = "static version = 2; migrate() { throw new Error('faulty'); }"
CORRECT_MIGRATION = "static version = 2; migrate() { this.balance = 100; }"
IS_REVERT = "--revert" in sys.argv


def build_source(unit, migration=""):
    return TEMPLATE.replace("UNIT", unit).replace("MIGRATION", migration)


async def deploy_source(cluster, source, *options, **keywords):
    (path := WORK_DIRECTORY / "application.ts").write_text(source)
    return (await cluster.run_command("deploy", path, *options, **keywords))[0]


async def check_product():
    async with start_cluster(build_source("dollars")) as cluster:
        queue = await cluster.fetch_result(cluster.root, "createQueue")
        if not IS_CONTROL:
            await deploy_source(cluster, build_source("cents" if IS_REVERT else "dollars", FAULTY_MIGRATION), "--check-limit", 0)
        await cluster.fetch_result(cluster.root, "enqueueCharge", queue)
        if IS_CONTROL:
            arguments = [build_source("cents")]
        elif IS_REVERT:
            await asyncio.sleep(1)
            arguments = [build_source("dollars", "static version = 3; migrate() {}"), "--revert"]
        else:
            arguments = [build_source("cents", CORRECT_MIGRATION), "--hotfix"]
        exit_code = await deploy_source(cluster, *arguments, requires_success=False)
        await asyncio.sleep(0.5)
        claim = await cluster.send_until_final(queue, "claimTasks", 64, 60000)
    inputs = [task["input"] for task in claim.result["tasks"]] if claim.status == 200 else claim
    return exit_code != 0, f"expected a refused deploy, because a task has the other type; got exit_code={exit_code}, claim={inputs}"


run_script(check_product)
