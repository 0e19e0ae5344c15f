#!/usr/bin/env python3
"""The result of a check passes through p-limit and then p-map, or through p-map with a synchronous mapper.

The call must abort or leave a stock of 0. The control omits p-limit, and makes the mapper async. Both forms then abort.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, Path, os, run_script, start_cluster

CHECK = "this.#canBuy()" if IS_CONTROL else "limit(() => this.#canBuy())"
MAPPER = "async (canBuy) => canBuy" if IS_CONTROL else "(canBuy) => canBuy"
FORMS = {
    "limitedInput": f"pMap([{CHECK}], async (canBuy) => {{ if (canBuy) await this.#sell(); }})",
    "synchronousMapper": f"this.#sellIf(pMap([this.#canBuy()], {MAPPER}).then((answers) => answers.every(Boolean)))",
}
METHODS = "\n".join(f"""async {name}() {{
  const limit = pLimit(4);
  await Promise.all(["ann", "bob"].map(() => {job}));
  return this.stock;
}}""" for name, job in FORMS.items())
SOURCE = """
import { Persistent, create, getRef } from "vatline";
import pLimit from "p-limit";
import pMap, { pMapIterable } from "p-map";
export class Shop extends Persistent {
  stock = 1;
  checkCredit() { return true; }
  async #canBuy() { return this.stock > 0 && (await getRef<Shop>(this).checkCredit()); }
  async #sell() { await getRef<Shop>(this).checkCredit(); this.stock--; }
  async #sellIf(check: Promise<boolean> | boolean) { if (await check) await this.#sell(); }
  METHODS
}
export default class Root extends Persistent { createShop() { return create(Shop, []); } }
""".replace("METHODS", METHODS)


async def check_product():
    (WORK_DIRECTORY / "node_modules").symlink_to(Path(os.environ["VATLINE_SOURCE"]) / "node_modules")
    async with start_cluster(SOURCE, 1) as cluster:
        oversold_forms = []
        for name in FORMS:
            reply = await cluster.send_until_final(await cluster.fetch_result(cluster.root, "createShop"), name)
            print(f"form={name}: {reply}")
            assert reply.status == 200 or reply.code == "unawaited_call", str(reply)
            oversold_forms += [name] * (reply.result == -1)
    return not oversold_forms, f"expected an abort or stock=0; got stock=-1 in forms={oversold_forms}"


run_script(check_product)
