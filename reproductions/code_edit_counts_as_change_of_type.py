"""An edit of an initializer, of a method's body or of a constructor is refused as a change of a field's type, which it does not affect.

The control deploys the unedited source.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Counter, Persistent, PersistentList } from "vatline";
export default class Shop extends Persistent { %s }
"""
CASES = {
    "initializer_of_picked_field": 'feeCents = EDIT; changes = new PersistentList<Partial<Pick<Shop, "feeCents">>>();',
    "initializer_of_indexed_field": 'feeCents = EDIT; previousFees: Shop["feeCents"][] = [];',
    "unrelated_argument_in_constructor": """
      capacity = 50; feeCents = 0; seats!: Counter;
      constructor() { super(); this.openSale(EDIT); }
      private openSale(feeCents: number) { this.feeCents = feeCents; this.seats = new Counter(0, { max: this.capacity }); }""",
}


async def check_product():
    refusals = {}
    for name, members in CASES.items():
        source = TEMPLATE % members
        async with start_cluster(source.replace("EDIT", "100"), node_count=1) as cluster:
            exit_code, _, errors = await cluster.deploy_source(source.replace("EDIT", "100" if IS_CONTROL else "150"), requires_success=False)
            if exit_code != 0:
                refusals[name] = errors.strip()[:150]
    return not refusals, f"expected accepted deploys of an edited number; got {len(refusals)} of {len(CASES)} refusals: {refusals}"


run_script(check_product)
