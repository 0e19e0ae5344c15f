"""A deploy must be refused if a new initializer reads a field that the object has yet to migrate.

With --control the step and the initializer come in separate deploys.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

STEP = "if (fromVersion < 2) this.price = { cents: (this.price as unknown as number) * 100 };"
PRICE = "price = { cents: 700 };"

run_sequence(build_source(1, "price = 7;"), [
    *[build_source(2, PRICE, STEP)] * IS_CONTROL,
    build_source(2, PRICE + "deposit = this.price.cents * 2; getValue() { return this.deposit; }", STEP)], 1400)
