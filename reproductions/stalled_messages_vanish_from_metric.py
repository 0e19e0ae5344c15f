"""Vats send messages to a vat without a majority, and become idle. With --control there is room for all active replicas."""
from harness import *

SENDER_COUNT = 40
SOURCE = """
import { Persistent, create, send, type Ref } from "vatline";
export class Hub extends Persistent { count = 0; receiveMessage() { this.count += 1; } }
export class User extends Persistent { sendMessage(hub: Ref<Hub>) { send(hub).receiveMessage(); } }
export default class Root extends Persistent {
  createHub() { return create(Hub, [], { newVat: true }); }
  createUser() { return create(User, [], { newVat: true, replicaCount: 5 }); }
}
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 5, "" if IS_CONTROL else "[replication]\nmax_active_replica_count = 0\n")
    hub = await cluster.fetch_result(cluster.root, "createHub")
    await cluster.move_object(hub, [3, 4, 5])
    users = [await cluster.fetch_result(cluster.root, "createUser") for _ in range(SENDER_COUNT)]
    cluster.stop_nodes([4, 5])
    await asyncio.gather(*(cluster.fetch_result(user, "sendMessage", hub) for user in users))
    await asyncio.sleep(12)
    count = (await cluster.sum_transaction_metrics())["undelivered_message_count"]
    return count == SENDER_COUNT, f"expected vatline_transactions_undelivered_message_count={SENDER_COUNT}; got {count}"

run_script(check_product)
