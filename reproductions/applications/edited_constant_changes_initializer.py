"""An idle object must not get another initial value because a constant in a computed initializer has changed.

With --control the object is called before the change.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

SOURCE = build_source(1, "price = 500; royalty = this.price * RATE; getValue() { return this.royalty; }")

run_sequence(build_source(1, "price = 500;"),
             ["const RATE = 0.1;" + SOURCE, *["touchItem"] * IS_CONTROL, "const RATE = 0.2;" + SOURCE], 50)
