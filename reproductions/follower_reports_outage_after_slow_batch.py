"""The consumer of the Node.js follower takes 20 s for its first batch, on a healthy cluster with many recently used vats. With --control it takes no time."""
from harness import *

VAT_COUNT, BATCH_SIZE, MEMORY_MIB, PAUSE_MS = 24_000, 500, 1024, 20_000
PROGRAM = """
import { readFileSync } from "node:fs";
const [modulePath, directory, vatCount, pauseMs] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(modulePath);
const client = new Client(await loadClientConfig(directory), { operatorCredential: readFileSync(`${directory}/operator.credential`, "utf8").trim() });
let [vats, batchCount, error, maxGapMs, lastTime] = [new Set(), 0, null, 0, performance.now()];
try {
  for await (const { turns } of client.followRecord({ signal: AbortSignal.timeout(60_000) })) {
    maxGapMs = Math.max(maxGapMs, performance.now() - lastTime);
    for (const turn of turns) vats.add(turn.timeline);
    if (vats.size > vatCount / 4) break;
    if (batchCount++ === 0) await new Promise((resolve) => setTimeout(resolve, pauseMs));
    lastTime = performance.now();
  }
} catch (caught) {
  error = String(caught);
}
console.log(JSON.stringify({ vatCount: vats.size, maxGapMs: Math.round(maxGapMs), error }));
client.close();
"""
SOURCE = """
import { Persistent, create } from "vatline";
export class User extends Persistent { loginCount = 0; logIn() { this.loginCount += 1; } }
export default class Root extends Persistent {
  async createUsers(count: number) {
    const users = [];
    for (let index = 0; index < count; index++) users.push(await create(User, [], { newVat: true }));
    return users[0];
  }
}
"""


async def create_vats():
    """Returns the cluster, and one user of each batch."""
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    users = [await cluster.fetch_result(cluster.root, "createUsers", BATCH_SIZE, timeout=30) for _ in range(VAT_COUNT // BATCH_SIZE)]
    return cluster, users


async def get_idle_count(cluster):
    return int((await cluster.get_metrics(1))["vatline_replication_idle_replica_count"])


async def check_product():
    cluster, _ = await create_vats()
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    module_path = f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js"
    result = json.loads((await run_program("node", path, module_path, cluster.directory, VAT_COUNT, 0 if IS_CONTROL else PAUSE_MS))[1])
    print(f"idle_count={await get_idle_count(cluster)}")
    return result["error"] is None, f"expected turns and no error from a healthy cluster; got {result}"

run_script(check_product)
