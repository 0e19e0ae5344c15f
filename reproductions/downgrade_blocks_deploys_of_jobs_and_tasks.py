"""After a deploy by this release and a return to 0.4.0, that release cannot deploy the unchanged application if it uses jobs or tasks.

--control omits the deploy by this release. --tasks uses a task queue instead of a job. It needs VATLINE_V4_BINARY.
"""
import os
import signal
import sys

from harness import BINARY, IS_CONTROL, create_cluster, run_script

JOB_SOURCE = """
import { Persistent, startJob } from "vatline";
export default class Root extends Persistent {
  visit() {}
  startWork() { return startJob(this, Root, "visit", []); }
}
"""
TASK_SOURCE = """
import { Persistent, create } from "vatline";
import { TaskQueue } from "vatline/tasks";
export default class Root extends Persistent {
  async startWork() {
    const queue = await create(TaskQueue<string, string>, []);
    await queue.enqueueTask("charge");
    return queue;
  }
}
"""
USES_TASKS, PREVIOUS_BINARY = "--tasks" in sys.argv, os.environ["VATLINE_V4_BINARY"]
SOURCE = TASK_SOURCE if USES_TASKS else JOB_SOURCE


async def replace_binary(cluster, binary):
    cluster.binary = binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes([node_id], signal.SIGTERM)
        cluster.start_node(node_id)
        assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"


async def check_product():
    cluster = await create_cluster(SOURCE, 3, binary=PREVIOUS_BINARY)
    await replace_binary(cluster, BINARY)
    if not IS_CONTROL:
        await cluster.deploy_source(SOURCE)
    await cluster.fetch_result(cluster.root, "startWork")
    await replace_binary(cluster, PREVIOUS_BINARY)
    exit_code, _, errors = await cluster.deploy_source(SOURCE, requires_success=False)
    return exit_code == 0, f"expected exit_code=0 for the unchanged application; got {exit_code}: {' '.join(errors.split())[-300:]}"


run_script(check_product)
