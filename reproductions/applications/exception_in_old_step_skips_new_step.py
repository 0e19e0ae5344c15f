"""An exception in an older step must not skip a later step of the same `try` for an idle object.

With --control each step has its own `try`.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = 'price = 7; label = ""; getValue() { return this.price; }'
STEPS = "try { if (fromVersion < 2) this.label = JSON.parse(this.label); %s } catch {}"
NEW_STEP = "} catch {} try {" * IS_CONTROL + "if (fromVersion < 3) this.price *= 100;"

run_sequence(build_source(1, MEMBERS), [build_source(2, MEMBERS, STEPS % ""), build_source(3, MEMBERS, STEPS % NEW_STEP)], 700,
             allows_refusal=not IS_CONTROL)
