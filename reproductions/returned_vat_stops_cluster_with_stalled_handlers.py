#!/usr/bin/env python3
"""While one vat has no majority, each of many vats sends itself a message whose handler adds to that vat's counter. Then its two nodes return.

The cluster must serve calls afterwards. In the control the same nodes stop and return, but that vat keeps its majority.
"""
import asyncio
import collections
import os
from time import monotonic

from harness import IS_CONTROL, Cluster, run_script

SOURCE = """
import { Counter, Persistent, create, getRef, send, type Ref } from "vatline";
export class Statistics extends Persistent {
  count = new Counter(0);
  add() { this.count.add(1); }
}
export class User extends Persistent {
  async report(statistics: Ref<Statistics>) { await statistics.add(); }
  logIn(statistics: Ref<Statistics>) { send(getRef<User>(this)).report(statistics); }
  ping() {}
}
export default class Root extends Persistent {
  createStatistics() { return create(Statistics, [], { newVat: true }); }
  async createUsers(count: number) {
    const users = [];
    for (let index = 0; index < count; index++) users.push(await create(User, [], { newVat: true, replicaCount: 5 }));
    return users;
  }
}
"""
VAT_COUNT, BATCH_SIZE, MEMORY_MIB, OUTAGE_SECONDS, OBSERVED_SECONDS = int(os.environ.get("VAT_COUNT", 32_000)), 200, 256, 24, int(os.environ.get("OBSERVED_SECONDS", 40))


async def map_concurrently(function, items, concurrency):
    iterator, results = iter(items), []

    async def run_worker():
        for item in iterator:
            results.append(await function(item))
    await asyncio.gather(*(run_worker() for _ in range(concurrency)))
    return results


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 6))))
    for node_id in range(1, 6):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(5, '[placement]\nrepair_delay = "1h"\n')
    await cluster.deploy_source(SOURCE)
    statistics = await cluster.fetch_result(cluster.root, "createStatistics")
    await cluster.move_object(statistics, [3, 1, 2] if IS_CONTROL else [3, 4, 5])
    users = sum(await map_concurrently(lambda _: cluster.fetch_result(cluster.root, "createUsers", BATCH_SIZE, timeout=30), range(VAT_COUNT // BATCH_SIZE), 4), [])
    bystanders, senders = users[:20], users[20:]
    cluster.stop_nodes([4, 5])
    await asyncio.sleep(3)
    replies = await map_concurrently(lambda user: cluster.send_call(user, "logIn", statistics, timeout=2), senders, 64)
    print("logins:", dict(collections.Counter(reply.code or "committed" for reply in replies)))

    async def count_commits(label):
        replies = await asyncio.gather(*(cluster.send_until_final(user, "ping", timeout=2, total_timeout=2) for user in bystanders))
        metrics = await asyncio.gather(*map(cluster.get_metrics, cluster.list_running_ids()))
        print(label, dict(collections.Counter(reply.code or "committed" for reply in replies)), "used_mib:", [int(values.get("vatline_server_memory_used_bytes", 0)) >> 20 for values in metrics],
              *(f"{name}: {[int(values.get('vatline_' + name, 0)) for values in metrics]}" for name in ("replication_idle_replica_count", "transactions_running_transaction_count", "transactions_messages_delivered_total")))
        return sum(reply.status == 200 for reply in replies)
    await asyncio.sleep(OUTAGE_SECONDS)
    assert await count_commits("before the return:") > len(bystanders) / 2, "the cluster refuses calls before the return"
    cluster.start_node(4)
    cluster.start_node(5)
    start_time, commit_counts = monotonic(), []
    while monotonic() < start_time + OBSERVED_SECONDS:
        await asyncio.sleep(8)
        commit_counts.append(await count_commits(f"{monotonic() - start_time:.0f} s:"))
    return max(commit_counts[-2:]) == len(bystanders), f"expected commits in all {len(bystanders)} vats that have sent nothing; got commit_counts={commit_counts} in {OBSERVED_SECONDS} s after the return"


run_script(check_product)
