#!/usr/bin/env python3
"""A worker with default options has a link of 2 Mbit/s, and its queue has 16 tasks of 200 KB, which take 13 s on that link.

It must finish them within 60 s. The control has `concurrency: 4`. With --browser, the worker uses the browser client.
"""
import asyncio
import os
import sys
from pathlib import Path
from time import monotonic

from harness import CLIENT, IS_CONTROL, WORK_DIRECTORY, run_program, run_script, run_shell, start_cluster

TASK_COUNT, INPUT_BYTES, RATE_MBIT, TIMEOUT = 16, 200_000, 2, 60
SOURCE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
export default class Root extends Persistent {
  queue!: Ref<TaskQueue<string, number>>;
  async enqueueTasks(taskCount: number, inputBytes: number) {
    this.queue = await create(TaskQueue<string, number>, []);
    for (let index = 0; index < taskCount; index++) await this.queue.enqueueTask("x".repeat(inputBytes));
    return this.queue.createWorkerFacet();
  }
  getTaskCount() { return this.queue.getTaskCount(); }
}
"""
PROGRAM = """
const [distribution, directory, token, url, concurrency] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(`${distribution}/index.js`);
const { BrowserClient } = await import(`${distribution}/browser/index.js`);
const client = url ? new BrowserClient({ urls: [url] }) : new Client(await loadClientConfig(directory));
await client.consumeTasks(client.getRef(token), (input) => input.length, { concurrency: Number(concurrency) });
"""


def limit_client_link(cluster):
    """Limits what node 1 sends to the client."""
    run_shell(f"nsenter -t {cluster.namespaces[1].pid} -n tc -batch -",
              f"qdisc add dev eth0 root handle 1: htb\nclass add dev eth0 parent 1: classid 1:1 htb rate {RATE_MBIT}mbit\n"
              f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {cluster.get_address(CLIENT)} flowid 1:1\n")


def count_received_bytes():
    return int(next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if "br0:" in line).split()[1])


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        facet = await cluster.fetch_result(cluster.root, "enqueueTasks", TASK_COUNT, INPUT_BYTES)
        (path := WORK_DIRECTORY / "worker.mjs").write_text(PROGRAM)
        limit_client_link(cluster)
        url = f"http://{cluster.get_address(1)}:7401" if "--browser" in sys.argv else ""
        start_time, start_bytes = monotonic(), count_received_bytes()
        worker = asyncio.create_task(run_program("node", path, f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist", cluster.directory,
                                                 facet["$ref"], url, 4 if IS_CONTROL else 16, timeout=TIMEOUT + 50))
        while (task_count := await cluster.fetch_result(cluster.root, "getTaskCount")) and monotonic() < start_time + TIMEOUT:
            assert not worker.done(), worker.result()
            await asyncio.sleep(1)
        worker.cancel()
        return task_count == 0, (f"expected task_count=0, which takes {TASK_COUNT * INPUT_BYTES / 1e6:.1f} MB; got task_count={task_count} "
                                 f"after {monotonic() - start_time:.0f} s and {(count_received_bytes() - start_bytes) / 1e6:.1f} MB")


run_script(check_product)
