#!/usr/bin/env python3
"""A package awaits a check that has passed through `catch`, `finally`, `Promise.race` or p-limit, and then calls the sale.

The call must abort or leave a stock of 0. The control passes the promise of the check directly, which aborts.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, Path, os, run_script, start_cluster

CHECKS = {"Direct": "this.#canBuy()"} if IS_CONTROL else {
    "Catch": "this.#canBuy().catch(() => false)",
    "Finally": "this.#canBuy().finally(() => {})",
    "Race": "Promise.race([this.#canBuy()])",
    "PLimit": "limit(() => this.#canBuy())",
}
SALE = "async (canBuy) => { if (canBuy) await this.#sell(); }"
FORMS = {f"eachSeries{name}": f"eachSeries([{check}], {SALE})" for name, check in CHECKS.items()} | {
    f"pMapIterable{name}": f"Array.fromAsync(pMapIterable([{check}], {SALE}))" for name, check in CHECKS.items()}
# The loop of p-each-series 3.
EACH_SERIES = "export default async (values, callback) => { for (const value of values) await callback(await value); };"
METHODS = "\n".join(f"""async {name}() {{
  const limit = pLimit(4);
  await Promise.all(["ann", "bob"].map(() => {job}));
  return this.stock;
}}""" for name, job in FORMS.items())
SOURCE = """
import { Persistent, create, getRef } from "vatline";
import pLimit from "p-limit";
import pMap, { pMapIterable } from "p-map";
import eachSeries from "each-series";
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
    (package_directory := WORK_DIRECTORY / "node_modules/each-series").mkdir(parents=True)
    (package_directory / "package.json").write_text('{"name": "each-series", "type": "module", "exports": "./index.js"}')
    (package_directory / "index.js").write_text(EACH_SERIES)
    for name in ("p-limit", "p-map"):
        package_directory.with_name(name).symlink_to(Path(os.environ["VATLINE_SOURCE"]) / "node_modules" / name)
    async with start_cluster(SOURCE, 1) as cluster:
        oversold_forms = []
        for name in FORMS:
            reply = await cluster.send_until_final(await cluster.fetch_result(cluster.root, "createShop"), name)
            print(f"form={name}: {reply}")
            assert reply.status == 200 or reply.code == "unawaited_call", str(reply)
            oversold_forms += [name] * (reply.result == -1)
    return not oversold_forms, f"expected an abort or stock=0; got stock=-1 in forms={oversold_forms}"


run_script(check_product)
