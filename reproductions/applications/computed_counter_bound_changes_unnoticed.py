"""A deploy that changes the bounds of a Counter needs a migration, also if the compiler cannot evaluate them.

With --control the bound is a product of literals. --enum and --spread select other expressions.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

if IS_CONTROL:
    DEFINITIONS, BOUNDS = "const MAX_CENTS = %d * 100;", "{ max: MAX_CENTS }"
elif "--enum" in sys.argv:
    DEFINITIONS, BOUNDS = "enum Limit { Cents = %d00 }", "{ max: Limit.Cents }"
elif "--spread" in sys.argv:
    DEFINITIONS, BOUNDS = "const LIMIT = { max: %d00 };", "{ min: 0, ...LIMIT }"
else:
    DEFINITIONS, BOUNDS = "function convertToCents(dollars: number) { return dollars * 100; } const MAX_CENTS = convertToCents(%d);", "{ max: MAX_CENTS }"
SOURCE = DEFINITIONS + build_source(1, f"""debt = new Counter(0, {BOUNDS}); addDebt(cents: number) {{ this.debt.add(cents); }}
  async getValue() {{ return (await tryCall(getRef(this)).addDebt(5000)).ok ? "above the bound" : "counter_out_of_bounds"; }}""")

run_sequence(SOURCE % 100, [SOURCE % 10], "counter_out_of_bounds")
