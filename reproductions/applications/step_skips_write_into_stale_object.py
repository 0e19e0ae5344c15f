"""After a rollback, a stale object must never reach the newer code, also if the step writes into it under a condition that is false.

With --control the write has no condition.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OLD_MEMBERS = "cents = 5; addCent() { this.cents++; }"
NEW_MEMBERS = "cents = 5; mills = { sum: 0 }; getValue() { return this.mills.sum; }"
WRITE = "this.mills.sum = 10 * this.cents;"
OLD_STEP = f"if (fromVersion < 2) {WRITE}"
CONDITION = "" if IS_CONTROL else "if (this.mills.sum === 0)"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS, OLD_STEP), "touchItem", build_source(2, OLD_MEMBERS), "addCent",
    build_source(3, NEW_MEMBERS, f"{OLD_STEP} if (fromVersion < 3) {{ {CONDITION} {WRITE} }}")], 60, allows_refusal=not IS_CONTROL)
