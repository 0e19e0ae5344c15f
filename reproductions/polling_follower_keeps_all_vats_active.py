"""An HTTP follower polls the record once a second with the default wait_ms, while queries read each vat once. With --control it does not poll."""
from harness import *

VAT_COUNT, BATCH_SIZE, MAX_ACTIVE_COUNT = 1000, 50, 64
SOURCE = """
import { Persistent, create } from "vatline";
export class User extends Persistent { loginCount = 0; getLoginCount() { return this.loginCount; } }
export default class Root extends Persistent {
  async createUsers(count: number) {
    const users = [];
    for (let index = 0; index < count; index++) users.push(await create(User, [], { newVat: true }));
    return users;
  }
}
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 3, f"[replication]\nmax_active_replica_count = {MAX_ACTIVE_COUNT}\n")
    batches = [await cluster.fetch_result(cluster.root, "createUsers", BATCH_SIZE) for _ in range(VAT_COUNT // BATCH_SIZE)]
    cursor = (await cluster.post_request("record", {"skip_to_end": True})).body["cursor"]
    await asyncio.sleep(6)

    async def get_idle_count():
        return int((await cluster.get_metrics(1))["vatline_replication_idle_replica_count"])

    async def poll_record():
        while not IS_CONTROL:
            await cluster.post_request("record", {"cursor": cursor})
            await asyncio.sleep(1)
    initial_count, task = await get_idle_count(), asyncio.create_task(poll_record())
    assert initial_count >= VAT_COUNT - MAX_ACTIVE_COUNT, f"only initial_count={initial_count} replicas are idle"
    for users in batches:
        await asyncio.gather(*(cluster.fetch_result(user, "getLoginCount", endpoint="query") for user in users))
        await asyncio.sleep(0.3)
    await asyncio.sleep(10)
    active_count = initial_count - await get_idle_count()
    task.cancel()
    return active_count <= MAX_ACTIVE_COUNT, f"expected at most {MAX_ACTIVE_COUNT} further active replicas 10 s after the last query; got {active_count}"

run_script(check_product)
