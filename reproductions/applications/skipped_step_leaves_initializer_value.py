"""A step that a condition on fromVersion skips must fail the deploy or the call.

An object of version 1 with cents=6 needs the step that sets the new field mills. The `switch` of version 3 has a `break` after each step.
With --renumbered, version 3 changes the condition of the step of version 2. With --counter, it drops a step that adds to a Counter.
With --control the object is called under version 2.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "cents = 5; mills = 0; getValue() { return this.mills; }"
ASSIGNMENT = "this.mills = 10 * this.cents;"
if "--renumbered" in sys.argv:
    SOURCES = [build_source(version, MEMBERS, f"if (fromVersion === {version - 1}) {ASSIGNMENT}") for version in (2, 3)]
elif "--counter" in sys.argv:
    MEMBERS = "cents = 5; mills = new Counter(0); getValue() { return this.mills.get(); }"
    SOURCES = [build_source(2, MEMBERS, "this.mills.add(10 * this.cents);"), build_source(3, "tier = 0;" + MEMBERS, "this.tier = 1;")]
else:
    SWITCH = "switch (fromVersion) { case 1: this.tier = 1; break; %s }"
    SOURCES = [build_source(2, "cents = 5; tier = 0;", SWITCH % ""), build_source(3, "tier = 0;" + MEMBERS, SWITCH % f"case 2: {ASSIGNMENT} break;")]

run_sequence(build_source(1, "cents = 5; addCent() { this.cents++; }"), ["addCent", SOURCES[0], *["touchItem"] * IS_CONTROL, SOURCES[1]], 60)
