"""An edited initializer of an overwritten field changes another field.

With --control the object is called after each deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "price = 1; fee: number = %s; total: number = this.fee + 100; getValue() { return this.total; }"
STEPS = [build_source(1, MEMBERS % "this.price + 1"), *["touchItem"] * IS_CONTROL,
         build_source(2, MEMBERS % "7", "if (fromVersion < 2) this.fee = 7;")]

run_sequence(build_source(1, "price = 1;"), STEPS, 102)
