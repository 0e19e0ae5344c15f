#!/usr/bin/env python3
"""`vatline record OBJECT` silently omits a transaction that changed the object, if its turn exceeded 8 MiB before that change.

One call transfers 30,000 rights and stores 500 bytes of terms in each. --control stores 30 bytes.
"""
import json

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";

export class Right extends Persistent {
  owner = "Ada";
  terms = "";
  transfer(owner: string, terms: string) {
    this.owner = owner;
    this.terms = terms;
  }
  getOwner() { return this.owner; }
}

export default class Catalog extends Persistent {
  rights = new PersistentMap<number, Ref<Right>>();
  sales = new PersistentMap<string, number>();
  async createRights(start: number, end: number) {
    for (let index = start; index < end; index++) this.rights.set(index, await create(Right, []));
  }
  async transferAll(owner: string, terms: string) {
    for (const [, right] of await this.rights.scan({})) await right.transfer(owner, terms);
    this.sales.set(owner, 500);
  }
  async getRight(index: number) { return await this.rights.get(index); }
}
"""
RIGHT_COUNT, SAMPLE_COUNT = 30_000, 24


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        for start in range(0, RIGHT_COUNT, 1000):
            await cluster.fetch_result(cluster.root, "createRights", start, start + 1000)
        await cluster.fetch_result(cluster.root, "transferAll", "Bob", "t" * (30 if IS_CONTROL else 500), timeout=60)
        omitted_count = 0
        for index in range(SAMPLE_COUNT):
            right = await cluster.fetch_result(cluster.root, "getRight", index, endpoint="query")
            assert await cluster.fetch_result(right, "getOwner", endpoint="query") == "Bob"
            exit_code, output, errors = await cluster.run_command("record", right["$ref"], requires_success=False)
            if exit_code == 0 and not errors.strip() and "transferAll" not in (methods := [turn["method"] for turn in json.loads(output)]):
                omitted_count += 1
                print(f"index={index} owner=Bob exit_code=0 methods={methods}")
    return omitted_count == 0, f"expected the transfer, a warning or a failure in all {SAMPLE_COUNT} histories; got omitted_count={omitted_count}"

run_script(check_product)
