#!/usr/bin/env python3
"""A backup must hold only what the cluster committed, or fail.

A hot vat's leader chooses its pending batches with their participants during a backup, and dies before that entry has passed a link
that drops large packets. Its successor aborts them with the directory. --control drops no large packets.
"""
import asyncio
import itertools
import json
import signal
import subprocess

from harness import BINARY, IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";

export class Account extends Persistent {
  saleCount = 0;
  receipt = "";

  getSaleCount() { return this.saleCount; }
  countSale() { this.saleCount++; }
  async sellTo(buyer: Ref<Account>, receipt: string) {
    this.saleCount++;
    this.receipt = receipt.repeat(3000);
    await buyer.countSale();
  }
}

export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
  createAccountNear(near: Ref<Account>) { return create(Account, [], { near }); }
}
"""
SELLER_IDS, BUYER_IDS, DIRECTORY_IDS = [1, 2, 3], [6, 7], [4, 5, 8]


def create_partition(*groups):
    return [pair for first, second in itertools.permutations(groups, 2) for pair in itertools.product(first, second)], ""


async def sum_metric(cluster, node_ids, suffix):
    return sum([value for node_id in node_ids for name, value in (await cluster.get_metrics(node_id)).items() if name.endswith(suffix)])


async def wait_for_increase(cluster, node_ids, suffix, initial_count):
    async with asyncio.timeout(20):
        while await sum_metric(cluster, node_ids, suffix) <= initial_count:
            await asyncio.sleep(0.05)


def read_restored_count(cluster, seller):
    def run_command(*arguments):
        return subprocess.run([BINARY, *arguments, "--cluster", cluster.directory / "restored"], check=True, stdout=subprocess.PIPE).stdout

    run_command("restore", cluster.directory / "backup", "--nodes", "1", "--cluster-key", cluster.directory / "cluster" / "cluster.key")
    try:
        run_command("cluster", "open")
        return int(run_command("query", seller["$ref"], "getSaleCount"))
    finally:
        run_command("cluster", "stop")


async def check_product():
    async with start_cluster(SOURCE, 8) as cluster:
        seller, first_buyer = await cluster.create_account(), await cluster.create_account()
        buyers = [await cluster.fetch_result(cluster.root, "createAccountNear", first_buyer) for _ in range(16)]
        await cluster.move_object(0, [*DIRECTORY_IDS, 3, 2])
        # One of the founding vats is the mirror.
        await asyncio.gather(*(cluster.move_object(timeline, DIRECTORY_IDS) for timeline in range(1, 25)))
        await cluster.move_object(seller, SELLER_IDS)
        await cluster.move_object(first_buyer, [*BUYER_IDS, 1])
        is_done = False

        async def repeat_sales(index, buyer):
            for number in itertools.takewhile(lambda _: not is_done, itertools.count()):
                await cluster.send_call(seller, "sellTo", buyer, f"sale-{index}-{number}", timeout=4, node_id=1)
        tasks = [asyncio.create_task(repeat_sales(*pair)) for pair in enumerate(buyers)]
        for _ in range(5):
            cluster.set_drop_rules([])
            await asyncio.sleep(4)
            cluster.set_drop_rules([(itertools.product(SELLER_IDS + BUYER_IDS, DIRECTORY_IDS), "")])
            cluster.set_drop_rules([create_partition(SELLER_IDS, BUYER_IDS, DIRECTORY_IDS)])
            await asyncio.sleep(1)
            if await sum_metric(cluster, [1], "prepared_count"):
                break
        is_done = True
        # The mirror has the directory close a stream that is idle for 10 to 20 s. The cut precedes that.
        await asyncio.sleep(5)
        closed_count = await sum_metric(cluster, DIRECTORY_IDS, "closed_streams_total")

        path = cluster.directory / "cluster" / "client.json"
        config = json.loads(path.read_text())
        path.write_text(json.dumps(config | {"seeds": [seed for seed in config["seeds"] if seed["id"] in DIRECTORY_IDS]}))
        applied_count = await sum_metric(cluster, [1], "accepted_batches_total")
        backup = await asyncio.create_subprocess_exec(BINARY, "backup", cluster.directory / "backup", "--cluster", path.parent, stderr=subprocess.PIPE)
        await asyncio.sleep(6)
        large_packets = [(itertools.product([1, *BUYER_IDS], [2, 3]), "ip length > 900")] * (not IS_CONTROL)
        cluster.set_drop_rules([create_partition(SELLER_IDS + BUYER_IDS, DIRECTORY_IDS), *large_packets])
        await wait_for_increase(cluster, [1], "accepted_batches_total", applied_count)
        await asyncio.sleep(0.4)
        # The buyers can take longer to inquire than the command waits for one cut.
        backup.send_signal(signal.SIGSTOP)
        cluster.kill_node(1)
        # The kernel still retransmits what the dead process has sent.
        cluster.set_drop_rules([create_partition([1], [2, 3], DIRECTORY_IDS, BUYER_IDS)])
        await asyncio.gather(wait_for_increase(cluster, DIRECTORY_IDS, "closed_streams_total", closed_count), *tasks)
        cluster.set_drop_rules([create_partition([1], [2, 3, *DIRECTORY_IDS], BUYER_IDS)])
        live_count = await cluster.fetch_result(seller, "getSaleCount", endpoint="query", node_id=2)
        cluster.set_drop_rules([create_partition([1], range(2, 9))])
        while await sum_metric(cluster, BUYER_IDS, "prepared_count"):
            await asyncio.sleep(0.2)
        backup.send_signal(signal.SIGCONT)
        errors = (await backup.communicate())[1]
        assert IS_CONTROL or await sum_metric(cluster, [2, 3], "refused_batches_total"), "the successor has aborted no batch"
        if backup.returncode:
            return not IS_CONTROL, f"the backup has failed: {errors[-200:]!r}"
        restored_count = read_restored_count(cluster, seller)
        return restored_count <= live_count, f"expected at most sale_count={live_count}, as in the cluster; got sale_count={restored_count} after a restore"

run_script(check_product)
