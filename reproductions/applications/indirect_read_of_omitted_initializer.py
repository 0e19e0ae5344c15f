"""An upgrade omits an overridden initializer whose field is read through an enum member.

With --destructuring an assignment pattern reads it instead. With --control a constant names the field.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

HELPERS = """enum Key { Rate = "rate" }
const RATE_KEY = "rate";
function getRate(plan: { rate: number }): number { let rate: number; ({ rate } = plan); return rate; }"""
RATE = "this[RATE_KEY]" if IS_CONTROL else "getRate(this)" if "--destructuring" in sys.argv else "this[Key.Rate]"


def build_hierarchy(base_members, members):
    source = build_source(1, members).replace("Item extends Persistent", "Item extends Base")
    return f"{HELPERS}\nexport class Base extends Persistent {{ {base_members} }}\n{source}"


SOURCE = build_hierarchy(f"rate = 2; fee: number = {RATE} * 10;", "override rate = 5; getValue() { return String(this.fee); }")

run_sequence(build_hierarchy("", ""), [SOURCE, "touchItem"], "20")
