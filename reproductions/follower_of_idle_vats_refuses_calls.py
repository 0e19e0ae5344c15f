"""One HTTP follower reads the record of many idle vats from the start, beside a few calls. With --control there is no follower."""
from harness import *

VAT_COUNT, BATCH_SIZE, MEMORY_MIB, DURATION = int(os.environ.get("VAT_COUNT", 90_000)), 500, 256, 30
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


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    users, codes, samples, turn_counts, latencies = [], collections.Counter(), [], [], []
    while len(users) < VAT_COUNT // BATCH_SIZE:
        users += await asyncio.gather(*(cluster.fetch_result(cluster.root, "createUsers", BATCH_SIZE, timeout=30) for _ in range(2)))
    await asyncio.sleep(4)

    async def follow_record():
        position = {}
        while not IS_CONTROL:
            reply = await cluster.post_request("record", {"wait_ms": 2000} | position, node_id=1)
            if reply.status == 200:
                position = {"cursor": reply.body["cursor"]}
                turn_counts.append(len(reply.body["turns"]))

    async def send_calls():
        while True:
            reply = await cluster.send_call(random.choice(users), "logIn", timeout=5)
            codes[reply.code or reply.status] += 1
            latencies.append(reply.latency)
            if reply.code and codes[reply.code] == 1:
                print(reply)
            await asyncio.sleep(0.05)
    tasks, deadline = [asyncio.create_task(follow_record()), asyncio.create_task(send_calls())], monotonic() + DURATION
    while monotonic() < deadline:
        metrics = await cluster.get_metrics(1)
        samples.append((VAT_COUNT - int(metrics["vatline_replication_idle_replica_count"]), int(metrics["vatline_server_memory_used_bytes"]) >> 20))
        await asyncio.sleep(0.5)
    for task in tasks:
        task.cancel()
    print("active replicas and MiB of node 1:", samples[::3])
    return set(codes) == {200}, (f"expected every call to commit; got {dict(codes)}, max_latency={max(latencies):.1f} s, up to {max(samples)[0]} active replicas "
                                 f"(the maximum is {MEMORY_MIB * 32}) and {max(size for _, size in samples)} MiB, while the follower read turn_count={sum(turn_counts)}")

run_script(check_product)
