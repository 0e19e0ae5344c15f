#!/usr/bin/env python3
"""A deploy that drops a class must be refused while an object of it is stored (docs/upgrades.md).

One node is down, so each survey of the deploy takes 500 ms. A cart is created after the first survey. Its leader executes its
destruction before the last survey, and fails before that is committed. --control lets the destruction commit.
"""
import asyncio
import itertools
import json
import secrets
from pathlib import Path

from harness import IS_CONTROL, run_script, start_cluster

PADDING_BYTES = 50_000
CART_SOURCE = """
export class Cart extends Persistent {
  getTotal() { return 7; }
  async checkOut(shop: Ref<Shop>) {
    await shop.storeReceipt();
    destroy(this);
  }
}
"""


def create_source(has_cart):
    return f"""
import {{ Persistent, create, destroy, type Ref }} from "vatline";
{CART_SOURCE * has_cart}
export class Shop extends Persistent {{
  receipt = "";

  storeReceipt() {{ this.receipt = "{secrets.token_hex(PADDING_BYTES)}"; }}
  {"createCart() { return create(Cart, []); }" * has_cart}
}}

export default class Root extends Persistent {{
  createAccount() {{ return create(Shop, [], {{ newVat: true }}); }}
}}
"""


def count_sent_bytes():
    return next(int(line.split()[9]) for line in Path("/proc/net/dev").read_text().splitlines() if "br0:" in line)


async def check_product():
    async with start_cluster(create_source(True), 7) as cluster:
        shop = await cluster.create_account([1, 2, 3])
        await cluster.move_object(0, [4, 5, 6, 3, 2])
        path = cluster.directory / "cluster" / "client.json"
        config = json.loads(path.read_text())
        path.write_text(json.dumps(config | {"seeds": [seed for seed in config["seeds"] if seed["id"] == 4]}))
        cluster.kill_node(7)
        await asyncio.sleep(3)

        initial_byte_count = count_sent_bytes()
        deploy = asyncio.create_task(cluster.deploy_source(create_source(False), requires_success=False))
        while count_sent_bytes() < initial_byte_count + PADDING_BYTES:
            assert not deploy.done(), deploy.result()
            await asyncio.sleep(0.005)
        await asyncio.sleep(0.3)
        cart = await cluster.fetch_result(shop, "createCart", node_id=1)
        await asyncio.sleep(0.45)
        cluster.set_drop_rules([(itertools.product([1], cluster.node_ids), "ip length > 900")] * (not IS_CONTROL))
        print("checkOut:", await cluster.send_call(cart, "checkOut", shop, timeout=0.2, node_id=1))
        await asyncio.sleep(0.4)
        cluster.kill_node(1)
        # The kernel still retransmits what the dead process has sent.
        cluster.set_drop_rules([(itertools.product([1], cluster.node_ids), "")])
        cluster.start_node(7)
        exit_code, output, errors = await deploy
        print(f"deploy: {exit_code=} {output} {errors}")
        reply = await cluster.send_until_final(cart, "getTotal", endpoint="query", node_id=2)
        assert IS_CONTROL or reply.code != "object_destroyed", "the destruction has committed"
        is_correct = (exit_code, reply.code) == (0, "object_destroyed") if IS_CONTROL else exit_code != 0 and reply.result == 7
        return is_correct, f"expected a refused deploy or a destroyed cart; got {exit_code=} and {reply}"

run_script(check_product)
