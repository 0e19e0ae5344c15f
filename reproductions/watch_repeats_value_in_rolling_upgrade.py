"""The Node.js client watches a result with a reference during a rolling upgrade from 0.4.0. With --control the nodes restart with 0.4.0."""
from harness import *

SOURCE = """
import { Persistent, getRef } from "vatline";
export default class Root extends Persistent { getSelf() { return getRef(this); } }
"""
PROGRAM = """
import { appendFileSync } from "node:fs";
const [modulePath, directory, token, outputPath] = process.argv.slice(2);
const { Client, getToken, loadClientConfig } = await import(modulePath);
const client = new Client(await loadClientConfig(directory));
setInterval(() => {}, 1000);
for await (const reference of client.watch(client.getRef(token)).getSelf()) appendFileSync(outputPath, `${getToken(reference)}\\n`);
"""


async def check_product():
    cluster = await create_cluster(SOURCE, binary=os.environ["VATLINE_V4_BINARY"])
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    (output_path := WORK_DIRECTORY / "values").touch()
    module_path = f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js"
    program = asyncio.create_task(run_program("node", path, module_path, cluster.directory, cluster.root["$ref"], output_path))
    await asyncio.sleep(2)
    assert output_path.read_text().split() == [cluster.root["$ref"]], "the first value is missing"
    cluster.binary = cluster.binary if IS_CONTROL else BINARY
    for node_id in cluster.node_ids:
        await asyncio.to_thread(cluster.stop_nodes, [node_id], signal.SIGTERM)
        cluster.start_node(node_id)
        await asyncio.sleep(2)
        assert await cluster.wait_until_healthy(20), f"the cluster is not healthy after the restart of node={node_id}"
    program.cancel()
    values = output_path.read_text().split()
    return len(values) == 1, f"expected 1 value, since the result never changed; got {len(values)} values, of which {len(set(values))} distinct"

run_script(check_product)
