#!/usr/bin/env python3
"""Clients buy from one hot shop, which pays one of four agents in rotation. The nodes are paused for 3 s.

The commit rate must return afterwards. The control omits the pause.
"""
import asyncio
import gc
import random
import uuid
from time import monotonic

from harness import FINAL_STATUSES, IS_CONTROL, WORK_DIRECTORY, run_script, run_shell, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Shop extends Persistent {
  serial = 0;
  sell() { return ++this.serial; }
}
export class Account extends Persistent {
  receipts = new PersistentMap<number, number>();
  addReceipt(serial: number) { this.receipts.set(serial, 1); }
  async buy(shop: Ref<Shop>, agents: Ref<Account>[]) {
    const serial = await shop.sell();
    await agents[serial % agents.length].addReceipt(serial);
    this.addReceipt(serial);
  }
}
export default class Root extends Persistent {
  createShop() { return create(Shop, [], { newVat: true }); }
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""
# An ordinary disk, also if the data is on tmpfs.
SYNC_DELAY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int descriptor) { usleep(2000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor); }
"""
CLIENT_COUNT, LOAD_SECONDS, PAUSE_START_SECONDS, PAUSE_SECONDS = 200, 26, 5, 3


async def check_product():
    gc.disable()
    run_shell(f"cc -shared -fPIC -x c -o {WORK_DIRECTORY}/sync_delay.so -", SYNC_DELAY_SOURCE)
    environments = {node_id: {"LD_PRELOAD": f"{WORK_DIRECTORY}/sync_delay.so"} for node_id in (1, 2, 3)}
    async with start_cluster(SOURCE, node_environments=environments) as cluster:
        shop = await cluster.fetch_result(cluster.root, "createShop")
        accounts = [await cluster.fetch_result(cluster.root, "createAccount") for _ in range(9)]
        await cluster.move_object(shop, [1, 2, 3])
        start_time, commit_counts = monotonic(), [0] * (LOAD_SECONDS + 15)

        async def run_client():
            await asyncio.sleep(random.random())
            buyer, request_id = random.choice(accounts), uuid.uuid4().hex
            while monotonic() < start_time + LOAD_SECONDS:
                reply = await cluster.send_call(buyer, "buy", shop, accounts[:4], request_id=request_id)
                if reply.status in FINAL_STATUSES:
                    commit_counts[int(monotonic() - start_time)] += reply.status == 200
                    buyer, request_id = random.choice(accounts), uuid.uuid4().hex
                else:
                    await asyncio.sleep(reply.body.get("error", {}).get("retry_after_ms", 50) / 1000)

        async def pause_nodes():
            await asyncio.sleep(PAUSE_START_SECONDS)
            for node_id in () if IS_CONTROL else cluster.node_ids:
                cluster.pause_node(node_id)
            await asyncio.sleep(PAUSE_SECONDS)
            for node_id in cluster.node_ids:
                cluster.resume_node(node_id)
        await asyncio.gather(pause_nodes(), *(run_client() for _ in range(CLIENT_COUNT)))
    print(f"commits in each second: {commit_counts[:LOAD_SECONDS]}")
    initial_rate, final_rate = sum(commit_counts[2:PAUSE_START_SECONDS]) / (PAUSE_START_SECONDS - 2), sum(commit_counts[LOAD_SECONDS - 10:LOAD_SECONDS]) / 10
    assert initial_rate > 200, f"initial_rate={initial_rate:.0f}/s is too low"
    return final_rate > initial_rate / 4, f"expected a final rate near initial_rate={initial_rate:.0f}/s; got final_rate={final_rate:.0f}/s in the last 10 s"


run_script(check_product)
