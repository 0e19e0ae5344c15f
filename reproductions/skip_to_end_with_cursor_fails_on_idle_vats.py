"""A follower sends skip_to_end with its stored cursor to a healthy cluster with many idle vats. --control omits the cursor."""
from harness import *

VAT_COUNT, BATCH_SIZE, MEMORY_MIB, ATTEMPT_COUNT = 24_000, 500, 256, 2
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
    reply = await cluster.post_request("record", {"limit": 10_000})
    assert reply.status == 200, str(reply)
    cursor, replies = reply.body["cursor"], []
    for user in users:
        await cluster.fetch_result(user, "logIn")
    for _ in range(ATTEMPT_COUNT):
        await asyncio.sleep(5)
        assert (idle_count := await get_idle_count(cluster)) > 3 * 4096, f"idle_count={idle_count}"
        headers = f"Authorization: Bearer {(cluster.directory / 'operator.credential').read_text().strip()}\r\n"
        content = json.dumps({"skip_to_end": True} | ({} if IS_CONTROL else {"cursor": cursor})).encode()
        status, body = await cluster.send_http(1, "POST /v1/record", content, 40, headers)
        replies.append(Reply(status, json.loads(body), 0))
    return all(reply.status == 200 for reply in replies), f"expected the end of the record on a healthy cluster; got {[(reply.status, reply.message) for reply in replies]}"

run_script(check_product)
