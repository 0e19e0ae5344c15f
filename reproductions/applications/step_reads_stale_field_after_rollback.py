"""After a rollback, a stale value must never reach the newer code.

The returning code has a step that only reads the stale field. With --local-function it has no step for these objects at all, but its old step
calls a local function. With --control the step recomputes the field.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OLD_MEMBERS = "cents = 5; addCent() { this.cents++; }"
NEW_MEMBERS = "cents = 5; mills = 50; getValue() { return this.mills; }"
ASSIGNMENT = "this.mills = 10 * this.cents;"
if "--local-function" in sys.argv:
    STEP, NEW_FIELD, NEW_STEP = f"const computeMills = () => {{ {ASSIGNMENT} }}; if (fromVersion < %d) computeMills();", "", ""
else:
    STEP, NEW_FIELD, NEW_STEP = f"if (fromVersion < %d) {ASSIGNMENT}", "fee = 0;", "if (fromVersion < 3) this.fee = this.mills / 10;"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS, STEP % 2), "touchItem", build_source(2, OLD_MEMBERS), "addCent",
    build_source(3, NEW_FIELD + NEW_MEMBERS, STEP % (3 if IS_CONTROL else 2) + NEW_STEP)], 60)
