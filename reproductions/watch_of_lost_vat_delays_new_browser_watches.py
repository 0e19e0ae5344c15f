"""A browser client has a watch of a vat that loses its majority, and starts watches of a healthy vat. With --control the vat keeps its majority."""
from harness import *

TIMEOUT_MS, DURATION = 3000, 22
SOURCE = """
import { Persistent, create } from "vatline";
export class Cell extends Persistent { value = 0; getValue(tag: number) { return this.value; } }
export default class Root extends Persistent { createCell() { return create(Cell, [], { newVat: true }); } }
"""
PROGRAM = """
const [modulePath, urls, lostToken, healthyToken, timeoutMs] = JSON.parse(process.argv[2]);
const client = new (await import(modulePath)).BrowserClient({ urls });
const firstValue = await client.watch(client.getRef(lostToken)).getValue(0).next();
console.log(JSON.stringify(firstValue.value));
for (let tag = 1; ; tag++) {
  const startTime = performance.now();
  try {
    for await (const _ of client.watch(client.getRef(healthyToken), { timeoutMs }).getValue(tag)) break;
    console.log(Math.round(performance.now() - startTime));
  } catch (error) {
    console.log(JSON.stringify(error.name));
  }
  await new Promise((resolve) => setTimeout(resolve, 700));
}
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 5)
    lost, healthy = [await cluster.fetch_result(cluster.root, "createCell") for _ in range(2)]
    await cluster.move_object(lost, [1, 2, 3] if IS_CONTROL else [3, 4, 5])
    await cluster.move_object(healthy, [1, 2, 3])
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    urls = [f"http://{cluster.get_address(node_id)}:7401" for node_id in (1, 2, 3)]
    parameters = [f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/browser/index.js", urls, lost["$ref"], healthy["$ref"], TIMEOUT_MS]
    process = await asyncio.create_subprocess_exec("node", path, json.dumps(parameters), stdout=subprocess.PIPE)
    try:
        assert json.loads(await asyncio.wait_for(process.stdout.readline(), 20)) == 0, "the first watch has no value"
        cluster.stop_nodes([4, 5])
        await asyncio.sleep(DURATION)
    finally:
        process.kill()
    results = [json.loads(line) for line in (await process.communicate())[0].splitlines()]
    print("latencies in ms:", results)
    # The first three watches can meet the failover.
    errors = [result for result in results[3:] if isinstance(result, str)]
    return not errors, f"expected a first value of each watch of the healthy vat within timeout_ms={TIMEOUT_MS}; got errors={errors} in {len(results)} watches"

run_script(check_product)
