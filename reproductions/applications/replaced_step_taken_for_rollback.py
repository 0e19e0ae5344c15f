"""A step that replaces the previous one must not leave an idle object unconverted.

With --control the object is called under version 2.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "price = 5; getValue() { return this.price; }"

run_sequence(build_source(1, MEMBERS), [
    build_source(2, MEMBERS, "if (fromVersion === 1) this.price *= 10;"), *["touchItem"] * IS_CONTROL,
    build_source(3, MEMBERS, "if (fromVersion === 2) this.price *= 100;")], 5000)
