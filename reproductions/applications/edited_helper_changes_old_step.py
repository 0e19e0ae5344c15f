"""An old step must not read unconverted data through a method that a later version has adapted to the converted data.

With --control the object is called under version 2.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "price = 5; total = 0; getValue() { return this.total; }"
FIRST_STEP = "if (fromVersion < 2) this.total = 2 * this.getDollars();"

run_sequence(build_source(1, "price = 5;"), [
    build_source(2, MEMBERS + "getDollars() { return this.price; }", FIRST_STEP), *["touchItem"] * IS_CONTROL,
    build_source(3, MEMBERS + "getDollars() { return this.price / 100; }", FIRST_STEP + "if (fromVersion < 3) this.price *= 100;")], 10)
