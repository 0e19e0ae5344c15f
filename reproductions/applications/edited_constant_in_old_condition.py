"""A deploy must not change a constant that the step of an older version uses in a condition.

With --variable the step uses it through a local variable. With --control the assignment itself uses it.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

if IS_CONTROL:
    STEP = "this.bonus = this.spent > THRESHOLD ? 50 : 0;"
elif "--variable" in sys.argv:
    STEP = "const isEligible = this.spent > THRESHOLD; this.bonus = isEligible ? 50 : 0;"
else:
    STEP = "if (this.spent > THRESHOLD) this.bonus = 50;"


def build_item(version, threshold):
    members = "spent = 500; bonus = 0; getValue() { return this.bonus; }"
    return f"const THRESHOLD = {threshold};\n" + build_source(version, members, f"if (fromVersion < 2) {{ {STEP} }}")


run_sequence(build_source(1, "spent = 500;"), [build_item(2, 100), build_item(3, 1000)], 50)
