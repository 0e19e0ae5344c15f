"""An upgrade omits an overridden initializer whose field a helper class reads by name.

With --control a helper function reads the field.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

HELPERS = """
class Pricing {
  constructor(private readonly plan: { rate: number }) {}
  computeFee(): number { return this.plan.rate * 10; }
}
function computePlanFee(plan: { rate: number }): number { return plan.rate * 10; }"""


def build_hierarchy(base_members, members):
    source = build_source(1, members).replace("Item extends Persistent", "Item extends Base")
    return f"{HELPERS}\nexport class Base extends Persistent {{ {base_members} }}\n{source}"


FEE = "computePlanFee(this)" if IS_CONTROL else "new Pricing(this).computeFee()"
SOURCE = build_hierarchy(f"rate = 2; fee: number = {FEE};", "override rate = 5; getValue() { return String(this.fee); }")

run_sequence(build_hierarchy("", ""), [SOURCE, "touchItem"], "20")
