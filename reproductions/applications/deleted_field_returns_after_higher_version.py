"""A field that the object has deleted must stay deleted, also through a rollback with a higher version.

With --control the object is not called while the older code is deployed.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OLD_MEMBERS = "price = 1;"
NEW_MEMBERS = "price = 10; credit?: number = 100; redeemCredit() { delete this.credit; } getValue() { return this.credit ?? 0; }"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS, "if (fromVersion === 1) this.price *= 10;"), "redeemCredit",
    build_source(3, OLD_MEMBERS, "if (fromVersion === 2) this.price /= 10;"), *["touchItem"] * (not IS_CONTROL),
    build_source(4, NEW_MEMBERS, "if (fromVersion !== 2) this.price *= 10; this.credit = this.credit;")], 0)
