"""A follower's packets to its peers are dropped for 2 to 3.8 s. GAP seconds after that ends, those of the leader are. --control omits the first cut.

The two followers are a connected majority during the second cut, so no call of a vat on other nodes may get `timeline_unavailable`.
"""
import asyncio
import collections
import os
import random
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

GAP_SECONDS, CUT_DURATIONS = float(os.environ.get("GAP", 0.1)), [2, 2.2, 2.4, 2.6, 2.8, 3, 3.2, 3.4, 3.6, 3.8]
SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  count = 0;
  increment() { return ++this.count; }
  async pay(other: Ref<Account>) { this.count++; return await other.increment(); }
}
export default class Root extends Persistent { createAccount() { return create(Account, [], { newVat: true }); } }
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 5)
    payee, payers = await cluster.create_account([1, 2, 3]), [await cluster.create_account([4, 5, 3]), await cluster.create_account([5, 4, 3])]
    counts, abort_times, abort_counts, is_running = collections.Counter(), [], [], True

    async def send_payments(payer):
        while is_running:
            reply = await cluster.send_until_final(payer, "pay", payee, timeout=3, node_id=random.choice([4, 5]))
            counts[reply.code] += 1
            abort_times.extend([monotonic()] * (reply.code == "timeline_unavailable"))
            await asyncio.sleep(random.uniform(0.01, 0.1))

    async def drop_output(node_id, duration):
        cluster.set_drop_rules([([(node_id, other) for other in cluster.node_ids if other != node_id], "")] if node_id else [])
        await asyncio.sleep(duration)
        cluster.set_drop_rules([])

    tasks = [asyncio.create_task(send_payments(payer)) for payer in payers * 8]
    for duration in CUT_DURATIONS:
        await asyncio.sleep(2.5)
        while (leader := (await cluster.locate_object(payee))["leader"]) == 3:
            await cluster.move_object(payee, [1, 2, 3])
        abort_times.clear()
        await drop_output(None if IS_CONTROL else 3 - leader, duration)
        heal_time = monotonic()
        await asyncio.sleep(GAP_SECONDS)
        await drop_output(leader, 3)
        abort_counts.append(len(abort_times))
        print(f"leader={leader} duration={duration} abort_count={len(abort_times)} first and last, in seconds after the first cut ended:", [round(time - heal_time, 2) for time in abort_times[:1] + abort_times[-1:]])
    is_running = False
    await asyncio.gather(*tasks)
    return not any(abort_counts), f"expected no timeline_unavailable; got {abort_counts} by round, and {counts[None]} commits"


run_script(check_product)
