#!/usr/bin/env python3
"""A query must show only committed transactions, and a later query must have all that an earlier one had (B2, G3).

A partition separates a hot vat's leader and its callers' vat from the directory and the mirror, so the leader commits its pending
batches with their participants. That side dies before the entry has passed a slow link to the follower. --control has no slow link.
"""
import asyncio

from harness import IS_CONTROL, run_script, run_shell, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";

export class Account extends Persistent {
  saleCount = 0;
  receipt = "";

  getSaleCount() { return this.saleCount; }
  countSale() { this.saleCount++; }
  async sellTo(buyer: Ref<Account>, receipt: string) {
    this.saleCount++;
    this.receipt = receipt.repeat(10_000);
    await buyer.countSale();
  }
}

export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
  createAccountNear(near: Ref<Account>) { return create(Account, [], { near }); }
}
"""
MINORITY_IDS, MAJORITY_IDS = [1, 2, 6], [3, 4, 5, 7]
PARTITION = ([pair for a in MINORITY_IDS for b in MAJORITY_IDS for pair in ((a, b), (b, a))], "")


async def count_applied_batches(cluster):
    return sum(value for name, value in (await cluster.get_metrics(1)).items() if name.endswith("accepted_batches_total"))


async def check_product():
    async with start_cluster(SOURCE, 7) as cluster:
        seller, first_buyer = await cluster.create_account([1, 2, 3]), await cluster.create_account([6, 1, 7])
        buyers = [await cluster.fetch_result(cluster.root, "createAccountNear", first_buyer) for _ in range(16)]
        await cluster.move_object(0, [4, 5, 7, 3, 2])
        is_done, unanswered_ids = False, []
        read_count = lambda **options: cluster.send_until_final(seller, "getSaleCount", endpoint="query", **options)

        async def repeat_sales(index, buyer):
            number = 0
            while not is_done:
                request_id = f"sale-{index}-{(number := number + 1)}"
                if (await cluster.send_call(seller, "sellTo", buyer, request_id, request_id=request_id, timeout=4, node_id=1)).status != 200:
                    unanswered_ids.append(request_id)
        tasks = [asyncio.create_task(repeat_sales(*pair)) for pair in enumerate(buyers)]
        await asyncio.sleep(3)
        cluster.set_drop_rules([PARTITION])
        await asyncio.sleep(0.05)
        is_done = True
        await asyncio.sleep(0.1)
        query = asyncio.create_task(read_count(timeout=4, total_timeout=0, node_id=1))
        await asyncio.sleep(0.3)
        if not IS_CONTROL:
            run_shell("tc qdisc add dev v2 root tbf rate 400kbit burst 10k latency 100ms")
        applied_count = await count_applied_batches(cluster)
        earlier = await query
        await asyncio.sleep(0.3)
        print("query during the partition:", earlier)
        assert await count_applied_batches(cluster) > applied_count, "the leader has applied no pending batch"
        cluster.kill_nodes(MINORITY_IDS)
        # The mirror has the directory close a stream that is idle for 10 to 20 s.
        await asyncio.gather(asyncio.sleep(23), *tasks)
        cluster.set_drop_rules([])
        if not IS_CONTROL:
            run_shell("tc qdisc del dev v2 root")
        cluster.start_node(2)
        await read_count()
        cluster.start_node(1)
        cluster.start_node(6)
        assert await cluster.wait_until_healthy(60), "the cluster is not healthy after timeout=60 s"
        later = await read_count()
        outcomes = [(await cluster.post_request("outcome", {"ref": seller, "id": request_id})).body.get("outcome") for request_id in unanswered_ids]
        assert later.status == 200 and (IS_CONTROL or unanswered_ids), f"no call was pending, or the last query failed: {later}"
        return (earlier.result or 0) <= later.result, (f"expected at least sale_count={earlier.result}, which an earlier query showed; "
                                                       f"got sale_count={later.result} and aborted_count={outcomes.count('aborted')}")

run_script(check_product)
