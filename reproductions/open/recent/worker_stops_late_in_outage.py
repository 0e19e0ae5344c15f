"""A node is paused while a worker's claim is in flight. The worker has no running task, and its `signal` is aborted 40 s later.

`consumeTasks` must resolve within the client's timeout of 10 s. The control aborts after 5 s. With --browser, it uses the browser client.
"""
import asyncio
import os
import sys
from time import monotonic

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

SOURCE = """
import { Persistent, create } from "vatline";
import { TaskQueue } from "vatline/tasks";
export default class Root extends Persistent {
  async createQueue() {
    const queue = await create(TaskQueue<string, number>, []);
    await queue.enqueueTask("first");
    return queue.createWorkerFacet();
  }
}
"""
PROGRAM = """
const [distribution, directory, token, nodePid, url] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(`${distribution}/index.js`);
const { BrowserClient } = await import(`${distribution}/browser/index.js`);
const client = url ? new BrowserClient({ urls: [url] }) : new Client(await loadClientConfig(directory));
const controller = new AbortController();
process.on("SIGTERM", () => controller.abort());
// This only times the pause: it begins just before the claim is sent.
const prepareCall = client.prepareCall.bind(client);
client.prepareCall = (queue) => ({
  claimTasks: (...args) => (process.kill(Number(nodePid), "SIGSTOP"), console.log("paused"), prepareCall(queue).claimTasks(...args)),
});
await client.consumeTasks(client.getRef(token), () => 1, { signal: controller.signal });
process.exit();
"""


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        facet = await cluster.fetch_result(cluster.root, "createQueue")
        (path := WORK_DIRECTORY / "worker.mjs").write_text(PROGRAM)
        url = f"http://{cluster.get_address(1)}:7401" if "--browser" in sys.argv else ""
        process = await asyncio.create_subprocess_exec("node", path, f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist", cluster.directory,
                                                       facet["$ref"], str(cluster.processes[1].pid), url, stdout=asyncio.subprocess.PIPE)
        assert await process.stdout.readline() == b"paused\n"
        await asyncio.sleep(5 if IS_CONTROL else 40)
        process.terminate()
        start_time = monotonic()
        assert await process.wait() == 0
        latency = monotonic() - start_time
    return latency < 12, f"expected the worker to stop within 10 s; got latency={latency:.1f} s"


run_script(check_product)
