"""After a rollback, a stale object, Counter or collection must never reach the newer code.

The returning step only passes the stale field to a function. With --conditional it assigns the field under a condition that is false.
The field holds an object, or with --counter or --map that type. With --control the step recomputes the field.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

if "--counter" in sys.argv:
    INITIALIZER, READ, WRITE = "new Counter(0)", "this.mills.get()", "this.mills = new Counter(10 * this.cents);"
elif "--map" in sys.argv:
    INITIALIZER, READ, WRITE = "new PersistentMap<string, number>()", 'await this.mills.get("sum")', 'this.mills.set("sum", 10 * this.cents);'
else:
    INITIALIZER, READ, WRITE = "{ sum: 0 }", "this.mills.sum", "this.mills.sum = 10 * this.cents;"
OLD_MEMBERS = "cents = 5; addCent() { this.cents++; }"
NEW_MEMBERS = f"cents = 5; mills = {INITIALIZER}; async getValue() {{ return {READ}; }}"
USE = f"if (!this.mills) this.mills = {INITIALIZER};" if "--conditional" in sys.argv else "Boolean(this.mills);"
OLD_STEP = f"if (fromVersion < 2) {WRITE}"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS, OLD_STEP), "touchItem", build_source(2, OLD_MEMBERS), "addCent",
    build_source(3, NEW_MEMBERS, f"{OLD_STEP} if (fromVersion < 3) {{ {WRITE if IS_CONTROL else USE} }}")], 60, allows_refusal=not IS_CONTROL)
