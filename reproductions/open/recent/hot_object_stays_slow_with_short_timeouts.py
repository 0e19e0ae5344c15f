#!/usr/bin/env python3
"""Clients buy from one hot shop, which pays one of four agents in rotation. They repeat a call with its id after a timeout of 250 ms.

The shop's leader is paused for 3 s, and the commit rate must return afterwards. The control has the same pause, and the default timeout of 10 s.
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
int fdatasync(int descriptor) { usleep(5000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor); }
"""
CLIENT_COUNT, LOAD_SECONDS, PAUSE_START_SECONDS, PAUSE_SECONDS = 260, 26, 3, 3
REQUEST_TIMEOUT_SECONDS = 10 if IS_CONTROL else 0.25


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
                reply = await cluster.send_call(buyer, "buy", shop, accounts[:4], request_id=request_id, timeout=REQUEST_TIMEOUT_SECONDS)
                if reply.status in FINAL_STATUSES:
                    commit_counts[int(monotonic() - start_time)] += reply.status == 200
                    buyer, request_id = random.choice(accounts), uuid.uuid4().hex
                else:
                    await asyncio.sleep(reply.body.get("error", {}).get("retry_after_ms", 50) / 1000)

        async def pause_leader():
            await asyncio.sleep(PAUSE_START_SECONDS)
            cluster.pause_node(1)
            await asyncio.sleep(PAUSE_SECONDS)
            cluster.resume_node(1)
        await asyncio.gather(pause_leader(), *(run_client() for _ in range(CLIENT_COUNT)))
    print(f"commits in each second: {commit_counts[:LOAD_SECONDS]}")
    initial_rate, final_rate = sum(commit_counts[1:PAUSE_START_SECONDS]) / (PAUSE_START_SECONDS - 1), sum(commit_counts[LOAD_SECONDS - 10:LOAD_SECONDS]) / 10
    assert initial_rate > 200, f"initial_rate={initial_rate:.0f}/s is too low"
    return final_rate > initial_rate / 4, f"expected a final rate near initial_rate={initial_rate:.0f}/s; got final_rate={final_rate:.0f}/s in the last 10 s"


run_script(check_product)
