"""An idle object must get the value of one that was called after each deploy, also if an optional field gains an initializer.

With --control the object is called before the last deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

GETTER = "getValue() { return this.plan; }"
STEP = 'if (fromVersion < 2) this.plan ??= "unlimited";'

run_sequence(build_source(1, "plan?: string;"), [
    build_source(2, f"plan?: string; {GETTER}", STEP), *["touchItem"] * IS_CONTROL,
    build_source(2, f'plan: string = "trial"; {GETTER}', STEP)], "unlimited", allows_refusal=not IS_CONTROL)
