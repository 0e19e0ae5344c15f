"""After a rollback, a stale key of a Map must never reach the newer code, also if the step has emptied its value.

With --control the step clears the Map.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OLD_MEMBERS = 'owner = "ann"; sellItem() { this.owner = "bob"; }'
NEW_MEMBERS = 'owner = "ann"; rights = new Map<string, string[]>(); getValue() { return [...this.rights.keys()]; }'
WRITE = 'this.rights.set(this.owner, ["sell"]);'
OLD_STEP = f"if (fromVersion < 2) {WRITE}"
CLEAR = "this.rights.clear();" if IS_CONTROL else "for (const rights of this.rights.values()) rights.length = 0;"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS, OLD_STEP), "touchItem", build_source(2, OLD_MEMBERS), "sellItem",
    build_source(3, NEW_MEMBERS, f"{OLD_STEP} if (fromVersion < 3) {{ {CLEAR} {WRITE} }}")], ["bob"], allows_refusal=not IS_CONTROL)
