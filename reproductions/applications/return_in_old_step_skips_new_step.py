"""An idle object must not miss a step, also if an older step returns under a condition on the data.

With --variable both steps use a variable that is read before the first. With --control the object is called before the last deploy.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "price = 7; email?: string; getValue() { return this.price; }"
if "--variable" in sys.argv:
    OLD_STEP, NEW_STEP, EXPECTED = "const { price } = this; if (fromVersion < 2) this.price = price + 1;", "this.price = price * 100;", 800
else:
    OLD_STEP = "if (fromVersion < 2) { if (!this.email) return; this.email = this.email.toLowerCase(); }"
    NEW_STEP, EXPECTED = "this.price *= 100;", 700

run_sequence(build_source(1, MEMBERS), [
    build_source(2, MEMBERS, OLD_STEP), *["touchItem"] * IS_CONTROL,
    build_source(3, MEMBERS, f"{OLD_STEP} if (fromVersion < 3) {NEW_STEP}")], EXPECTED)
