"""A deploy refuses a statement that was added to an earlier step of `migrate`. With the remedy that it names, it is accepted and never runs.

With --repeat, the earlier step has no condition, and the remedy runs it again. The control puts the statement under a condition of its own.
"""
import sys

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent } from "vatline";
export default class Account extends Persistent {
  static version = %d;
  balance = 5;
  currency = "";
  getState() { return [this.balance, this.currency]; }
  protected migrate(fromVersion: number) { %s }
}
"""
EARLIER_STEP, ADDED_STEP = "this.balance *= 100;", 'this.currency = "EUR";'
STEP_TEMPLATE = "%s" if "--repeat" in sys.argv and not IS_CONTROL else "if (fromVersion < 2) { %s }"


async def check_product():
    async with start_cluster(TEMPLATE % (1, ""), node_count=1) as cluster:
        await cluster.deploy_source(TEMPLATE % (2, STEP_TEMPLATE % EARLIER_STEP))
        steps = f"{STEP_TEMPLATE % EARLIER_STEP} if (fromVersion < 3) {{ {ADDED_STEP} }}" if IS_CONTROL else STEP_TEMPLATE % (EARLIER_STEP + ADDED_STEP)
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE % (2, steps), requires_success=False)
        assert exit_code != 0 and "set `static version = 3`" in errors, errors
        if (await cluster.deploy_source(TEMPLATE % (3, steps), requires_success=False))[0] != 0:
            return True, "the deploy was refused"
        state = await cluster.fetch_result(cluster.root, "getState")
    return state == [500, "EUR"], f"expected a refusal or state=[500, 'EUR']; got state={state}"


run_script(check_product)
