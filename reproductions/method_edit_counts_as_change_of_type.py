"""An edit in the body of a method is refused as a change of a field's type, which does not depend on that body. A hotfix has no remedy.

The control gives the method a return type.
"""

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  addInterest()%s { this.balance *= RATE; }
}
export default class Bank extends Persistent { history: TYPE[] = []; }
""" % (": void" if IS_CONTROL else "")
TYPES = ['Omit<Account, "addInterest">', "{ target: Ref<Account>; method: keyof Account }", "Ref<InstanceType<typeof Account>>",
         'Parameters<Account["addInterest"]>']


async def check_product():
    refusals = {}
    for field_type in TYPES:
        source = TEMPLATE.replace("TYPE", field_type)
        async with start_cluster(source.replace("RATE", "1.5"), node_count=1) as cluster:
            exit_code, _, errors = await cluster.deploy_source(source.replace("RATE", "1.05"), requires_success=False)
            if exit_code != 0:
                refusals[field_type] = errors.strip()
    return not refusals, f"expected accepted deploys of an edited number; got {len(refusals)} of {len(TYPES)} refusals: {refusals}"


run_script(check_product)
