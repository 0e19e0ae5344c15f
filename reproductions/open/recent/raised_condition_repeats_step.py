"""The remedy of a refused edit of `migrate` runs the finished step a second time.

The refusal asks for version 3 "with that code under `if (fromVersion < 3)`", and the deploy raises both numbers.
With --version-constant, the condition is `fromVersion < Account.version`, and only the version and a new step change.
The control puts the added statement under a condition of its own, and keeps `fromVersion < 2`.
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
USES_CONSTANT = "--version-constant" in sys.argv and not IS_CONTROL
BOUND = "Account.version" if USES_CONSTANT else 2


def format_step(bound, statements):
    return f"if (fromVersion < {bound}) {{ {statements} }}"


async def check_product():
    async with start_cluster(TEMPLATE % (1, ""), node_count=1) as cluster:
        await cluster.deploy_source(TEMPLATE % (2, format_step(BOUND, EARLIER_STEP)))
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE % (2, format_step(BOUND, EARLIER_STEP + ADDED_STEP)), requires_success=False)
        assert exit_code != 0 and "set `static version = 3`" in errors, errors
        print(errors.strip())
        separate_steps = format_step(BOUND, EARLIER_STEP) + format_step(3, ADDED_STEP)
        steps = separate_steps if IS_CONTROL or USES_CONSTANT else format_step(3, EARLIER_STEP + ADDED_STEP)
        if (await cluster.deploy_source(TEMPLATE % (3, steps), requires_success=False))[0] != 0:
            return not IS_CONTROL, "the deploy was refused"
        state = await cluster.fetch_result(cluster.root, "getState")
    return state == [500, "EUR"], f"expected a refusal or state=[500, 'EUR']; got state={state}"


run_script(check_product)
