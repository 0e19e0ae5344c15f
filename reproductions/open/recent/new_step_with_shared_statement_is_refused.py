"""A deploy deletes a finished step of `migrate` and adds another, which shares one statement with it. It is refused as a repetition.

The control keeps the finished step under its own condition.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, PersistentMap } from "vatline";
export default class Shop extends Persistent {
  static version = %d;
  prices = new PersistentMap<string, number>();
  currency = "";
  addPrice() { this.prices.set("book", 5); }
  async getState() { return [await this.prices.get("book"), this.currency]; }
  protected async migrate(fromVersion: number) { %s }
}
"""
LOOP = "for (const [key, old] of await this.prices.scan()) { const price = %s; this.prices.set(key, price); }"
# Each case has the finished step, the new step and the expected price.
CASES = {
    "loop": (LOOP % "old * 100", LOOP % "old + 19", 519),
    "log": ('this.prices.set("book", 500); console.log("migrated");', 'console.log("migrated");', 500),
}


async def check_product():
    errors = []
    for name, (finished_step, new_step, price) in CASES.items():
        async with start_cluster(TEMPLATE % (1, ""), node_count=1) as cluster:
            await cluster.fetch_result(cluster.root, "addPrice")
            first_step = f"if (fromVersion < 2) {{ {finished_step} }}"
            await cluster.deploy_source(TEMPLATE % (2, first_step))
            steps = f'{first_step * IS_CONTROL} if (fromVersion < 3) {{ this.currency = "EUR"; {new_step} }}'
            exit_code, _, message = await cluster.deploy_source(TEMPLATE % (3, steps), requires_success=False)
            if exit_code or await cluster.fetch_result(cluster.root, "getState") != [price, "EUR"]:
                errors.append(f"{name}: {message.strip()[:150]}")
    return not errors, f"expected both deploys to be accepted; got errors={errors}"


run_script(check_product)
