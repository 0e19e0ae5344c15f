"""A caught exception in an old `case` of `switch (fromVersion)` skips a later one.

With --control the object is called after each deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = 'total = 7; settings = ""; getValue() { return this.total; }'
OLD_STEP = "case 1: this.settings = JSON.parse(this.settings).name;"


def build_version(version, steps):
    return build_source(version, MEMBERS, f"try {{ switch (fromVersion) {{ {steps} }} }} catch {{}}")


STEPS = [build_version(2, OLD_STEP), *["touchItem"] * IS_CONTROL, build_version(3, OLD_STEP + " case 2: this.total *= 100;")]

run_sequence(build_source(1, MEMBERS), STEPS, 700)
