"""A deploy without a higher version adds or edits a statement of `migrate`, and is accepted, so the stored objects skip the step.

The statement starts with `super.migrate`, or the edit is whitespace within a string. The control makes similar edits without those.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent } from "vatline";
abstract class Priced extends Persistent {
  price = 5;
  title = "a b";
  protected migrateToCents() { this.price *= 100; }
}
export default class Shop extends Priced {
  static version = 2;
  migrate() { %s }
}
"""
OLD_STEPS = 'this.title = this.title.replaceAll("-", "");'
EDITS = ["this.migrateToCents();" + OLD_STEPS, OLD_STEPS.replace('""', '"_"')] if IS_CONTROL else [
    "super.migrateToCents();" + OLD_STEPS, OLD_STEPS.replace('""', '" "')]


async def check_product():
    accepted_edits = []
    for steps in EDITS:
        async with start_cluster(TEMPLATE % OLD_STEPS, node_count=1) as cluster:
            if (await cluster.deploy_source(TEMPLATE % steps, requires_success=False))[0] == 0:
                accepted_edits.append(steps)
    return not accepted_edits, f"expected 2 refused deploys; got accepted_edits={accepted_edits}"


run_script(check_product)
