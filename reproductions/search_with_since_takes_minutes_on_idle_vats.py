"""`vatline record --id ID --since 1h` searches a healthy cluster with many idle vats. --control omits --since."""
from harness import *

VAT_COUNT, BATCH_SIZE, MEMORY_MIB, TIMEOUT = 16_000, 500, 256, int(os.environ.get("TIMEOUT", 35))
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


async def create_idle_vats():
    """Returns the cluster, and one user of each batch."""
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    users = [await cluster.fetch_result(cluster.root, "createUsers", BATCH_SIZE, timeout=30) for _ in range(VAT_COUNT // BATCH_SIZE)]
    await asyncio.sleep(5)
    return cluster, users


async def get_idle_count(cluster):
    return int((await cluster.get_metrics(1))["vatline_replication_idle_replica_count"])


async def check_product():
    cluster, users = await create_idle_vats()
    await cluster.fetch_result(users[0], "logIn", request_id="order-1734")
    assert (idle_count := await get_idle_count(cluster)) > 2 * 4096, f"idle_count={idle_count}"
    start_time, options = monotonic(), [] if IS_CONTROL else ["--since", "1h"]
    exit_code, output, errors = await cluster.run_command("record", "--id", "order-1734", *options, timeout=TIMEOUT, requires_success=False)
    return exit_code == 0 and "logIn" in output, (f"expected the call within timeout={TIMEOUT} s; got exit_code={exit_code} after {monotonic() - start_time:.0f} s, "
                                                  f"with {len(output)} bytes of output and errors={errors[:200]!r}")

run_script(check_product)
