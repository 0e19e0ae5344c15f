"""A statement that is added to a finished step in a subclass's override of a helper of `migrate` deploys, and never runs.

The control makes the helper of the base class abstract, so the deploy is refused.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create } from "vatline";
export abstract class Account extends Persistent {
  static version = %d;
  protected migrate(fromVersion: number) { this.upgradeFields(fromVersion); }
  HELPER
}
export class Savings extends Account {
  balance = 5;
  limit = 7;
  protected upgradeFields(fromVersion: number) { %s }
  getState() { return [this.balance, this.limit]; }
}
export default class Root extends Persistent {
  createSavings() { return create(Savings, []); }
}
""".replace("HELPER", "protected abstract upgradeFields(fromVersion: number): void;" if IS_CONTROL else "protected upgradeFields(fromVersion: number) {}")
STEP_TEMPLATE = "if (fromVersion < 2) { this.balance *= 100; %s }"


async def check_product():
    async with start_cluster(TEMPLATE % (1, ""), node_count=1) as cluster:
        savings = await cluster.fetch_result(cluster.root, "createSavings")
        await cluster.deploy_source(TEMPLATE % (2, STEP_TEMPLATE % ""))
        if (result := await cluster.deploy_source(TEMPLATE % (2, STEP_TEMPLATE % "this.limit *= 100;"), requires_success=False))[0] != 0:
            assert "would not run" in result[2], result[2]
            return True, "the deploy was refused"
        state = await cluster.fetch_result(savings, "getState")
    return state == [500, 700], f"expected a refusal or state=[500, 700]; got state={state}"


run_script(check_product)
