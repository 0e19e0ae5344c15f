"""The first handshake of a Node.js client takes 2 s, because its node is paused. A later outage then is reported after 16 s instead of 2 s.

The control has no pause. With --busy, the client's own event loop is blocked instead. With --three, the cluster has 3 nodes.
"""
import asyncio
import json
import os
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

NODE_COUNT, IS_BUSY = 3 if "--three" in sys.argv else 1, "--busy" in sys.argv
DELAY_MS = 0 if IS_CONTROL else 2000
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent { count = 0; addOne() { return ++this.count; } }
"""
PROGRAM = """
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
const [distribution, directory, token, busyMs] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(`${distribution}/index.js`);
const client = new Client(await loadClientConfig(directory));
const root = client.getRef(token);
console.log("started");
void setTimeout(0).then(() => { for (const end = Date.now() + Number(busyMs); Date.now() < end; ); });
while (!(await root.addOne().catch(() => setTimeout(100)))) {}
console.log("connected");
await once(process.stdin, "data");
const results = [];
for (let index = 0; index < 3; index++) {
  const startTime = Date.now();
  const error = await root.addOne().catch((error) => error);
  results.push([error.constructor.name, error.code, Date.now() - startTime]);
}
console.log(JSON.stringify(results));
process.exit();
"""


async def check_product():
    async with start_cluster(SOURCE, NODE_COUNT) as cluster:
        (path := WORK_DIRECTORY / "client.mjs").write_text(PROGRAM)
        for node_id in [] if IS_BUSY else cluster.node_ids:
            cluster.pause_node(node_id)
        process = await asyncio.create_subprocess_exec(
            "node", path, f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist", cluster.directory, cluster.root["$ref"],
            str(DELAY_MS * IS_BUSY), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)
        await process.stdout.readline()
        await asyncio.sleep(DELAY_MS / 1000)
        for node_id in cluster.node_ids:
            cluster.resume_node(node_id)
        assert await process.stdout.readline() == b"connected\n"
        await asyncio.sleep(3)
        cluster.stop_nodes(cluster.node_ids[:2])
        await asyncio.sleep(1)
        results = json.loads((await process.communicate(b"\n"))[0])
    is_correct = all(code == "timeline_unavailable" and latency_ms < 3000 for _, code, latency_ms in results)
    return is_correct, f"expected timeline_unavailable within 2 s for each call; got [error, code, latency_ms]={results}"


run_script(check_product)
